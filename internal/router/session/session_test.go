package session

import (
	"io"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/catalog"
	"zoneproof/internal/router/execute"
	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/router/txn"
	"zoneproof/internal/router/txn/txntest"
)

// fakeClient has sent all its messages, and then hangs up.
type fakeClient struct {
	txntest.Client
	unread []pgmsg.Message
}

func (c *fakeClient) Buffered() bool   { return len(c.unread) > 0 }
func (c *fakeClient) StopReading()     {}
func (c *fakeClient) AwaitInput() bool { return false }

func (c *fakeClient) Read() (kind byte, body []byte, err error) {
	if len(c.unread) == 0 {
		return 0, nil, io.EOF
	}
	m := c.unread[0]
	c.unread = c.unread[1:]
	return m.Kind(), m.Body(), nil
}

// fakeBackend stands for both layers below. It gives each statement its text as its tag.
type fakeBackend struct {
	execution
	transactions
	*txn.State
	log    []string
	ending bool
	// failures has the error that each statement, or "commit", gets the first time.
	failures map[string]error
}

func (b *fakeBackend) Use(*execute.Scratch)                   {}
func (b *fakeBackend) ForgetUnnamed()                         {}
func (b *fakeBackend) Start(txn.Login) error                  { return nil }
func (b *fakeBackend) Flush() error                           { return nil }
func (b *fakeBackend) Ending() bool                           { return b.ending }
func (b *fakeBackend) Report()                                {}
func (b *fakeBackend) Fail(e *pgconn.PgError) *pgconn.PgError { return e }
func (b *fakeBackend) AwaitCatalog(*txn.StaleCatalog) error   { return b.do("await") }
func (b *fakeBackend) Query(q *plan.Statement) error          { return b.tagged(q.SQL) }
func (b *fakeBackend) Execute(name []byte, _ uint32) error    { return b.tagged(string(name)) }

func (b *fakeBackend) Commit() error {
	err := b.do("commit")
	b.ending = err != nil
	return err
}

func (b *fakeBackend) do(what string) error {
	b.log = append(b.log, what)
	defer delete(b.failures, what)
	return b.failures[what]
}

func (b *fakeBackend) tagged(what string) error {
	err := b.do(what)
	if err == nil {
		b.Out.Tag(what)
	}
	return err
}

func TestRounds(t *testing.T) {
	type sent = []pgproto3.FrontendMessage
	a, b, sync := &pgproto3.Execute{Portal: "a"}, &pgproto3.Execute{Portal: "b"}, &pgproto3.Sync{}
	duplicate, two := pgmsg.NewError("23505", "duplicate"), &pgproto3.Query{String: "TABLE a;TABLE b"}
	for name, c := range map[string]struct {
		sent        sent
		failures    map[string]error
		ran, output string
	}{
		"a pipeline commits at its Sync": {sent{a, b, sync}, nil, "a, b, commit", "C:a C:b Z:I"},
		"an error skips to the Sync": {
			sent{a, b, sync, b, sync}, map[string]error{"a": duplicate}, "a, commit, b, commit", "E:23505 Z:I C:b Z:I",
		},
		"an error ends a query": {sent{two}, map[string]error{"TABLE a": duplicate}, "TABLE a, commit", "E:23505 Z:I"},
		"a query's last tag waits for its commit": {
			sent{two}, map[string]error{"commit": duplicate}, "TABLE a, TABLE b, commit, commit", "C:TABLE a E:23505 Z:I",
		},
		"a stale catalog runs commands again": {
			sent{a, b, sync}, map[string]error{"b": &txn.StaleCatalog{Command: 1}}, "a, b, await, b, commit", "C:a C:b Z:I",
		},
		"a syntax error stops all of a query": {sent{&pgproto3.Query{String: "TABLE a; nonsense"}}, nil, "commit", "E:42601 Z:I"},
		"an empty query has an answer":        {sent{&pgproto3.Query{}}, nil, "commit", "I Z:I"},
		"an unknown message ends the session": {sent{&pgproto3.PasswordMessage{}, a, sync}, nil, "", "E:08P01"},
	} {
		t.Run(name, func(t *testing.T) {
			client := new(fakeClient)
			for _, m := range c.sent {
				encoded, err := m.Encode(nil)
				require.NoError(t, err)
				client.unread = append(client.unread, encoded)
			}
			backend := &fakeBackend{State: txn.NewState(t.Context(), txntest.NewView(1), catalog.Role{}, nil), failures: c.failures}
			s := &session{State: backend.State, client: client, planner: plan.New(1 << 20), exec: backend, co: backend, settings: backend}
			s.serve(txn.Login{}, nil)
			require.Equal(t, c.ran, strings.Join(backend.log, ", "))
			require.Equal(t, "Z:I "+c.output, txntest.Brief(client.Written))
		})
	}
}

func (*fakeBackend) LookAhead([]plan.Statement) error { return nil }
func (*fakeBackend) NextInQuery(bool) error           { return nil }
func (*fakeBackend) NextBind() error                  { return nil }
func (*fakeBackend) HoldsStart() bool                 { return false }
func (*fakeBackend) StartEnds() bool                  { return false }
func (*fakeBackend) EndMessage()                      {}
