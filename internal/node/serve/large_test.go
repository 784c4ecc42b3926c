package serve_test

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/link"
	"zoneproof/internal/node/serve"
	"zoneproof/internal/node/serve/backend"
	"zoneproof/internal/postgres"
	"zoneproof/internal/postgres/pgtest"
	"zoneproof/internal/wire"
)

func repeated(size int) []wire.Step { return query(fmt.Sprintf("SELECT repeat('x', %d)", size)) }

// roomy gives clients' sockets room for 4 MiB, as net.core.wmem_default can.
type roomy struct {
	*pgtest.Primary
	// rows is locked to keep the node from seeing a long row.
	rows *sync.RWMutex
}

func (r roomy) Connect(ctx context.Context, role string, params map[string]string) (*pgconn.PgConn, error) {
	if role == postgres.Superuser {
		return r.Primary.Connect(ctx, role, params)
	}
	config, err := pgconn.ParseConfig("host=/ sslmode=disable")
	if err != nil {
		return nil, err
	}
	config.Database, config.User, config.RuntimeParams = postgres.Database, role, params
	config.DialFunc = func(ctx context.Context, _, _ string) (net.Conn, error) {
		raw, err := r.Dial(ctx)
		if err != nil {
			return nil, err
		}
		conn := &roomySocket{Conn: raw, rows: r.rows, held: make(chan []byte, 512)}
		go conn.fill()
		return conn, nil
	}
	return pgconn.ConnectConfig(ctx, config)
}

type roomySocket struct {
	net.Conn
	rows *sync.RWMutex
	held chan []byte
	next bytes.Reader
}

func (s *roomySocket) fill() {
	defer close(s.held)
	for {
		piece := make([]byte, 8<<10)
		size, err := s.Conn.Read(piece)
		if err != nil {
			return
		}
		s.held <- piece[:size]
	}
}

func (s *roomySocket) Read(into []byte) (int, error) {
	if s.next.Len() == 0 {
		piece, open := <-s.held
		if !open {
			return 0, net.ErrClosed
		}
		if bytes.Contains(piece, []byte("xxxxxxxx")) {
			s.rows.RLock()
			defer s.rows.RUnlock()
		}
		s.next.Reset(piece)
	}
	return s.next.Read(into)
}

func TestACommitBehindARowWithNoRoomIsNotCalledAborted(t *testing.T) {
	needsFullSpeed(t)
	var rows sync.RWMutex
	n := startNode(t, 8, func(c *serve.Config) { c.Postgres = roomy{c.Postgres.(*pgtest.Primary), &rows} })
	for range 2 { // these get no credit, so they keep all but 1 MiB of the room
		within(t, n.begin().send(wire.Commit, repeated(wire.MaxMessageBytes-backend.LargeBytes/2)).inbox)
	}
	undeclared := query(fmt.Sprintf("UPDATE t SET n = n + 1 WHERE k = 1 RETURNING repeat('x', %d)", 2*backend.LargeBytes))
	rows.Lock() // or the node could give up on the row, and end the backend, before that has committed
	unlock := sync.OnceFunc(rows.Unlock)
	defer unlock()
	x := n.begin().send(wire.Commit, undeclared) // only such a write goes together with its commit
	n.awaitValue("1", "SELECT n FROM public.t WHERE k = 1")
	unlock()
	x.expect(wire.InDoubt)
	require.Equal(t, "1", n.counter(1))
}

// The error quotes the value, whose letters take two bytes each in UTF-8.
func TestACopyWhoseErrorIsTooLargeFails(t *testing.T) {
	needsFullSpeed(t)
	n := startNode(t, 2)
	n.keepTalking()
	n.ddl("CREATE TABLE documents (body json)")
	for _, behind := range []int{0, wire.UploadWindow - 1} {
		x := n.begin(block)
		steps := prepared("COPY documents FROM STDIN (ENCODING 'LATIN1')")
		steps[1].Op = wire.CopyStream
		within(t, x.send(wire.Stay, steps).inbox)
		x.conn.Send(wire.KindUpload, wire.Upload{Stream: x.id, Data: append(bytes.Repeat([]byte{0xe9}, 36<<20), '\n')})
		for range behind {
			x.conn.Send(wire.KindUpload, wire.Upload{Stream: x.id, Data: bytes.Repeat([]byte("1\n"), 1<<19)})
		}
		x.expectError("54000")
		require.Equal(t, "0", n.value("SELECT count(*) FROM pg_locks WHERE relation = 'public.documents'::regclass"))
		x.do(wire.Rollback)
	}
}

func TestManyWideResultsWithNoRowsAreSentInParts(t *testing.T) {
	n := startNode(t, 2)
	columns := make([]string, 1000)
	for i := range columns {
		columns[i] = fmt.Sprintf("c%060d int", i)
	}
	n.ddl("CREATE TABLE wide (" + strings.Join(columns, ", ") + ")")
	const statements = 1200
	got := n.must(slices.Repeat(query("TABLE wide"), statements))
	require.Greater(t, len(got.Data), link.MaxFrameBytes)
	require.Equal(t, strings.Repeat("TC", statements), got.kinds)
}

// needsFullSpeed leaves a test to the run without the race detector, whose check of one copy of the largest rows outlasts a link's patience.
func needsFullSpeed(t *testing.T) {
	if testing.Short() {
		t.Skip("it copies the largest rows")
	}
}
