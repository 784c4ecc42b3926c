package ddl

import (
	"maps"
	"slices"
	"strconv"

	"github.com/jackc/pgx/v5/pgtype"

	"zoneproof/internal/footprint"
	"zoneproof/internal/router/execute/cursor"
	"zoneproof/internal/router/execute/executor"
	"zoneproof/internal/router/execute/scatter"
	"zoneproof/internal/router/merge"
	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/router/txn"
	"zoneproof/internal/wire"
)

// shardingPortal leaves the statement's own, and the unnamed one, to the client.
const shardingPortal = "zoneproof sharding"

var errWaitingCode = pgmsg.Unsupported("shard_table is not supported while a deferred trigger or a cursor's function may yet run",
	"Call it first, or in a transaction of its own.")

// sharding comes before zoneproof.shard_table. If the table has rows, it shards it and moves those, in the
// client's transaction and as its role, and leaves the statement itself nothing to do. See journal/decisions/sharding-filled-tables.md.
type sharding struct {
	*executor.Env
	plan *plan.Plan
	at   txn.Place
}

func (s sharding) run(steps []wire.Step) error {
	if err := s.refuseWaitingCode(); err != nil {
		return err
	}
	keys, err := s.survey(steps)
	if err != nil || keys == nil {
		return err
	}
	s.Tx.Define(s.at.Catalog.Version)
	if err = s.shard(keys); txn.IsStale(err) { // the statement can't start over
		return txn.ErrSchemaChanged
	}
	return err
}

// refuseWaitingCode is for code that was routed while the table was unsharded, and would see only shard 0's rows of it.
func (s sharding) refuseWaitingCode() (err error) {
	waits := s.Tx.Defers()
	if !waits && s.Tx.RanCode() && s.Tx.IsOpen(0) {
		waits, err = cursor.AnyIsOpen(s.Env)
	}
	if waits {
		return errWaitingCode
	}
	return err
}

// survey returns the tables that go together, or nil if there are no rows to move.
func (s sharding) survey(steps []wire.Step) ([]byte, error) {
	steps = slices.Clone(steps)
	steps[0].SQL = s.plan.Survey
	if steps[0].Op == wire.Bind {
		params, _ := pgmsg.CutResultFormats(steps[0].Values)
		steps[0].Values = pgmsg.AppendFormats(slices.Clone(params), nil)
		for i := range steps {
			steps[i].Portal = shardingPortal
		}
		steps = append(steps, executor.CloseStep(shardingPortal))
	}
	answers, err := s.define([]int{0}, steps)
	for _, m := range answers {
		if m.Kind() == pgmsg.Notice && !txn.IsStale(err) {
			s.Out.Pass(m)
		}
	}
	return answers.First(), err
}

// shard begins with the empty shards, which are quick to refuse a wrong key.
func (s sharding) shard(keys []byte) error {
	place := call(s.at.Flags, "SELECT zoneproof.shard_tables($1)", keys)
	if _, err := s.define(s.at.Shards[1:], place); err != nil {
		return err
	}
	sequences, err := s.define([]int{0}, place)
	for more := true; more && err == nil; {
		more, err = s.moveSome()
	}
	if err == nil {
		_, err = s.define(s.at.Shards, call(s.at.Flags, "SELECT zoneproof.finish_sharding($1)", sequences.First()))
	}
	return err
}

// define runs some DDL.
func (s sharding) define(shards []int, steps []wire.Step) (answers pgmsg.Answers, _ error) {
	if len(shards) == 0 {
		return nil, nil
	}
	s.at.Shards = shards
	sp := scatter.New(s.Env, s.plan, &s.at, steps)
	sp.Divert(&answers)
	err := sp.Run()
	return answers, merge.Unplaced(err)
}

// moveSome reports whether shard 0 had any rows left to give.
func (s sharding) moveSome() (bool, error) {
	s.ResetWait()
	var leaving pgmsg.Answers
	if err := s.RunOn(0, txn.Request{Steps: call(wire.Writes, "SELECT * FROM zoneproof.fetch_leaving()"), Sink: &leaving}); err != nil {
		return false, err
	}
	type destination struct {
		shard int
		table string
	}
	arrivals, owners := map[destination][]string{}, s.View.Map() // each shard's guard checks that
	for _, row := range leaving.Rows() {
		hash, err := strconv.ParseUint(string(row[1]), 16, 64)
		if err != nil {
			return false, err
		}
		to := destination{owners.ShardOf(hash), string(row[0])}
		arrivals[to] = append(arrivals[to], string(row[2]))
	}
	if len(arrivals) == 0 {
		return false, nil
	}
	steps, types := map[int][]wire.Step{}, pgtype.NewMap()
	for to, rows := range arrivals {
		array, err := types.Encode(pgtype.TextArrayOID, pgtype.TextFormatCode, rows, nil)
		if err != nil {
			return false, err
		}
		steps[to.shard] = append(steps[to.shard], call(wire.Writes, "SELECT zoneproof.store_arrivals($1, $2)", []byte(to.table), array)...)
	}
	return true, s.Co.Run(txn.Fan{Shards: slices.Sorted(maps.Keys(steps)), Request: func(shard int) txn.Request {
		return txn.Request{Steps: steps[shard], Footprint: &footprint.Everything}
	}})
}

func call(flags wire.StepFlags, sql string, values ...[]byte) []wire.Step {
	return []wire.Step{
		{Op: wire.Bind, SQL: sql, Portal: shardingPortal, Values: pgmsg.BindValues(values, nil), Flags: flags},
		{Op: wire.Execute, Portal: shardingPortal, Flags: flags},
		executor.CloseStep(shardingPortal),
	}
}
