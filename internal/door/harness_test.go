package door_test

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/url"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/door"
	"zoneproof/internal/door/protocol"
	"zoneproof/internal/lab/dev/devtest"
	"zoneproof/internal/link"
	"zoneproof/internal/provision"
	"zoneproof/internal/router/resume"
	"zoneproof/internal/topology"
)

// rig is a door in the test's own process, whose links lose exactly the frames that the test chooses. It has a link
// to one router at a time, so no silence of a busy machine moves a session.
type rig struct {
	*devtest.Cluster
	t   *testing.T
	url string
	// trap, if set, sees each Output that has a bookmark, and says whether the link ends before the door gets that.
	trap atomic.Pointer[func(*protocol.Output) bool]
	// deaf keeps what the door sends from the router.
	deaf atomic.Bool
	link atomic.Pointer[faultyLink]
	// unheard loses all output until the trap is sprung.
	unheard atomic.Bool
	// evictions counts the bookmarks that tell of one under way.
	evictions atomic.Int64
}

func newRig(t *testing.T, cluster *devtest.Cluster) *rig {
	r, dir := &rig{Cluster: cluster, t: t}, filepath.Join(t.TempDir(), "door")
	top, err := topology.Read(filepath.Join(cluster.Dir(), topology.File))
	require.NoError(t, err)
	require.NoError(t, provision.WriteDoor(filepath.Join(cluster.Dir(), provision.AuthorityDir), dir, top))
	config, err := door.Load(dir, "", slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	routers, dial, dials := config.Routers(), config.Dial, 0
	config.Routers = func() protocol.Routers { return protocol.Routers{Version: routers.Version, List: routers.List[:1]} }
	config.LinksPerZone, config.Dial = 1, func(ctx context.Context, _ door.Router) (net.Conn, error) {
		dials++
		conn, err := dial(ctx, routers.List[dials%len(routers.List)])
		if err != nil {
			return nil, err
		}
		r.link.Store(&faultyLink{Conn: conn, rig: r, frames: bufio.NewReader(conn)})
		return r.link.Load(), nil
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	var serving sync.WaitGroup
	serving.Go(func() { door.New(config).Serve(t.Context(), listener) })
	t.Cleanup(serving.Wait)
	address, err := url.Parse(cluster.URL(0))
	require.NoError(t, err)
	address.Host, address.RawQuery = listener.Addr().String(), "sslmode=verify-full&channel_binding=require&sslrootcert="+filepath.Join(dir, "ca.pem")
	r.url = address.String()
	return r
}

type faultyLink struct {
	net.Conn
	rig    *rig
	frames *bufio.Reader
	unread bytes.Buffer

	mu       sync.Mutex
	withheld []byte
}

func (l *faultyLink) Read(into []byte) (int, error) {
	for l.unread.Len() == 0 {
		header, err := l.frames.Peek(5)
		if err != nil {
			return 0, err
		}
		kind := link.Kind(header[4])
		if _, err := io.CopyN(&l.unread, l.frames, 5+int64(binary.BigEndian.Uint32(header))); err != nil {
			return 0, err
		}
		var out protocol.Output
		if kind != protocol.KindOutput || out.Decode(l.unread.Bytes()[5:], 1) != nil || out.Cost == 0 {
			break
		}
		if slices.ContainsFunc(out.Keeps, func(k protocol.Keep) bool { return string(k.Key) == string(resume.KeptEvictions) && len(k.Value) > 0 }) {
			l.rig.evictions.Add(1)
		}
		if trap := l.rig.trap.Load(); trap != nil && (*trap)(&out) {
			l.rig.trap.Store(nil)
			l.rig.unheard.Store(false)
			return 0, io.ErrUnexpectedEOF
		}
		if l.rig.unheard.Load() {
			l.unread.Reset()
		}
	}
	return l.unread.Read(into)
}

func (l *faultyLink) Write(data []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.rig.deaf.Load() || l.withheld != nil {
		l.withheld = append(l.withheld, data...)
		return len(data), nil
	}
	return l.Conn.Write(data)
}

// Close leaves the router none the wiser, if it has yet to get something.
func (l *faultyLink) Close() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.withheld != nil {
		return l.SetReadDeadline(time.Now())
	}
	return l.Conn.Close()
}

// withhold has the door give up on its link once it has sent a text, which the router gets only when deliver is called.
// That returns once the router has tried its best.
func (r *rig) withhold(text string, send func()) (deliver func()) {
	l := r.link.Load()
	r.deaf.Store(true)
	send()
	require.Eventually(r.t, func() bool {
		l.mu.Lock()
		defer l.mu.Unlock()
		return bytes.Contains(l.withheld, []byte(text))
	}, time.Minute, time.Millisecond)
	r.deaf.Store(false)
	require.NoError(r.t, l.Close())
	return func() {
		defer func() { _ = l.Conn.Close() }()
		_, err := l.Conn.Write(l.withheld)
		require.NoError(r.t, err)
		require.NoError(r.t, l.SetReadDeadline(time.Now().Add(time.Minute)))
		for answer := []byte(nil); !bytes.Contains(answer, []byte("Z\x00\x00\x00\x05")); {
			next, err := l.frames.ReadByte()
			require.NoError(r.t, err)
			answer = append(answer, next)
		}
	}
}

// loseWhen ends the link just before the door would get an Output.
func (r *rig) loseWhen(holds func(*protocol.Output) bool) { r.trap.Store(&holds) }

// answered is true of the output that ends a round.
func answered(out *protocol.Output) bool {
	return len(out.Bytes) >= 6 && bytes.HasPrefix(out.Bytes[len(out.Bytes)-6:], []byte("Z\x00\x00\x00\x05"))
}

// move ends the link now.
func (r *rig) move() { require.NoError(r.t, r.link.Load().Close()) }

type client struct {
	*pgconn.PgConn
	t *testing.T
	// told has each ParameterStatus since the login.
	told map[string]string
}

func (r *rig) connect(t *testing.T, url string) client {
	conn, err := pgconn.Connect(t.Context(), url)
	require.NoError(t, err)
	t.Cleanup(func() { _ = conn.Conn().Close() })
	return client{conn, t, map[string]string{}}
}

type round = []pgproto3.FrontendMessage

func simple(sql string) round { return round{&pgproto3.Query{String: sql}} }

// extended prepares each statement under the name before its colon, if it has one, and runs them all before one Sync.
func extended(statements ...string) (all round) {
	for _, sql := range statements {
		name, text, named := strings.Cut(sql, ": ")
		if !named {
			name, text = "", sql
		}
		all = append(all, &pgproto3.Parse{Name: name, Query: text}, &pgproto3.Bind{PreparedStatement: name}, &pgproto3.Describe{ObjectType: 'P'}, &pgproto3.Execute{})
	}
	return append(all, &pgproto3.Sync{})
}

func (c client) send(messages round) {
	for _, m := range messages {
		c.Frontend().Send(m)
	}
	require.NoError(c.t, c.Frontend().Flush())
}

// next gives a row's values, a tag, an error's code or the status in brackets. It gives any other message as its kind.
func (c client) next() string {
	require.NoError(c.t, c.Conn().SetReadDeadline(time.Now().Add(time.Minute)))
	message, err := c.Frontend().Receive()
	if err != nil {
		return "[closed]"
	}
	switch m := message.(type) {
	case *pgproto3.DataRow:
		return string(bytes.Join(m.Values, []byte("|")))
	case *pgproto3.CommandComplete:
		return string(m.CommandTag)
	case *pgproto3.ErrorResponse:
		c.t.Log(m.Code, m.Message)
		return m.Code
	case *pgproto3.ReadyForQuery:
		return fmt.Sprintf("[%c]", m.TxStatus)
	case *pgproto3.ParameterStatus:
		c.told[m.Name] = m.Value
		return c.next()
	}
	encoded, _ := message.Encode(nil)
	return "<" + string(encoded[:1]) + ">"
}

// answer reads to the end of a round.
func (c client) answer() string {
	words := []string{c.next()}
	for !strings.HasPrefix(words[len(words)-1], "[") {
		words = append(words, c.next())
	}
	return strings.Join(words, " ")
}

func (c client) ask(sql string) string {
	c.send(simple(sql))
	return c.answer()
}

// value is that of a query's one row.
func (c client) value(sql string) string {
	answer := c.ask(sql)
	row, _, found := strings.Cut(strings.TrimPrefix(answer, "<T> "), " SELECT 1 [")
	require.True(c.t, found, "%s gave %s", sql, answer)
	return row
}
