package dynamic

import (
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/owners"
)

const executed = "SQL statement \"...\"\nPL/pgSQL function f() line 1 at EXECUTE"

func show(w *Watch, kind, context, tree string) bool {
	return w.Take(&pgproto3.ErrorResponse{SeverityUnlocalized: "LOG", Routine: "elog_node_display", Message: kind, Where: context, Detail: tree})
}

func TestOnlyTheStartOfAContextMakesATreeStatic(t *testing.T) {
	for context, dynamic := range map[string]bool{
		executed: true,
		"PL/pgSQL function f() line 1 at FOR over EXECUTE statement":                                        true,
		"SQL statement \"SELECT /* \"\nPL/pgSQL function g() line 1 at RETURN\n*/\"\n" + executed:           true,
		"SQL statement \"DELETE FROM \"t\" /* OPERATOR( \"\nSQL statement \" */\"\n" + executed:             true,
		"SQL statement \"DELETE FROM ONLY \"s\".\"t\" WHERE $1 OPERATOR(pg_catalog.=) \"k\"\"\n" + executed: false,
		"PL/pgSQL expression \"g()\"\nPL/pgSQL function f() line 1 at EXECUTE":                              false,
		"SQL statement \"...\"\nPL/pgSQL function f() line 1 at SQL statement":                              false,
		"": false,
	} {
		w := NewWatch(owners.Range{}.Has, true, false)
		require.True(t, show(w, "rewritten parse tree:", context, "({QUERY})"))
		require.Equal(t, dynamic, w.Findings() != nil, context)
	}
}

func TestANameHidesNoFinding(t *testing.T) {
	const use = `{RTEPERMISSIONINFO :relid 20000 :inh true :requiredPerms 2}`
	for _, name := range []string{`:relid`, `\}\ \{x`, `\\`, "a\\\nb"} {
		w := NewWatch(owners.Range{}.Has, true, false)
		show(w, "rewritten parse tree:", executed, `({QUERY :rtable ({ALIAS :aliasname `+name+` :colnames <>}) :rteperminfos (`+use+`)})`)
		require.Equal(t, []Use{{20000, 2}}, w.findings.Uses.items, name)
	}
	w := NewWatch(owners.Range{}.Has, true, false)
	show(w, "plan:", executed, strings.TrimSuffix(use, "}"))
	require.True(t, w.findings.Garbled)
}

func FuzzTake(f *testing.F) {
	f.Add(`{PLANNEDSTMT :planTree {SEQSCAN :scan.plan.qual ({OPEXPR :opfuncid 65 :args ({VAR :varattno 1} {CONST :consttype 23 :constvalue 4 [ 1 ]})})
		:scan.scanrelid 1} :rtable ({RANGETBLENTRY :rtekind 0 :relid 20000})}`)
	f.Add(`({QUERY :utilityStmt <> :x {FUNCEXPR :funcid 2078 :args ({CONST :consttype 2205 :constvalue 1 [ 1 ]})}})} \`)
	f.Fuzz(func(t *testing.T, tree string) {
		w := NewWatch(owners.Range{}.Has, true, false)
		require.True(t, show(w, "plan:", executed, tree) && show(w, "rewritten parse tree:", executed, tree))
		require.NotEmpty(t, w.Findings())
	})
}
