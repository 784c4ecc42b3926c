package session

import (
	"slices"
	"strings"
	"time"

	"zoneproof/internal/pgsql"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/router/setting"
	"zoneproof/internal/wire"
)

const timestampLayout = "2006-01-02 15:04:05.000000Z07:00"

var errOwnClock = unsupported("a function, view or default that reads now() is not supported on this transaction's second shard",
	"Each shard has its own now(). Use clock_timestamp() there, or give the time in the statement itself. "+
		"A trigger's own function may read now(); if release 0.1.0 stored it, run its CREATE OR REPLACE FUNCTION again.")

// clock gives a transaction one now(), though each of its parts began at its own time.
type clock struct {
	// read says that a statement has asked the shard for the time, which is then the transaction's.
	read  bool
	shard int
	// pinned is the time that statements get instead, once a second shard needs it.
	pinned string
}

// isShards reports whether the transaction's time is, or can become, that of a statement's one shard.
func (c *clock) isShards(at *place) bool {
	return len(at.shards) < 2 && (c.read && c.shard == at.only() || !c.read && c.pinned == "")
}

// take makes it so, if it can.
func (c *clock) take(at *place) bool {
	if !c.isShards(at) {
		return false
	}
	c.read, c.shard = true, at.only()
	return true
}

// onOneClock returns the text that a statement must run with.
func (s *session) onOneClock(p *plan.Plan, at *place, sql string) (string, error) {
	c := &s.tx.clock
	switch hidden := p.HiddenClock || p.DefaultClock; {
	case !p.Clock && !p.SharedClock && !hidden:
		return sql, nil
	case c.take(at):
		return sql, nil
	case hidden:
		return "", errOwnClock
	}
	now := time.Now().UTC().Format(timestampLayout)
	if c.pinned == "" {
		if err := s.pinClock(now); err != nil {
			return "", err
		}
	}
	if p.SharedClock {
		if err := s.shareClock(); err != nil {
			return "", err
		}
	}
	return plan.PinClock(sql, c.pinned, now), nil
}

// shareClock gives the pinned time to triggers on every shard, again if a rollback to a savepoint has undone that.
func (s *session) shareClock() error {
	sql := "SET LOCAL " + setting.Identifier(plan.SharedClockSetting) + " TO " + pgsql.Literal(s.tx.clock.pinned)
	if slices.ContainsFunc(s.tx.setup, func(step wire.Step) bool { return step.SQL == sql }) {
		return nil
	}
	if err := s.flush(wire.Stay); err != nil {
		return err
	}
	return s.broadcast(sql)
}

// pinClock chooses the time that the client may have seen already, or else now.
func (s *session) pinClock(now string) error {
	if err := s.flush(wire.Stay); err != nil {
		return err
	}
	c := &s.tx.clock
	if p := s.tx.part(c.shard); c.read && p != nil {
		output, err := s.query(p, "SELECT pg_catalog.to_json(pg_catalog.now())") // in ISO style, whatever the settings
		if err != nil {
			return err
		}
		now = strings.Trim(string(output.first()), `"`)
	}
	c.pinned = now
	return nil
}
