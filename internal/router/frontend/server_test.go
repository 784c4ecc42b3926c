package frontend

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"
	"github.com/xdg-go/scram"

	"zoneproof/internal/catalog"
	"zoneproof/internal/creds"
	"zoneproof/internal/postgres/workspace"
	"zoneproof/internal/wire"
)

// router is a frontend on loopback. Its sessions answer each query with who the
// client is, as a command tag.
type router struct {
	address  string
	certs    string
	known    atomic.Pointer[catalog.Catalog]
	contact  context.Context
	cutOff   context.CancelFunc
	stop     context.CancelFunc
	waiting  chan *Client
	released chan struct{}
	// distant makes clients seem to come from another machine.
	distant atomic.Bool
	net.Listener
}

func (r *router) LatestCatalog(context.Context) *catalog.Catalog    { return r.known.Load() }
func (*router) ConfirmForLogin(context.Context, bool) (bool, error) { return true, nil }
func (r *router) Contact() context.Context                          { return r.contact }

func (r *router) Accept() (net.Conn, error) {
	conn, err := r.Listener.Accept()
	if err == nil && r.distant.Load() {
		conn = distantConn{conn.(*net.TCPConn)}
	}
	return conn, err
}

type distantConn struct{ *net.TCPConn }

func (distantConn) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.IPv4(192, 0, 2, 1)} }

func verifier(t testing.TB, password string) string {
	client, err := scram.SHA256.NewClient("", password, "")
	require.NoError(t, err)
	stored, err := client.GetStoredCredentialsWithError(scram.KeyFactors{Salt: "sixteen bytes...", Iters: usualIterations})
	require.NoError(t, err)
	encode := base64.StdEncoding.EncodeToString
	return fmt.Sprintf("SCRAM-SHA-256$%d:%s$%s:%s", stored.Iters, encode([]byte(stored.Salt)), encode(stored.StoredKey), encode(stored.ServerKey))
}

func identity(t testing.TB) *creds.Identity {
	authority, err := creds.NewAuthority("test")
	require.NoError(t, err)
	id, err := authority.Issue("router:0", "127.0.0.1")
	require.NoError(t, err)
	return id
}

func startRouter(t testing.TB, maxClients int, edits ...func(*Config)) *router {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	r := &router{
		Listener: listener, address: listener.Addr().String(), certs: t.TempDir(),
		waiting: make(chan *Client, 1), released: make(chan struct{}),
	}
	id := identity(t)
	require.NoError(t, id.Save(r.certs))
	r.known.Store(&catalog.Catalog{Database: "tickets", Roles: []catalog.Role{
		{Name: "buyer", Verifier: verifier(t, "secret")}, {Name: "passwordless"},
	}})
	r.contact, r.cutOff = context.WithCancel(context.Background())
	var ctx context.Context
	ctx, r.stop = context.WithCancel(t.Context())
	var serving sync.WaitGroup
	config := Config{Identity: id, Cluster: r, MaxClients: maxClients, Ready: func() error { return nil }, Log: slog.New(slog.DiscardHandler)}
	for _, edit := range edits {
		edit(&config)
	}
	serving.Go(func() { Serve(ctx, r, config, r.session) })
	t.Cleanup(serving.Wait)
	return r
}

func (r *router) session(ctx context.Context, c *Client) {
	canceled := make(chan struct{}, 1)
	c.OnCancel(func() { canceled <- struct{}{} })
	for {
		c.Send(&pgproto3.ReadyForQuery{TxStatus: 'I'})
		_ = c.Flush() // the read fails too
		kind, body, err := c.Read()
		if refusal, ok := errors.AsType[*pgconn.PgError](err); ok {
			c.SendError(refusal)
			continue
		}
		if err != nil || kind != 'Q' {
			return
		}
		for body[0] == '!' && c.Flush() == nil { // an answer with no end
			c.Send(&pgproto3.DataRow{Values: [][]byte{body[:1<<20]}})
		}
		switch string(body) {
		case "wait\x00":
			r.waiting <- c
			select {
			case <-canceled:
				c.SendError(&pgconn.PgError{Code: "57014"})
			case <-ctx.Done():
				c.SendError(&pgconn.PgError{Code: "40001"})
			}
		case "crash\x00":
			panic("a bug")
		case "linger\x00":
			r.waiting <- c
			<-r.released
		default:
			c.Send(&pgproto3.CommandComplete{CommandTag: fmt.Append(nil, c.Role.Name, " ", c.encrypted(), " ", c.minor)})
		}
	}
}

func (r *router) url(parameters string) string {
	return "postgres://buyer:secret@" + r.address + "/tickets?" + parameters
}

func connect(t testing.TB, url string) *pgconn.PgConn {
	conn, err := pgconn.Connect(t.Context(), url)
	require.NoError(t, err)
	t.Cleanup(func() { _ = conn.Close(context.Background()) })
	return conn
}

func requireCode(t *testing.T, code string, err error) (message string) {
	t.Helper()
	var refusal *pgconn.PgError
	require.ErrorAs(t, err, &refusal)
	require.Equal(t, code, refusal.Code, refusal.Message)
	return refusal.Message
}

func requireRefused(t *testing.T, code, url string) (message string) {
	t.Helper()
	_, err := pgconn.Connect(t.Context(), url)
	return requireCode(t, code, err)
}

func run(t *testing.T, conn *pgconn.PgConn, sql string) <-chan error {
	result := make(chan error, 1)
	go func() { result <- conn.Exec(t.Context(), sql).Close() }()
	return result
}

func TestLibpqConnectsInEveryWay(t *testing.T) {
	r := startRouter(t, 0)
	bin, err := workspace.FindBin()
	require.NoError(t, err)
	verified := "sslmode=verify-full&sslrootcert=" + filepath.Join(r.certs, creds.AuthorityFile)
	for parameters, want := range map[string]string{
		"sslmode=disable":                              "buyer false 0",
		"sslmode=disable&max_protocol_version=3.2":     "buyer false 2",
		verified + "&channel_binding=require":          "buyer true 0",
		verified + "&channel_binding=disable":          "buyer true 0",
		verified + "&sslnegotiation=direct":            "buyer true 0",
		verified + "&ssl_max_protocol_version=TLSv1.2": "buyer true 0",
	} {
		out, err := exec.CommandContext(t.Context(), filepath.Join(bin, "psql"), "-Xc", "who", r.url(parameters)).CombinedOutput()
		require.NoError(t, err, "%s: %s", parameters, out)
		require.Equal(t, want, strings.TrimSpace(string(out)), parameters)
	}
}

func TestRefusals(t *testing.T) {
	r := startRouter(t, 0)
	requireRefused(t, "28P01", r.url("password=wrong"))
	requireRefused(t, "28P01", r.url("user=nobody&dbname=other"))
	requireRefused(t, "28P01", r.url("user=passwordless"))
	requireRefused(t, "3D000", r.url("dbname=other"))
	requireRefused(t, "0A000", r.url("replication=database"))
	requireRefused(t, "42601", r.url("options=-x"))

	r.distant.Store(true)
	requireRefused(t, "28000", r.url("sslmode=disable"))
	require.NoError(t, connect(t, r.url("sslmode=require")).Close(t.Context()))

	r.known.Store(nil)
	requireRefused(t, "57P03", r.url("sslmode=require"))
}

func TestUnknownUserHasASteadySalt(t *testing.T) {
	a := newAuthenticator(identity(t))
	_, first := a.lookUp("nobody", nil)
	_, again := a.lookUp("nobody", nil)
	_, other := a.lookUp("somebody", nil)
	require.Equal(t, first, again)
	require.NotEqual(t, first.Salt, other.Salt)
}

func TestFullRouterKeepsRoomForOperators(t *testing.T) {
	r := startRouter(t, 1)
	first := connect(t, r.url(""))
	requireRefused(t, "53300", r.url(""))
	require.NoError(t, connect(t, r.url("zoneproof.admin=on")).Close(t.Context()))
	require.NoError(t, first.Close(t.Context()))
	require.Eventually(t, func() bool {
		conn, err := pgconn.Connect(t.Context(), r.url(""))
		return err == nil && conn.Close(t.Context()) == nil
	}, 30*time.Second, 10*time.Millisecond)
}

func TestLimitsLeaveFilesForLinks(t *testing.T) {
	require.EqualValues(t, DefaultMaxClients, limitsFor(DefaultMaxClients, 65536).clients)
	require.Equal(t, limits{clients: 17952, connections: 18976}, limitsFor(DefaultMaxClients, 20000))
	require.Equal(t, limits{clients: 768, connections: 896}, limitsFor(DefaultMaxClients, 1024))
}

func TestCutOffAnswersClosesAndRefuses(t *testing.T) {
	r := startRouter(t, 0)
	idle, busy, operator := connect(t, r.url("")), connect(t, r.url("")), connect(t, r.url("zoneproof.admin=on"))
	held := run(t, busy, "wait")
	<-r.waiting
	r.cutOff()

	requireCode(t, "40001", <-held)
	_, err := idle.Conn().Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)
	require.Contains(t, requireRefused(t, "57P03", r.url("")), "cut off")
	require.NoError(t, <-run(t, operator, "who"))
	require.NoError(t, <-run(t, connect(t, r.url("options=-c%20zoneproof.admin%3Don")), "who"))
}

func TestStoppingRefusesUntilTheLastSessionReturns(t *testing.T) {
	r := startRouter(t, 0)
	last := run(t, connect(t, r.url("")), "linger")
	<-r.waiting
	r.stop()
	require.Contains(t, requireRefused(t, "57P03", r.url("")), "stopping")
	close(r.released)
	require.NoError(t, <-last)
}

func TestLastAnswerMayTakeTheGrace(t *testing.T) {
	r := startRouter(t, 0, func(c *Config) { c.Grace = time.Minute })
	last := run(t, connect(t, r.url("")), "linger")
	<-r.waiting
	r.stop()
	time.Sleep(lastWords + 100*time.Millisecond)
	close(r.released)
	require.NoError(t, <-last)
}

func TestCancelNeedsTheRightKey(t *testing.T) {
	r := startRouter(t, 0)
	for _, version := range []string{"3.0", "3.2"} {
		conn := connect(t, r.url("max_protocol_version="+version))
		waiting := run(t, conn, "wait")
		<-r.waiting
		conn.SecretKey()[0]++
		require.NoError(t, conn.CancelRequest(t.Context()))
		require.Empty(t, waiting)
		conn.SecretKey()[0]--
		require.NoError(t, conn.CancelRequest(t.Context()))
		requireCode(t, "57014", <-waiting)
	}
}

func TestGone(t *testing.T) {
	r := startRouter(t, 0)
	conn := connect(t, r.url(""))
	waiting := run(t, conn, "wait")
	client := <-r.waiting
	require.False(t, client.Gone())
	require.NoError(t, conn.Conn().Close())
	require.Error(t, <-waiting)
	require.Eventually(t, client.Gone, 30*time.Second, time.Millisecond)
}

func TestACrashedSessionEndsAlone(t *testing.T) {
	r := startRouter(t, 0)
	other := connect(t, r.url(""))
	require.Error(t, <-run(t, connect(t, r.url("")), "crash"))
	require.NoError(t, <-run(t, other, "hello"))
}

func TestSessionSurvivesAnOversizedMessage(t *testing.T) {
	conn := connect(t, startRouter(t, 0).url("sslmode=disable"))
	requireCode(t, "54000", <-run(t, conn, strings.Repeat("x", wire.MaxMessageBytes)))
	require.NoError(t, <-run(t, conn, strings.Repeat("x", wire.MaxMessageBytes-1)))
}

func dial(t *testing.T, r *router, messages ...pgproto3.FrontendMessage) (net.Conn, *pgproto3.Frontend) {
	conn, err := net.Dial("tcp", r.address)
	require.NoError(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	client := pgproto3.NewFrontend(conn, conn)
	for _, message := range messages {
		client.Send(message)
	}
	require.NoError(t, client.Flush())
	return conn, client
}

func TestNegotiation(t *testing.T) {
	r := startRouter(t, 0)
	future := &pgproto3.StartupMessage{ProtocolVersion: 3<<16 | 9, Parameters: map[string]string{"user": "buyer", "_pq_.new": "1"}}

	conn, client := dial(t, r, &pgproto3.GSSEncRequest{})
	answer := make([]byte, 1)
	_, err := conn.Read(answer)
	require.NoError(t, err)
	require.Equal(t, "N", string(answer))
	client.Send(future)
	require.NoError(t, client.Flush())
	message, err := client.Receive()
	require.NoError(t, err)
	require.Equal(t, &pgproto3.NegotiateProtocolVersion{NewestMinorProtocol: 3<<16 | 2, UnrecognizedOptions: []string{"_pq_.new"}}, message)

	_, client = dial(t, r, &pgproto3.SSLRequest{}, future)
	message, err = client.Receive()
	require.NoError(t, err)
	require.Equal(t, "08P01", message.(*pgproto3.ErrorResponse).Code, "plain text must not pass for what TLS carried")
}

func TestRecordsOfTLSAreNoLargerThanPostgreSQLs(t *testing.T) {
	hijacked, err := connect(t, startRouter(t, 0).url("sslmode=require")).Hijack()
	require.NoError(t, err)
	defer func() { _ = hijacked.Conn.Close() }()
	hijacked.Frontend.Send(&pgproto3.Query{String: strings.Repeat("!", 1<<20)})
	require.NoError(t, hijacked.Frontend.Flush())
	record := make([]byte, 1<<20)
	for total := 0; total < 1<<20; {
		n, err := hijacked.Conn.Read(record) // which gives one record
		require.NoError(t, err)
		require.LessOrEqual(t, n, 8192)
		total += n
	}
}
