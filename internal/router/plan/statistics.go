package plan

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"zoneproof/internal/catalog"
	"zoneproof/internal/pgsql"
	"zoneproof/internal/router/pgdump"
	"zoneproof/internal/router/plan/finding"
	"zoneproof/internal/sql/ast"
	"zoneproof/internal/sql/effect"
	"zoneproof/internal/sql/lexer"
	"zoneproof/internal/sql/sqlerr"
	"zoneproof/internal/terse"
)

// PostgreSQL's statistics, sizes, sessions and locks are those of one server. So a router
// gathers the cluster's, and writes them into the text of the statement that asks for them.

// Source names what a router must gather for a view or a function. Those that are not
// listed here are named after the view whose counters the shards add up.
type Source string

// The sources that a router must treat specially.
const (
	OwnPID          Source = "own pid"
	OwnAddress      Source = "own address"
	Sequences       Source = "sequences"
	Increments      Source = "pg_sequence"
	Sessions        Source = "sessions"
	Signals         Source = "signals"
	Blockers        Source = "blockers"
	Locks           Source = "pg_locks"
	Statements      Source = "pg_stat_statements"
	ResetStatements Source = "reset statements"
	Sizes           Source = "sizes"
	estimates       Source = "pg_class"
	// nothing is for the relations of withoutOwn and standIns.
	nothing Source = "nothing"
)

const sequencesView, pidFunction, columnStatistics = "pg_sequences", "pg_backend_pid", "pg_stats"

// firstWithColumnStatistics is the first revision of the shards' SQL that has a stand-in for pg_stats.
const firstWithColumnStatistics = 6

var gatheredFunctions = map[string]Source{
	pidFunction: OwnPID, "pg_cancel_backend": Signals, "pg_terminate_backend": Signals, "pg_blocking_pids": Blockers,
	"pg_relation_size": Sizes, "pg_table_size": Sizes, "pg_indexes_size": Sizes, "pg_total_relation_size": Sizes, "pg_database_size": Sizes,
	"pg_stat_statements_reset": ResetStatements,
}

// gatheredView has a query of the same columns, in which %s stands for what was gathered.
type gatheredView struct {
	source Source
	query  string
}

var gatheredViews = func() map[string]gatheredView {
	views := map[string]gatheredView{
		"pg_stat_activity":   {Sessions, "SELECT * FROM zoneproof.activity_rows(%s)"},
		"pg_locks":           {Locks, "SELECT * FROM zoneproof.lock_rows(%s)"},
		"pg_stat_statements": {Statements, "SELECT * FROM zoneproof.statement_rows(%s)"},
	}
	// The shard's own rows, with the cluster's counters in the place of theirs.
	overlay := func(name string, source Source, key string) {
		views[name] = gatheredView{source, "SELECT r.* FROM pg_catalog." + name + " v, " +
			"pg_catalog.jsonb_populate_record(v, COALESCE(%s OPERATOR(pg_catalog.->) " + key + ", '{}')) r"}
	}
	views[sequencesView] = gatheredView{Sequences, "SELECT * FROM zoneproof.sequence_rows(%s)"}
	views[string(Increments)] = gatheredView{Increments, `SELECT seqrelid, seqtypid, seqstart, zoneproof.declared_increment(seqrelid, seqincrement) AS seqincrement,
		seqmax, seqmin, seqcache, seqcycle FROM pg_catalog.pg_sequence WHERE %s IS NOT NULL`}
	overlay("pg_class", estimates, "zoneproof.relation_key(v.oid)")
	overlay("pg_stat_database", "pg_stat_database", "v.datname::pg_catalog.text")
	for _, family := range []string{"pg_stat_", "pg_statio_"} {
		for _, scope := range []string{"user", "all"} {
			overlay(family+scope+"_tables", Source(family+"user_tables"), "zoneproof.relation_key(v.relid)")
			overlay(family+scope+"_indexes", Source(family+"user_indexes"), "zoneproof.relation_key(v.indexrelid)")
		}
	}
	return views
}()

// OfSessions reports whether a source differs from a shard's own even if there is one shard.
func (s Source) OfSessions() bool {
	return slices.Contains([]Source{OwnPID, OwnAddress, Sessions, Signals, Blockers, Locks, Statements, ResetStatements}, s)
}

// gatheredUse is a place in a statement's text that names such a view or function.
type gatheredUse struct {
	at            int
	name          string
	source        Source
	call, aliased bool
}

func readsSequence(function string) bool {
	return function == "pg_get_sequence_data" || function == "pg_sequence_last_value"
}

func describesOneShard(name string) bool {
	return strings.HasPrefix(name, "pg_stat_") || strings.HasPrefix(name, "pg_statio_") || strings.HasPrefix(name+"_", "pg_stats_") ||
		name == "pg_replication_slots"
}

// statisticsUses is what a statement reads that would describe one shard.
type statisticsUses struct {
	*finding.Findings
	plan *Plan
	// shardsColumns are those of its system relations that would describe one shard.
	shardsColumns []shardsColumn
	// groupedByOID has the qualifier of each oid that a query may group by. An empty one may mean any table.
	groupedByOID []string
	// serverFact names a function that tells of one server. A statement gets shard 0's answer.
	serverFact string
}

// noteStatisticsView takes a relation that is not a user's, and reports whether it has statistics.
func (u *statisticsUses) noteStatisticsView(v *pg.RangeVar) bool {
	name := v.GetRelname()
	switch view, gathered := gatheredViews[name]; {
	case !ast.IsSystemRelation(v) && (name != string(Statements) || v.GetSchemaname() != "public"):
		return false
	case view.source == Sequences, view.source == Increments, view.source == estimates && (!u.InStatement() || !u.wantsEstimates(v)):
		return false
	case gathered:
		u.noteGathered(gatheredUse{at: int(v.GetLocation()), name: name, source: view.source, aliased: v.GetAlias() != nil})
	case name == columnStatistics && u.InStatement() && !u.PerShard && u.Names.Revision >= firstWithColumnStatistics:
		u.noteStandIn(v)
		u.Add(effect.NeedsHome)
	case describesOneShard(name):
		u.Ungathered = name
	default:
		return false
	}
	u.Add(effect.PrefersHome, effect.ReadsStatistics)
	u.AddIf(!u.InStatement(), effect.OneShard)
	u.Add(effect.Unsharded)
	return true
}

// wantsEstimates leaves pg_class alone in a statement that needs it to be a real table, such as pg_dump's.
func (u *statisticsUses) wantsEstimates(v *pg.RangeVar) bool {
	mentions := func(name string) bool { return lexer.Mentions(u.Text.SQL, name) }
	return slices.ContainsFunc([]string{"reltuples", "relpages"}, mentions) && !u.needsRealTable(v)
}

func (u *statisticsUses) noteStatisticsCall(name string, call *pg.FuncCall) {
	switch source := gatheredFunctions[name]; {
	case call == nil:
	case source != "":
		u.noteGathered(gatheredUse{at: int(call.GetLocation()), name: name, source: source, call: true})
	case name == "pg_sequence_parameters" && mayBeInterleaved(u.Findings, call.GetArgs()):
		u.Ungathered = name
	case readsSequence(name):
		if mayBeInterleaved(u.Findings, call.GetArgs()) {
			u.noteGathered(gatheredUse{at: int(call.GetLocation()), name: name, source: Sequences, call: true})
		}
	case (name == "inet_client_addr" || name == "inet_client_port") && u.InStatement(): // a node of release 0.2.0 gives no context
		u.noteGathered(gatheredUse{at: int(call.GetLocation()), name: name, source: OwnAddress, call: true})
	default:
		u.noteClass(name)
	}
}

// noteGathered can't help users' code, whose text no router can rewrite.
func (u *statisticsUses) noteGathered(use gatheredUse) {
	switch {
	case u.InStatement() && !slices.Contains(u.plan.gathered, use):
		u.plan.gathered, u.Exact = append(u.plan.gathered, use), true
	case u.InStatement():
	case use.source == OwnPID:
		u.Add(effect.AsksPID)
	case use.source.OfSessions():
		u.Refuse(errSessionsInCode(use.name))
	default:
		u.Ungathered = use.name
	}
}

func errSessionsInCode(name string) error {
	return sqlerr.Unsupported(name+" in a function, a view or a default", "It would not see the cluster's sessions. Use it in the statement itself, and pass its value on.")
}

func errUngathered(name string) error {
	return sqlerr.Unsupported(name+", which would describe one shard alone here,",
		"Ask each shard, by adding zoneproof.shards() to FROM. Sizes and the counters of tables and indexes "+
			"are the cluster's in a statement's own text.")
}

// shardsColumn is a column of a system relation that would describe one shard. It has a use if
// the cluster's can be gathered. Its name is empty for a star, or the relation's for a whole row.
type shardsColumn struct {
	name, label string
	use         *gatheredUse
}

// noteShardsColumns follows a system relation for which nothing is gathered yet. Most of its columns are
// the same on every shard, so only a query that reads one of the others needs more. pg_dump may name reltuples.
func (u *statisticsUses) noteShardsColumns(v *pg.RangeVar) {
	switch relation := v.GetRelname(); {
	case relation == string(estimates) && !pgdump.NamesEstimates(u.Text.SQL):
		u.shardsColumns = append(u.shardsColumns, shardsColumn{name: "reltuples", label: "reltuples"}, shardsColumn{name: "relpages", label: "relpages"})
		if u.InStatement() && !u.needsRealTable(v) {
			u.noteWholeRows(v, estimates, "reltuples")
		}
	case relation == sequencesView && u.Names.Interleaved != nil:
		u.noteWholeRows(v, Sequences, "last_value")
	case relation == string(Increments) && u.Names.Interleaved != nil:
		u.noteWholeRows(v, Increments, "seqincrement")
	}
	u.AddIf(v.GetRelname() == sequencesView, effect.ListsSequences)
}

// noteWholeRows makes a column need a source, and likewise a star or a whole row, which have it too.
func (u *statisticsUses) noteWholeRows(v *pg.RangeVar, source Source, column string) {
	use := terse.Choose(u.InStatement(), &gatheredUse{at: int(v.GetLocation()), name: v.GetRelname(), source: source, aliased: v.GetAlias() != nil}, nil)
	for _, name := range []string{column, "", cmp.Or(v.GetAlias().GetAliasname(), v.GetRelname())} {
		u.shardsColumns = append(u.shardsColumns, shardsColumn{name, column, use})
	}
}

// readShardsColumn takes the name of any column that a query reads.
func (u *statisticsUses) readShardsColumn(name string) {
	for _, c := range u.shardsColumns {
		switch {
		case c.name != name:
		case c.use != nil:
			u.noteGathered(*c.use)
		default:
			u.Ungathered = c.label
		}
	}
}

// isOfSessions is true of what only a statement's own text can ask about sessions.
func isOfSessions(name string) bool {
	return name != pidFunction && gatheredFunctions[name].OfSessions() || gatheredViews[name].source.OfSessions()
}

// NeedsPID reports whether a statement may ask for the session's pid where no router can write it in.
func (p *Plan) NeedsPID(sql string, under *catalog.Catalog) bool {
	if p.Kind == DDL {
		names := func(text string) bool {
			text = lexer.LowerASCII(text)
			return strings.Contains(text, pidFunction) || strings.Contains(text, "pg_notify")
		}
		return p.Concurrent() == nil && p.StartIndex == "" &&
			(under.StoresPID || names(sql) || slices.ContainsFunc(under.Functions, func(f catalog.Function) bool { return names(f.Body) }))
	}
	return p.Has(effect.AsksPID) || under.StoresPID && (p.Kind == Query || p.Kind == Call || p.Kind == Declare)
}

// checkStatistics comes once a statement has been walked.
func (u *statisticsUses) checkStatistics() {
	p := u.plan
	if u.PerShard { // each shard is asked about itself
		p.gathered = slices.DeleteFunc(p.gathered, func(use gatheredUse) bool { return !use.call || !use.source.OfSessions() })
		u.AddIf(p.Gathers(), effect.OneShard)
		u.Add(effect.AsksEachShard)
		return
	}
	if u.serverFact != "" && len(u.Needs) > 0 {
		u.Ungathered = u.serverFact
	}
	if u.AddIf(u.serverFact != "", effect.NeedsHome); u.Ungathered != "" {
		u.Add(effect.ReadsStatistics)
		u.RefuseIfSharded(errUngathered(u.Ungathered))
	}
	u.AddIf(u.Has(effect.ListsSequences), effect.NeedsHome) // other shards keep theirs exhausted
	if u.Has(effect.SessionLock) && slices.ContainsFunc(p.gathered, func(use gatheredUse) bool { return use.source != Locks }) {
		u.Refuse(errLockApart)
	}
	u.AddIf(u.Has(effect.ReadsStatistics) || p.Gathers(), effect.OneShard)
}

// Gathers reports whether the statement's text must pass through [Plan.WithGathered].
func (p *Plan) Gathers() bool { return len(p.gathered) > 0 }

// WithGathered rewrites the statement. Gather gives a source as JSON, or nil if the shard's own will do.
// Grow is told the size that the text is about to reach, and may refuse it.
func (p *Plan) WithGathered(sql string, grow func(bytes int) error, gather func(Source) ([]byte, error)) (string, error) {
	var text strings.Builder
	words, literals, copied := lexer.Tokenize(sql), map[Source]string{}, 0
	for i, t := range words.Tokens {
		found := slices.IndexFunc(p.gathered, func(use gatheredUse) bool { return use.at == t.Start })
		if found < 0 {
			if p.qualifiesGathered(words, i) { // a subquery has no schema
				text.WriteString(sql[copied:t.Start])
				copied = words.Tokens[i+2].Start
			}
			continue
		}
		use := p.gathered[found]
		if _, asked := literals[use.source]; !asked && use.source != nothing {
			data, err := gather(use.source)
			if err != nil {
				return "", err
			}
			literals[use.source] = terse.Choose(data == nil, "", pgsql.Literal(string(data))+"::pg_catalog.jsonb")
		}
		if literal := literals[use.source]; literal != "" || use.source == nothing {
			replaced, replacement := use.rewrite(words, i, literal)
			if err := grow(text.Len() + len(replacement)); err != nil {
				return "", err
			}
			text.WriteString(sql[copied:replaced.Start] + replacement)
			copied = replaced.End
		}
	}
	return text.String() + sql[copied:], nil
}

// qualifiesGathered reports whether a token is the schema in a column's name such as pg_catalog.pg_class.reltuples.
func (p *Plan) qualifiesGathered(words lexer.Phrase, i int) bool {
	schema := words.Name(i)
	return schema == ast.SystemSchema && words.Word(i-1) != "." && words.Word(i+1) == "." && words.Word(i+3) == "." &&
		slices.ContainsFunc(p.gathered, func(use gatheredUse) bool { return !use.call && !use.aliased && use.name == words.Name(i+2) })
}

// rewrite takes the index of the use's first token.
func (use gatheredUse) rewrite(words lexer.Phrase, first int, literal string) (lexer.Span, string) {
	last := first
	for words.Word(last+1) == "." {
		last += 2
	}
	if use.call {
		return lexer.Span{Start: words.Tokens[first].Start, End: words.Tokens[last+1].End},
			ast.OwnSchema + "." + use.name + "(" + literal + terse.Choose(words.Word(last+2) == ")", "", ", ")
	}
	query := withoutOwn[use.name] + standIns[use.name]
	if use.source != nothing {
		query = fmt.Sprintf(gatheredViews[use.name].query, literal)
	}
	query = "(" + query + ")" + terse.Choose(use.aliased, "", " "+use.name)
	if words.Word(first-1) == "only" {
		first--
	}
	if words.Word(first-1) == "table" {
		first, query = first-1, "SELECT * FROM "+query
	}
	return lexer.Span{Start: words.Tokens[first].Start, End: words.Tokens[last].End}, " " + query
}
