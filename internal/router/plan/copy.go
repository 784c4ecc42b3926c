package plan

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"zoneproof/internal/catalog"
	"zoneproof/internal/owners"
	"zoneproof/internal/pgsql"
	"zoneproof/internal/router/copyrows"
	"zoneproof/internal/router/plan/confine"
	"zoneproof/internal/router/plan/naming"
	"zoneproof/internal/sql/ast"
	"zoneproof/internal/sql/effect"
	"zoneproof/internal/sql/lexer"
	"zoneproof/internal/sql/sqlerr"
	"zoneproof/internal/terse"
)

// Copy describes a COPY, whose plan is a Query. One TO STDOUT is routed as its query is.
// One FROM STDIN always has AllShards and NoSnapshot, since only its rows can place it.
type Copy struct {
	From   bool
	Format copyrows.Format
	// Table is set for a COPY into a sharded table, and Columns if it lists them.
	Table   *catalog.Relation
	Columns []string
	// OneShard is set if it fires code that must run only once.
	OneShard bool
	// Times are the defaults that read the time and that it leaves out, and HiddenClock
	// stands for that of the plan.
	Times       []catalog.Default
	HiddenClock bool
	// KeyDefaults is set if it leaves out the key. It has one for each schema whose table the name may mean.
	KeyDefaults map[string]catalog.Default
	// Serials are the other columns that it leaves out and that draw from a sequence. MarkedSerials are those
	// that it lists, if it has a marker for DEFAULT. Recalls is set if its code may ask for a value that it has drawn.
	Serials, MarkedSerials []string
	Recalls                bool
	// SerialsInCode is set if it leaves out a column whose default draws inside a function. That counts only during an upgrade.
	SerialsInCode bool
	Computed      Computed
	// SkipsErrors is set for ON_ERROR ignore. That would also skip a row for a value that a router has added.
	SkipsErrors bool
	// RejectLimit is that option's value, or zero.
	RejectLimit uint64
	// Query is set if a route with several shards calls for it.
	Query *CopyQuery
	// Rows is set for a binary COPY TO.
	Rows *CopyRows
	// SkipsPolicies is set if its plan holds only while row_security is off.
	SkipsPolicies bool
	// shard is set if pinned says that the query asks for the rows of one.
	shard  int
	pinned bool
}

// Copy returns nil for any other statement.
func (p *Plan) Copy() *Copy { return p.placement.copy }

// ShardOf is for [copyrows.Key]. The hash is zero if the row may be stored under another key.
func (c *Copy) ShardOf(m *owners.Map, value []byte) (shard int, hash uint64, ok bool) {
	keys := keySet{owners: m}
	keys.addValue(value, encoding{key: c.Table.KeyType, binary: c.Format.Binary}, false)
	return keys.shard, terse.Choose(keys.padded, 0, keys.hash), keys.found
}

// loneTable gives all of a query's FROM if that is one table, unless it calls a user's function, which may turn row_security on.
func loneTable(n naming.Names, query *pg.Node) *pg.RangeVar {
	from := query.GetSelectStmt().GetFromClause()
	if len(from) != 1 || ast.Holds(query, func(node proto.Message) bool {
		call, is := node.(*pg.FuncCall)
		return is && len(n.Candidates(ast.NameOf(call.GetFuncname()))) > 0
	}) {
		return nil
	}
	return from[0].GetRangeVar()
}

func planCopy(n naming.Names, s *Statement, stmt *pg.CopyStmt) (*Plan, error) {
	if stmt.GetFilename() != "" || stmt.GetIsProgram() {
		return nil, sqlerr.Unsupported("COPY with a file or program on the server", `Use STDIN or STDOUT, as psql's \copy does.`)
	}
	c := &Copy{From: stmt.GetIsFrom()}
	refusal := c.readOptions(stmt.GetOptions())
	a := newAnalysis(new(reader), n, s, Plan{Kind: Query, Tag: "COPY"})
	a.Exact = true // the options may be lifted literals
	switch {
	case c.From:
		a.copyFrom(stmt, c, refusal)
		a.draws.noteCopiedDefaults(stmt, c)
		a.concludeZone()
		c.HiddenClock = a.HasAny(effect.HiddenClock, effect.WrappedClock)
		if a.Remove(effect.HiddenClock, effect.WrappedClock); c.HiddenClock { // which keeps it to one shard, and to that one's clock
			a.Remove(effect.ChecksClock)
		}
	case stmt.GetQuery() != nil:
		if table := loneTable(n, stmt.GetQuery()); n.RowSecurityOff && table != nil {
			a.Names, c.SkipsPolicies = n.WithoutPolicies(table)
		}
		rows := a.query(stmt.GetQuery(), nil)
		a.objects.noteQueriedNumbers(stmt.GetQuery().GetSelectStmt())
		a.place(rows.Drivers)
		c.shard, c.pinned = askedShard(stmt.GetQuery().GetSelectStmt())
		if !a.Has(effect.Writes) && !a.plan.Scatters() && refusal == nil && c.Format.Charset == nil {
			c.Query = newCopyQuery(s.SQL, stmt.GetOptions())
		}
	default:
		if n.RowSecurityOff {
			a.Names, c.SkipsPolicies = n.WithoutPolicies(stmt.GetRelation())
		}
		table := a.open(stmt.GetRelation(), catalog.Select)
		a.objects.noteCopiedNumbers(table.Columns, stmt.GetAttlist())
		a.place(table.Drivers)
	}
	if c.Format.Binary && !c.From {
		c.Rows = newCopyRows(s.SQL, stmt)
	}
	a.plan.placement.copy = c
	return a.finish()
}

// notOfDealtRows are the effects that a COPY into a sharded table doesn't keep. Its rows choose its shards, and its refusal covers the rest.
var notOfDealtRows = effect.Of(effect.NeedsHome, effect.PrefersHome, effect.CastsToTime)

// copyFrom is given why the data can't be split, if it can't.
func (a *analysis) copyFrom(stmt *pg.CopyStmt, c *Copy, unsplittable error) {
	target := a.open(stmt.GetRelation(), catalog.Insert)
	c.Table = target.relation
	a.draws.noteNumbered(stmt.GetRelation(), func(_ *catalog.Relation, name string) bool {
		return c.Format.Default != nil || stmt.Attlist != nil && !slices.ContainsFunc(stmt.GetAttlist(), func(n *pg.Node) bool { return n.GetString_().GetSval() == name })
	})
	a.walk(confine.NewLevel(nil).Seeing(target.RowSource), stmt.GetWhereClause())
	if len(a.Settings) > 0 {
		a.Refuse(sqlerr.Unsupported("a COPY whose triggers change a setting", "Use INSERT."))
	}
	a.Add(effect.Writes, effect.NoSnapshot)
	if c.Table == nil {
		a.Add(effect.NeedsHome)
		a.place(nil)
		return
	}
	c.OneShard = firesOnce(c.Table, catalog.Insert)
	for _, name := range stmt.GetAttlist() {
		c.Columns = append(c.Columns, name.GetString_().GetSval())
	}
	if c.Columns != nil && !slices.Contains(c.Columns, c.Table.Key) {
		a.findKeyDefaults(c, stmt.GetRelation())
	}
	if c.Recalls = a.Has(effect.Recalls); !c.OneShard && !a.Has(effect.SharesSnapshot) {
		listed := func(name string) bool { return c.Columns == nil || slices.Contains(c.Columns, name) }
		c.Serials = a.Names.SerialColumns(stmt.GetRelation(), func(_ *catalog.Relation, name string) bool { return name != c.Table.Key && !listed(name) })
		marked := func(_ *catalog.Relation, name string) bool {
			return name != c.Table.Key && listed(name) && c.Format.Default != nil
		}
		c.MarkedSerials = slices.Concat(a.Names.SerialColumns(stmt.GetRelation(), marked), a.draws.serialsInCode(stmt.GetRelation(), marked),
			a.draws.computedOf(stmt.GetRelation(), nil, marked).Columns)
		c.Computed = a.draws.computedOf(stmt.GetRelation(), nil, func(_ *catalog.Relation, name string) bool { return !listed(name) })
		c.SerialsInCode = a.draws.serialsInCode(stmt.GetRelation(), func(_ *catalog.Relation, name string) bool { return !listed(name) }) != nil
	}
	a.CheckShadows()
	a.plan.Sequences = a.Sequences
	a.plan.placement.refusal = cmp.Or(a.Refusal, unsplittable, a.strays(c.Table))
	a.plan.placement.tables = placer{a.Findings, a.plan}.knownTables()
	a.AddImplied()
	a.Set = a.Without(notOfDealtRows)
}

// findKeyDefaults accepts a default that may be computed ahead, and more often than it is used.
func (a *analysis) findKeyDefaults(c *Copy, name *pg.RangeVar) {
	c.KeyDefaults = map[string]catalog.Default{}
	for _, table := range a.Names.Meanings(name) {
		i := slices.IndexFunc(table.Defaults, func(d catalog.Default) bool { return d.Column == table.Key && !d.Clock })
		alone := newAnalysis(a.code.reader, a.Names, &Statement{}, Plan{})
		if i >= 0 {
			alone.query(a.code.parseCode("SELECT "+table.Defaults[i].SQL), nil)
		}
		if i < 0 || alone.HasAny(effect.Opaque, effect.TransactionLock) {
			a.RefuseIfSharded(sqlerr.Unsupported(fmt.Sprintf("a COPY into %q without its key", table.Name),
				fmt.Sprintf("Include the column %q, or give it a default that reads no clock and calls no user function.", table.Key)))
			c.KeyDefaults = nil
			return
		}
		c.KeyDefaults[table.Schema] = table.Defaults[i]
	}
}

// WithSerials returns the text of a COPY with some of its Serials first.
func (*Copy) WithSerials(sql string, names []string) string { return withColumns(sql, names...) }

// WithKey returns the text of a COPY with the key's column first, and a query for $1 of its values. It is given the table's schema.
func (c *Copy) WithKey(sql, schema string) (copySQL, valuesSQL string) {
	key := c.KeyDefaults[schema]
	return withColumns(sql, c.Table.Key), fmt.Sprintf("SELECT (%s)::%s FROM pg_catalog.generate_series(1, $1::pg_catalog.int4)", key.SQL, key.Type)
}

// withColumns adds to the start of a COPY's list of columns.
func withColumns(sql string, columns ...string) string {
	_, list := lexer.Tokenize(sql).Cut("(")
	var names strings.Builder
	for _, name := range columns {
		names.WriteString(pgsql.Identifier(name) + ", ")
	}
	return sql[:list.Tokens[0].Start] + names.String() + sql[list.Tokens[0].Start:]
}

// strays refuses to store rows on several shards if the statement uses any others.
func (a *analysis) strays(table *catalog.Relation) error {
	if len(a.Needs) == 1 && a.CopyScans == 0 && !a.HasAny(effect.NeedsHome, effect.Dynamic) && len(a.Settings) == 0 {
		return nil
	}
	return sqlerr.Unsupported(fmt.Sprintf("storing rows of %q on several shards in a statement that also uses other keys or unsharded data", table.Name),
		"Its triggers and functions may use only the key of the row at hand. Insert the rows of one key at a time.")
}

// readOptions leaves it to PostgreSQL to reject what is wrong with them.
func (c *Copy) readOptions(nodes []*pg.Node) error {
	options := map[string]string{}
	for _, node := range nodes {
		options[node.GetDefElem().GetDefname()] = optionText(node.GetDefElem().GetArg())
	}
	f, header := &c.Format, lexer.LowerASCII(options["header"])
	f.Binary, f.CSV = options["format"] == "binary", options["format"] == "csv"
	f.Header = !slices.Contains([]string{"", "0", "false", "off"}, header)
	f.Delimiter = cmp.Or(options["delimiter"], terse.Choose(f.CSV, ",", "\t"))[0]
	f.Null = terse.Choose(f.CSV, "", `\N`)
	if null, given := options["null"]; given {
		f.Null = null
	}
	if marker, given := options["default"]; given {
		f.Default = &marker
	}
	f.Quote = cmp.Or(options["quote"], `"`)[0]
	f.Escape = cmp.Or(options["escape"], options["quote"], `"`)[0]

	c.SkipsErrors = lexer.LowerASCII(options["on_error"]) == "ignore"
	c.RejectLimit, _ = strconv.ParseUint(options["reject_limit"], 10, 64)
	if c.RejectLimit > 0 && lexer.LowerASCII(options["log_verbosity"]) == "silent" {
		return sqlerr.Unsupported("REJECT_LIMIT with LOG_VERBOSITY silent on a sharded table", "Leave out LOG_VERBOSITY.")
	}
	var known bool
	if f.Charset, known = copyrows.Charset(cmp.Or(options["encoding"], "utf8")); !known {
		return sqlerr.Unsupported(fmt.Sprintf("a COPY into a sharded table in the encoding %q", options["encoding"]),
			"Convert the data to UTF8. The LATIN, ISO_8859, WIN and KOI8 encodings work too.")
	}
	return nil
}

func optionText(arg *pg.Node) string {
	switch value := ast.Unwrap(arg).(type) {
	case nil:
		return "true"
	case *pg.Boolean:
		return strconv.FormatBool(value.GetBoolval())
	case *pg.Integer:
		return strconv.Itoa(int(value.GetIval()))
	}
	return arg.GetString_().GetSval() + arg.GetFloat().GetFval()
}

func (p *Plan) routeCopyFrom(keys keySet) (Route, error) {
	refusal := p.placement.refusal
	if refusal == nil {
		refusal = p.collect(&keys)
	}
	return Route{Target: AllShards}, terse.Choose(keys.owners.Shards() > 1, refusal, nil)
}
