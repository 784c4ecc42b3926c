package plan

import (
	pg "github.com/pganalyze/pg_query_go/v6"

	"zoneproof/internal/router/plan/finding"
	"zoneproof/internal/router/plan/naming"
	"zoneproof/internal/sql/effect"
	"zoneproof/internal/sql/sqlerr"
)

// maxGuessedSequences bounds those that are all listed for a nextval whose own is not known. Beyond it, the shard finds out which it was.
const maxGuessedSequences = 16

// noteNextval finds the interleaved sequences that a call may draw from.
func (u *drawUses) noteNextval(args []*pg.Node) {
	if !mayBeInterleaved(u.Findings, args) {
		return
	}
	if sequence := u.Names.SequenceOf(args[0]); sequence != nil {
		u.UseSequences(naming.SequenceName(sequence.Schema, sequence.Name))
	} else if len(u.Names.Interleaved) <= maxGuessedSequences {
		u.UseSequences(u.Names.Interleaved...)
	} else {
		u.Add(effect.DrawsUnnamed)
	}
}

// checkSetval refuses one that would move only one shard's part of an interleaved sequence.
func (u *drawUses) checkSetval(args []*pg.Node) {
	if !u.Names.NumbersSharded || len(args) == 0 {
		return
	}
	u.Exact = true
	if sequence := u.Names.SequenceOf(args[0]); sequence == nil || sequence.Stride != 0 {
		u.RefuseIfSharded(sqlerr.Unsupported("this use of setval on a sequence that may feed a sharded table",
			"Send SELECT setval(...) as a statement of its own."))
	}
}

// mayBeInterleaved reports whether a call's sequence may have values on other shards than 0.
func mayBeInterleaved(a *finding.Findings, args []*pg.Node) bool {
	if a.Names.Interleaved == nil || len(args) == 0 {
		return false
	}
	a.Exact = true
	sequence := a.Names.SequenceOf(args[0])
	return sequence == nil || sequence.Stride != 0
}
