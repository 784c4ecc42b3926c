package session

import (
	"iter"
	"time"

	"zoneproof/internal/router/execute"
	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/router/txn"
)

// leastOverlapCommands is fewer than any overlap has.
const leastOverlapCommands = 8

// overlapFinder is [execute.Overlaps].
type overlapFinder func(iter.Seq[execute.Call]) *execute.Overlap

// runOverlapped reports whether it has run the commands from the running one on at once. The last of those is then the running one.
func (s *session) runOverlapped(c *command) (ran bool, err error) {
	first := s.Command()
	if len(s.commands)-first < leastOverlapCommands || first < s.inSeries || c.kind != pgmsg.Bind && c.kind != pgmsg.Parse {
		return false, nil
	}
	ends := []int{first}
	found := s.overlaps(func(yield func(execute.Call) bool) {
		for {
			call, size := s.callAt(ends[len(ends)-1])
			if ends = append(ends, ends[len(ends)-1]+size); size == 0 || !yield(call) {
				return
			}
		}
	})
	if s.inSeries = ends[found.Seen()]; found.Len() == 0 {
		return false, nil
	}
	if t := &s.timeouts; t.statement.Cause != nil { // they have the sum of their times
		t.statement.At = t.statement.At.Add(time.Duration(found.Len()-1) * s.Settings().Timeouts.Statement)
		s.arm(txn.Earlier(s.transactionDeadline(), t.statement), false)
	}
	if ran, err = found.Run(); err != nil {
		return false, err
	}
	s.UntimeStatement()
	if !ran {
		return false, s.timeCommand(c)
	}
	s.ResumeAt(ends[found.Len()])
	return true, nil
}

// callAt reads one from a command on, and counts its commands. It has none if they are anything else.
func (s *session) callAt(first int) (call execute.Call, size int) {
	next := func(kind byte) *pgmsg.Fields {
		if i := first + size; i < len(s.commands) && s.commands[i].kind == kind && s.commands[i].err == nil {
			size++
			return &pgmsg.Fields{Rest: s.commands[i].body}
		}
		return nil
	}
	if f := next(pgmsg.Parse); f != nil {
		name := f.Text()
		if call.Parses, call.SQL, call.Types = true, f.Text(), f.OIDs(); len(name) > 0 || f.End() != nil {
			return call, 0
		}
	}
	bind := next(pgmsg.Bind)
	if bind == nil || len(bind.Text()) > 0 {
		return call, 0
	}
	if call.Statement = bind.Text(); bind.Bad || call.Parses && len(call.Statement) > 0 {
		return call, 0
	}
	call.Values = bind.Rest
	if f := next(pgmsg.Describe); f != nil {
		if call.Describes = true; string(f.Rest) != "P\x00" {
			return call, 0
		}
	}
	if f := next(pgmsg.Execute); f == nil || !runsUnnamedWhole(f) {
		return call, 0
	}
	commands := size
	call.Last = next(pgmsg.Sync) != nil && !s.Tx.Explicit()
	return call, commands
}

// runsUnnamedWhole reports whether an Execute is of the unnamed portal, and has no row limit.
func runsUnnamedWhole(f *pgmsg.Fields) bool {
	return len(f.Text()) == 0 && int32(f.Number(4)) <= 0 && f.End() == nil
}
