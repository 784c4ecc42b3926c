package txn

import (
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/router/txn/txntest"
	"zoneproof/internal/wire"
)

func (noPortals) DropAfter(uint64) {}

func TestACancelOfAPartsFirstRequestLeavesTheSavepointStanding(t *testing.T) {
	co, c := onScript(t, replying(wire.Reply{Outcome: wire.Failed, Data: pgmsg.Encode(nil, &pgproto3.ErrorResponse{Code: "57014"})}))
	require.NoError(t, co.Apply(&plan.Plan{Kind: plan.Begin}, ""))
	require.NoError(t, co.Apply(&plan.Plan{Kind: plan.Savepoint, Name: "p"}, ""))
	write(t, co, 1, "a")
	require.Equal(t, "57014", co.Fail(pgmsg.AsPgError(co.Flush())).Code)
	require.NoError(t, co.Apply(&plan.Plan{Kind: plan.RollbackTo, Name: "p"}, ""))
	write(t, co, 1, "b")
	require.NoError(t, co.Flush())
	require.Equal(t, `1: BEGIN, SAVEPOINT "p", b, stay`, c.log[len(c.log)-1])
}

func TestAKeptResultCompletesThePartThatCame(t *testing.T) {
	steps := []wire.Step{{Op: wire.Query, SQL: "a"}}
	whole, tag := txntest.Answer(steps), pgmsg.Encode(nil, &pgproto3.CommandComplete{CommandTag: []byte("SELECT 1")})
	co, c := onScript(t, replying(wire.Reply{Data: whole[:len(whole)-len(tag)]}), lostAfter(0))
	c.fate, c.kept = wire.Applied, tag
	write(t, co, 0, "a")
	require.NoError(t, co.Commit())
	require.Equal(t, "T D C:SELECT 1", txntest.Brief(co.Out.Buffer))
}

func TestPartsThatACancelKeptFromOpeningAreNotLost(t *testing.T) {
	co, _ := onFakeCluster(t)
	require.NoError(t, co.Apply(&plan.Plan{Kind: plan.Begin}, ""))
	require.NoError(t, co.Apply(&plan.Plan{Kind: plan.Savepoint, Name: "p"}, ""))
	co.Interrupt.CancelFor(pgmsg.NewError("57014", "canceled"))
	err := co.Run(Fan{Shards: []int{0, 1}, Request: func(int) Request { return Request{Steps: []wire.Step{{Op: wire.Query, SQL: "a"}}} }})
	require.Equal(t, "57014", co.Fail(pgmsg.AsPgError(err)).Code)
	require.NoError(t, co.Apply(&plan.Plan{Kind: plan.RollbackTo, Name: "p"}, ""))
}

func TestAnErrorDoesNotHideTheLossOfAPartThatWrote(t *testing.T) {
	failing := replying(wire.Reply{Outcome: wire.Failed, Data: pgmsg.Encode(nil, &pgproto3.ErrorResponse{Code: "22P02"})})
	for name, statement := range map[string]func(co *Coordinator) error{
		"a statement on both shards": func(co *Coordinator) error {
			return co.Run(Fan{Shards: []int{0, 1}, Request: func(int) Request { return Request{Steps: []wire.Step{{Op: wire.Query, SQL: "c"}}} }})
		},
		"SET CONSTRAINTS": func(co *Coordinator) error { return co.Apply(&plan.Plan{Kind: plan.SetConstraints}, "c") },
		"a step that the part owes": func(co *Coordinator) error {
			require.NoError(t, co.Owe(QuietStep("owed")))
			write(t, co, 1, "c")
			return co.Flush()
		},
	} {
		co, c := onScript(t)
		require.NoError(t, co.Apply(&plan.Plan{Kind: plan.Begin}, ""))
		require.NoError(t, co.Enqueue(&Place{Catalog: co.Catalog()}, wire.Step{Op: wire.Query, SQL: "a"}, 0))
		write(t, co, 1, "b")
		require.NoError(t, co.Flush())
		c.script = append(c.script, failing, lostAfter(0))
		assert.Equal(t, pgmsg.CodeRetry, co.Fail(pgmsg.AsPgError(statement(co))).Code, name)
	}
}
