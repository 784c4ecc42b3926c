// Package locking takes a statement's advisory locks on the shards that grant them, or has shard 0 grant them for it (rule 28).
package locking

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/jackc/pgx/v5/pgtype"

	"zoneproof/internal/chans"
	"zoneproof/internal/router/execute/executor"
	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/router/plan/direct"
	"zoneproof/internal/router/txn"
	"zoneproof/internal/terse"
	"zoneproof/internal/topology"
	"zoneproof/internal/wire"
)

// A lock that no shard grants is sought so many times, with pauses that grow by this step. They add up to 8 s.
const maxSearches, pauseStep = 128, time.Millisecond

var errUngranted = &pgconn.PgError{
	Code: pgmsg.CodeRetry, Message: "no shard could grant the advisory lock in time, and the transaction was not applied", Hint: "Retry the transaction.",
}

// lock is one call that takes an advisory lock. The fields are those of zoneproof.take_lock.
type lock struct {
	column              string
	key                 int64
	pair, shared, waits bool
}

// hash is that of an integer shard key, so a lock on an event's id lies beside the event's rows.
func (l lock) hash() uint64 {
	return topology.HashInteger(terse.Choose(l.pair, int64(int32(l.key)), l.key))
}

// locksOf returns those that a statement takes, if they are all known.
func locksOf(p *plan.Plan, in *direct.Input) (locks []lock, known bool) {
	const ownKeys = 0x7A7000 // as in zoneproof.is_undealt
	if p.Direct == nil {
		return nil, false
	}
	for _, call := range p.Direct.Calls {
		if strings.Contains(call.Function, "unlock") {
			continue
		}
		args, ok := call.Args(in, pgtype.Int8OID)
		if !ok {
			args, ok = call.Args(in, pgtype.Int4OID, pgtype.Int4OID)
		}
		if !ok || slices.ContainsFunc(args, func(v direct.Value) bool { return v.Null }) {
			return nil, false
		}
		l := lock{call.Column, args[0].Int(), len(args) == 2, strings.HasSuffix(call.Function, "shared"), !strings.HasPrefix(call.Function, "pg_try")}
		if l.pair {
			l.key = l.key<<32 | int64(uint32(args[1].Int()))
		}
		if l.pair && l.key>>40 == ownKeys {
			return nil, false
		}
		locks = append(locks, l)
	}
	return locks, true
}

// Recall comes before a statement that may take advisory locks on shard 0. That shard waits for whatever this leaves undone.
func Recall(s *executor.Env, p *plan.Plan, in *direct.Input) error {
	locks, known := locksOf(p, in)
	shards := s.View.FoundingMap()
	lots := terse.Choose(known || shards.Shards() == 1, 0, wire.AllLots)
	for _, l := range locks {
		if shards.ShardOf(l.hash()) != 0 {
			lots |= wire.LotOf(l.hash())
		}
	}
	if lots == 0 || s.Dealer.Recall(s.Interrupt.Ctx, lots) || s.Tx.Untouched() {
		return nil
	}
	return shareOwn(s)
}

// shareOwn tells the transaction's shards which holdovers may be its own. A rollback to a savepoint drops that with the locks.
func shareOwn(s *executor.Env) error {
	if err := s.Co.Flush(); err != nil {
		return err
	}
	var own []string
	for _, shard := range executor.Where(s.Tx.Shards(), s.Tx.IsOpen) {
		output, err := s.Co.Ask(txn.Question{Step: wire.Step{SQL: "SELECT zoneproof.own_locks()"}, Shard: shard})
		if err != nil {
			return err
		}
		if names := output.First(); names != nil {
			own = append(own, string(names))
		}
	}
	if own == nil {
		return nil
	}
	return s.Co.SetLocal("zoneproof.own_locks", strings.Join(own, ","))
}

// Taking is one execution of a statement that only takes locks of the transaction's, whose keys are known.
type Taking struct {
	locks []lock
	place txn.Place
}

// Read returns nil if the statement must run as it is, at its place on shard 0.
// It does under REPEATABLE READ, where it takes the one snapshot.
func Read(s *executor.Env, p *plan.Plan, in *direct.Input, at *txn.Place) *Taking {
	if s.View.Map().Shards() == 1 || s.Isolated() {
		return nil
	}
	locks, known := locksOf(p, in)
	return terse.Choose(known, &Taking{locks, *at}, nil)
}

// Run takes the locks in order, and answers the client. Values is the portal's Bind.
func (t *Taking) Run(s *executor.Env, values []byte, simple bool) error {
	var columns pgproto3.RowDescription
	var row pgproto3.DataRow
	_, formats := pgmsg.CutResultFormats(values)
	for i, l := range t.locks {
		taken, err := t.take(s, l)
		if err != nil {
			return err
		}
		column, value := pgproto3.FieldDescription{Name: []byte(l.column), DataTypeOID: pgtype.BoolOID, DataTypeSize: 1, TypeModifier: -1}, "ft"
		if len(formats) > 0 && formats[min(i, len(formats)-1)] == pgtype.BinaryFormatCode {
			value = "\x00\x01"
		}
		if value = terse.Choose(taken, value[1:], value[:1]); l.waits {
			const voidOID, voidSize = 2278, 4
			column.DataTypeOID, column.DataTypeSize, value = voidOID, voidSize, ""
		}
		columns.Fields, row.Values = append(columns.Fields, column), append(row.Values, []byte(value))
	}
	if simple {
		s.Out.Send(&columns)
	}
	s.Out.Send(&row)
	s.Out.Tag("SELECT 1")
	return nil
}

// take asks both shards that may grant a lock. If it is a holdover, that waits for it where it is held, as for any other lock.
func (t *Taking) take(s *executor.Env, l lock) (taken bool, _ error) {
	owner := s.View.FoundingMap().ShardOf(l.hash())
	for search := range maxSearches {
		places := [2]int{owner, 0}
		if s.Dealer.Recalled(l.hash()) && s.View.Shard(0).Admitting {
			places = [2]int{0, owner}
		}
		for i, shard := range places {
			answer, err := t.ask(s, l, shard)
			if answer != nil && i > 0 {
				s.Dealer.Doubt()
			}
			if answer != nil || err != nil {
				return string(answer) == "t", err
			}
		}
		if search == 0 {
			if err := shareOwn(s); err != nil {
				return false, err
			}
		}
		chans.Sleep(s.Interrupt.Ctx, time.Duration(search)*pauseStep) // the next request reports a cancel
		s.Dealer.Refresh(s.Interrupt.Ctx, owner)
	}
	return false, errUngranted
}

const portal = "zoneproof lock"

// ask returns nil if the shard can't grant the lock now.
func (t *Taking) ask(s *executor.Env, l lock, shard int) ([]byte, error) {
	at, fresh := t.place, !s.Tx.HasPart(shard)
	at.Shard, at.Flags = shard, wire.NoSnapshot // it uses no rows, so the transaction may yet keep to another shard
	var output pgmsg.Answers
	sql := fmt.Sprintf("SELECT zoneproof.take_lock($1, %t, %t, %t, false)", l.pair, l.shared, l.waits)
	r := txn.Request{Sink: &output, Catalog: s.Catalog(), Steps: []wire.Step{
		{Op: wire.Bind, SQL: sql, Portal: portal, Values: pgmsg.BindValues([][]byte{strconv.AppendInt(nil, l.key, 10)}, nil), Flags: t.place.Flags},
		{Op: wire.Execute, Portal: portal, Flags: t.place.Flags},
		executor.CloseStep(portal),
	}}
	if l.waits && shard == s.View.FoundingMap().ShardOf(l.hash()) { // so its waiters take no more than one key's share of the backends
		r.Scope, r.Key = wire.OneKey, l.hash()
	}
	s.Out.FlushIfDue()
	if err := s.RunOn(shard, r); err != nil {
		if txn.IsStale(err) && fresh {
			s.Tx.Leave(shard)
		}
		return nil, withoutContext(err)
	}
	if output.First() == nil && fresh {
		s.Tx.Leave(shard)
	} else {
		s.Tx.Use(&at)
	}
	return output.First(), nil
}

// withoutContext leaves our function out of an error.
func withoutContext(err error) error {
	if txn.IsStale(err) || pgmsg.AsPgError(err).Where == "" {
		return err
	}
	plain := *pgmsg.AsPgError(err)
	plain.Where = ""
	return &plain
}
