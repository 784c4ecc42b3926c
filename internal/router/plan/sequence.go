package plan

import (
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// checkSetval refuses one that would move only one shard's part of an interleaved sequence.
func (a *analysis) checkSetval(args []*pg.Node) {
	if !a.names.interleaves || len(args) == 0 {
		return
	}
	a.exact = true
	arg := args[0]
	if cast := arg.GetTypeCast(); cast != nil {
		arg = cast.GetArg()
	}
	parts, _ := tokenize(strings.TrimSpace(arg.GetAConst().GetSval().GetSval())).dotted()
	if sequence := a.names.dottedRelation(parts); sequence == nil || sequence.Stride != 0 {
		a.refuseIfSharded(unsupported("this use of setval on a sequence that may feed a sharded table",
			"Send SELECT setval(...) as a statement of its own."))
	}
}
