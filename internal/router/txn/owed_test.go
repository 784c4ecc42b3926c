package txn

import (
	"errors"
	"regexp"
	"strings"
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
			require.NoError(t, co.Owe(wire.QuietStep("owed")))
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

func TestAPartThatWasLostBehindAnotherErrorNeverOpensAgain(t *testing.T) {
	co, c := onScript(t)
	write(t, co, 1, "a")
	require.NoError(t, co.Flush())
	both := Fan{Shards: []int{0, 1}, Request: func(int) Request { return Request{Steps: []wire.Step{{Op: wire.Query, SQL: "b"}}} }}
	c.script = append(c.script, replying(wire.Reply{Outcome: wire.WrongCatalog}), replying(wire.Reply{Outcome: wire.WrongCatalog}))
	stale, ok := AsStale(co.Run(both))
	require.True(t, ok, "the new part's error comes first")

	assert.ErrorIs(t, co.AwaitCatalog(stale), ErrSchemaChanged, "the command can't run again")
	assert.Error(t, co.Run(both))
	assert.Error(t, co.Commit())
	assert.Equal(t, []string{"1: a, stay", "0: b, stay", "1: b, stay"}, c.log)
}

func TestARefusalOfDrawnValuesBlamesNoChangeOfTheSchema(t *testing.T) {
	for reason, want := range map[string]error{wire.ReasonCatalog: ErrSchemaChanged, "it failed over": errors.New("it failed over")} {
		refusal := replying(wire.Reply{Outcome: wire.WrongCatalog, Reason: reason})
		co, c := onScript(t, refusal)
		one := Fan{Shards: []int{1}, Request: func(int) Request { return Request{Steps: []wire.Step{{Op: wire.Query, SQL: "a"}}} }}
		stale, ok := AsStale(co.Run(one))
		require.True(t, ok, "a new part may run again")
		assert.Equal(t, want, TooLate(stale))
		require.NoError(t, co.AwaitCatalog(stale))
		require.NoError(t, co.Run(one))
		c.script = append(c.script, refusal)
		assert.ErrorContains(t, co.Run(one), want.Error())
	}
}

func TestAPartThatMetAStaleCatalogOpensAgainWithTheTransactionsSettings(t *testing.T) {
	co, c := onScript(t, replying(wire.Reply{Outcome: wire.WrongCatalog}))
	require.NoError(t, co.Broadcast("SET LOCAL x"))
	one := Fan{Shards: []int{1}, Request: func(int) Request { return Request{Steps: []wire.Step{{Op: wire.Query, SQL: "a"}}} }}
	stale, ok := AsStale(co.Run(one))
	require.True(t, ok)
	require.NoError(t, co.AwaitCatalog(stale))
	require.NoError(t, co.Run(one))
	assert.Equal(t, []string{"1: SET LOCAL x, a, stay", "1: SET LOCAL x, a, stay"}, c.log)
}

func TestACommandThatHasLeftATraceDoesNotRunAgain(t *testing.T) {
	canceled := replying(wire.Reply{Outcome: wire.Failed, Data: pgmsg.Encode(nil, &pgproto3.ErrorResponse{Code: "57014"})})
	co, c := onScript(t)
	write(t, co, 1, "a")
	require.NoError(t, co.Flush())
	c.script = append(c.script, replying(wire.Reply{Outcome: wire.WrongCatalog}), canceled)
	stale, ok := AsStale(co.Run(Fan{Shards: []int{0, 1}, Request: func(int) Request { return Request{Steps: []wire.Step{{Op: wire.Query, SQL: "b"}}} }}))
	require.True(t, ok)
	assert.ErrorIs(t, co.AwaitCatalog(stale), ErrSchemaChanged)
	assert.NoError(t, co.AwaitCatalog(&StaleCatalog{Command: stale.Command + 1}), "a later one may")
}

func TestNoCommandCanDropTheErrorOfAnEarlierOne(t *testing.T) {
	for want, reply := range map[string]wire.Reply{
		"23505":         {Outcome: wire.Failed, Data: pgmsg.Encode(nil, &pgproto3.ErrorResponse{Code: "23505"})},
		pgmsg.CodeRetry: {Outcome: wire.WrongCatalog},
	} {
		co, c := onScript(t, replying(reply))
		write(t, co, 1, "a")
		co.command++
		require.Error(t, co.Flush())
		write(t, co, 0, "b")
		assert.Error(t, co.Commit())
		assert.Equal(t, []string{"1: a, stay"}, c.log)
		first := co.FirstError(nil)
		assert.Equal(t, want, pgmsg.AsPgError(first).Code)
		assert.False(t, IsStale(first), "it is too late to run again")
	}
}

func TestAPartThatFailedInAStepThatItOwedNeverOpensAgain(t *testing.T) {
	co, c := onScript(t)
	write(t, co, 1, "a")
	require.NoError(t, co.Flush())
	require.NoError(t, co.Broadcast("SET LOCAL x"))
	canceled := wire.Reply{Outcome: wire.Failed, Data: pgmsg.Encode(nil, &pgproto3.ErrorResponse{Code: "57014"})}
	c.script = append(c.script, replying(wire.Reply{Outcome: wire.WrongCatalog}), replying(canceled))
	stale, ok := AsStale(co.Run(Fan{Shards: []int{0, 1}, Request: func(int) Request { return Request{Steps: []wire.Step{{Op: wire.Query, SQL: "b"}}} }}))
	require.True(t, ok)
	assert.ErrorIs(t, co.AwaitCatalog(stale), ErrSchemaChanged)
	write(t, co, 1, "c")
	assert.Error(t, co.Flush())
}

func TestAnUndoGoesPastAnInnerTryThatFailed(t *testing.T) {
	co, c := onScript(t)
	run := func(sql string) error {
		write(t, co, 1, sql)
		return co.Flush()
	}
	require.NoError(t, co.Tentatively(func(undo func() error) error {
		require.NoError(t, run("a"))
		require.Error(t, co.Tentatively(func(func() error) error {
			require.NoError(t, run("b"))
			return ErrSchemaChanged
		}))
		return undo()
	}))
	names := regexp.MustCompile(`SAVEPOINT "[^"]*"`).FindAllString(strings.Join(c.log, " "), -1)
	require.Len(t, names, 3)
	assert.Equal(t, names[0], names[2], "it rolls back to the outer one")
	assert.NotEqual(t, names[1], names[2], "which the inner one must not hide")
}
