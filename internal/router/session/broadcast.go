package session

import (
	"zoneproof/internal/wire"
)

const (
	// maxOwed is how far a part may fall behind the statements that the router answers.
	maxOwed = 64
	// maxSetup and maxSetupBytes bound the savepoints and SETs that a transaction remembers.
	maxSetup      = 1 << 16
	maxSetupBytes = 4 << 20
)

func quietStep(sql string) wire.Step {
	return wire.Step{Op: wire.Query, SQL: sql, Flags: wire.NoSnapshot}
}

// broadcast runs a statement that can't fail on every part, present or future,
// before that part's next statement.
func (s *session) broadcast(sql string) error {
	if err := s.tx.remember(sql); err != nil {
		return err
	}
	return s.owe(quietStep(sql), maxOwed)
}

// broadcastNow is broadcast for a statement that may fail. It runs on one part at least.
func (s *session) broadcastNow(sql string) error {
	if len(s.tx.parts) == 0 {
		s.join(&place{shard: s.anyShard()}, false)
	}
	steps := []wire.Step{quietStep(sql)}
	err := s.onEach(s.tx.parts, func(p *part) *exchange { return s.newExchange(p, steps, wire.Stay, nil) })
	if isStale(err) {
		s.tx.abandon() // only the part above can have been new
	}
	if err != nil {
		return err
	}
	return s.tx.remember(sql)
}

func (tx *transaction) remember(sql string) error {
	const hint = "Release savepoints, or use shorter transactions."
	switch {
	case len(tx.setup) >= maxSetup:
		return pastLimit("savepoints and SET statements in a transaction", maxSetup, hint)
	case tx.setupBytes+len(sql) > maxSetupBytes:
		return pastLimit("bytes of SET statements in a transaction", maxSetupBytes, hint)
	}
	tx.setup, tx.setupBytes = append(tx.setup, quietStep(sql)), tx.setupBytes+len(sql)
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
func (s *session) owe(step wire.Step, limit int) error {
	var behind []*part
	for _, p := range s.tx.parts {
		if p.owed = append(p.owed, step); len(p.owed) > limit {
			behind = append(behind, p)
		}
	}
	return s.onEach(behind, func(p *part) *exchange {
		x := s.newExchange(p, nil, wire.Stay, nil)
		x.ctx = s.interrupt.life // an interrupted step would void the transaction
		return x
	})
}
