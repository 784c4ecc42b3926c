package txn

import (
	"slices"
	"strings"

	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/wire"
)

const (
	// maxOwed is how far a part may fall behind the statements that the router answers.
	maxOwed = 64
	// maxSetup and maxSetupBytes bound the savepoints and SETs that a transaction remembers.
	maxSetup      = 1 << 16
	maxSetupBytes = 4 << 20
)

// Broadcast runs a statement that can't fail on every part, present or future,
// before that part's next statement.
func (co *Coordinator) Broadcast(sql string) error {
	if err := co.Tx.remember(sql); err != nil {
		return err
	}
	limit := maxOwed
	if co.Tx.deadline.Cause != nil && strings.Contains(sql, "transaction_timeout") {
		limit = 0 // an idle backend's own timer would go on counting
	}
	return co.owe(wire.QuietStep(sql), limit)
}

// ShareSetting gives every shard one of our own settings, again if a rollback to a savepoint has undone that.
// A transaction never goes back to an earlier value.
func (co *Coordinator) ShareSetting(name, value string) error {
	sql := localSQL(name, value)
	if slices.ContainsFunc(co.Tx.setup, func(step wire.Step) bool { return step.SQL == sql }) {
		return nil
	}
	if err := co.flush(wire.Stay); err != nil {
		return err
	}
	return co.Broadcast(sql)
}

// broadcastNow is Broadcast for a statement that may fail. It runs on one part at least.
// The present parts then run some checks.
func (co *Coordinator) broadcastNow(sql string, flags wire.StepFlags, checks ...wire.Step) error {
	fresh := co.Tx.Untouched()
	if fresh {
		co.join(&Place{Shard: co.AnyShard()}, false)
	}
	steps := append([]wire.Step{wire.QuietStep(sql)}, checks...)
	steps[0].Flags |= flags
	err := co.fireDeferred(co.Tx.parts, func(p *part) *exchange {
		own := slices.Clone(steps)
		if p.wrote && p.hasSnapshot { // SET CONSTRAINTS may fire triggers
			own[0].Context = co.context()
		}
		x := co.newExchange(p, own, wire.Stay, nil)
		x.request.Footprint = *co.Tx.stake.Changes() // SET CONSTRAINTS may run the checks of those rows
		return x
	})
	if IsStale(err) && fresh {
		co.Tx.abandon()
	}
	if err != nil {
		return err
	}
	return co.Tx.remember(sql)
}

func (tx *transaction) remember(sql string) error {
	const hint = "Release savepoints, or use shorter transactions."
	switch {
	case len(tx.setup) >= maxSetup:
		return pgmsg.PastLimit("savepoints and SET statements in a transaction", maxSetup, hint)
	case tx.setupBytes+len(sql) > maxSetupBytes:
		return pgmsg.PastLimit("bytes of SET statements in a transaction", maxSetupBytes, hint)
	}
	tx.setup, tx.setupBytes = append(tx.setup, wire.QuietStep(sql)), tx.setupBytes+len(sql)
	return nil
}

// forget drops some of the setup from a place onward.
func (tx *transaction) forget(from int, drops func(wire.Step) bool) {
	kept := tx.setup[:from]
	for _, step := range tx.setup[from:] {
		if drops(step) {
			tx.setupBytes -= len(step.SQL)
		} else {
			kept = append(kept, step)
		}
	}
	tx.setup = kept
}

// owe gives every part a step, and settles with those that then owe more than limit.
func (co *Coordinator) owe(step wire.Step, limit int) error {
	var behind []*part
	for _, p := range co.Tx.parts {
		if p.owed = append(p.owed, step); len(p.owed) > limit {
			behind = append(behind, p)
		}
	}
	return co.onEach(behind, func(p *part) *exchange {
		x := co.newExchange(p, nil, wire.Stay, nil)
		x.ctx = co.Interrupt.life // an interrupted step would void the transaction
		return x
	})
}

// Owe runs a step that can't fail on each present part, before that part's next statement.
func (co *Coordinator) Owe(step wire.Step) error {
	if step.Flags&wire.Defines != 0 { // a spare has opened without that name too, and its node must know of it
		for _, p := range co.Tx.early.spares {
			p.owed = append(p.owed, step)
		}
	}
	return co.owe(step, maxOwed)
}
