package naming

import (
	"maps"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"zoneproof/internal/catalog"
	"zoneproof/internal/pgsql"
	"zoneproof/internal/sql/ast"
	"zoneproof/internal/sql/lexer"
	"zoneproof/internal/sql/sqlerr"
	"zoneproof/internal/terse"
)

// Index is a catalog arranged for look-up.
type Index struct {
	ID        uint64
	Version   uint64
	Relations map[ast.Name]*catalog.Relation
	Functions map[string][]*catalog.Function
	schemas   []string
	shadows   []catalog.Name
	TimeTypes TimeTypes
	// WrapsClock is the catalog's.
	WrapsClock bool
	// StoresSettings says that the catalog has Settings.
	StoresSettings bool
	// Revision is the catalog's.
	Revision int
	// NamesStart says that stored code may call statement_timestamp.
	NamesStart bool
	// NumbersSharded is set if some sequence feeds a sharded table, and NumbersKeys if one feeds its key.
	NumbersSharded, NumbersKeys bool
	// Interleaved names the sequences that are dealt out among the shards.
	Interleaved []string
}

// NewIndex takes a number that no other index has.
func NewIndex(id uint64, source *catalog.Catalog) *Index {
	x := &Index{ID: id, Relations: map[ast.Name]*catalog.Relation{}, Functions: map[string][]*catalog.Function{}}
	if source == nil {
		return x
	}
	x.Version, x.NamesStart = source.Version, storesStart(source)
	x.StoresSettings, x.Revision = len(source.Settings) > 0, source.Revision
	for i := range source.Relations {
		r := &source.Relations[i]
		x.Relations[ast.Name{Schema: r.Schema, Name: r.Name}] = r
		if r.Stride != 0 {
			x.Interleaved = append(x.Interleaved, SequenceName(r.Schema, r.Name))
		}
		x.NumbersKeys = x.NumbersKeys || slices.Contains(r.Numbered, r.Key)
		x.NumbersSharded = x.NumbersSharded || r.Stride != 0 || (r.Key != "" && len(r.Numbered) > 0)
	}
	for i := range source.Functions {
		if f := &source.Functions[i]; f.Schema != ast.OwnSchema {
			x.Functions[f.Name] = append(x.Functions[f.Name], f)
		}
	}
	x.schemas, x.shadows, x.TimeTypes, x.WrapsClock = source.Schemas, source.Shadows, source.TimeTypes, source.WrapsClock
	return x
}

// Names resolves names as one session would.
type Names struct {
	*Index
	SearchPath, Role string
	Path             []string
	RowSecurityOff   bool
	MadeUpZone       bool
}

// New returns those of a scope, given the index of its catalog.
func New(x *Index, scope Scope) Names {
	path := lexer.SplitNames(scope.SearchPath)
	for i, schema := range path {
		if schema == "$user" {
			path[i] = scope.Role
		}
	}
	return Names{x, scope.SearchPath, scope.Role, path, scope.RowSecurityOff, scope.MadeUpZone}
}

// AgreesWith reports whether each name that its path finds means the same to another.
func (n Names) AgreesWith(other Names) bool {
	existing := func(path []string) []string {
		return slices.DeleteFunc(slices.Clone(path), func(schema string) bool { return !slices.Contains(n.schemas, schema) })
	}
	if slices.Equal(n.Path, other.Path) {
		return true
	}
	own, others := existing(n.Path), existing(other.Path)
	return len(own) <= len(others) && slices.Equal(own, others[:len(own)])
}

// Shadow returns an operator or type on the path that could hide a built-in one, or nil.
func (n Names) Shadow() *catalog.Name {
	for i, shadow := range n.shadows {
		position := slices.Index(n.Path, shadow.Schema)
		if position >= 0 && (lexer.IsOperator(shadow.Name[0]) || position < slices.Index(n.Path, ast.SystemSchema)) {
			return &n.shadows[i]
		}
	}
	return nil
}

// Relation returns nil for one that the catalog doesn't list, and with an error.
//
// PostgreSQL skips the schemas that the role may not use, and the catalog
// doesn't say which those are. So a name with several meanings is resolved only
// if they are all routed alike, and then to what is safe to assume of any of them.
func (n Names) Relation(v *pg.RangeVar) (*catalog.Relation, error) {
	if v.GetSchemaname() != "" {
		return n.Relations[ast.Name{Schema: v.GetSchemaname(), Name: v.GetRelname()}], nil
	}
	var found *catalog.Relation
	for _, schema := range n.Path {
		switch r := n.Relations[ast.Name{Schema: schema, Name: v.GetRelname()}]; {
		case r == nil:
		case (r.Key != "" || r.Reference) && ast.IsSystemRelation(v),
			found != nil && (r.Key != found.Key || r.KeyType != found.KeyType || r.Reference != found.Reference ||
				r.ReadsSharded != found.ReadsSharded || r.Definition != found.Definition || r.Stride != found.Stride):
			return nil, sqlerr.Unsupported("a table name that is sharded differently in two schemas of search_path",
				"Write "+r.Name+" with its schema.")
		case found == nil:
			found = r
		default:
			found = blur(*found, r)
		}
	}
	return found, nil
}

// blur keeps only what tells nothing false of either of two relations.
func blur(r catalog.Relation, other *catalog.Relation) *catalog.Relation {
	r.Columns = terse.Choose(slices.Equal(r.Columns, other.Columns), r.Columns, nil)
	r.Defaults = terse.Choose(slices.Equal(r.Defaults, other.Defaults), r.Defaults, nil)
	r.Owner, r.Indexes = terse.Choose(r.Owner == other.Owner, r.Owner, ""), nil
	r.Hooks, r.Numbered = slices.Concat(r.Hooks, other.Hooks), slices.Concat(r.Numbered, other.Numbered)
	r.UserTypes, r.KeyCuts = r.UserTypes || other.UserTypes, r.KeyCuts || other.KeyCuts
	return &r
}

// Meanings returns all the relations that a name may mean.
func (n Names) Meanings(v *pg.RangeVar) (all []*catalog.Relation) {
	for _, schema := range terse.Choose(v.GetSchemaname() == "", n.Path, []string{v.GetSchemaname()}) {
		if r := n.Relations[ast.Name{Schema: schema, Name: v.GetRelname()}]; r != nil {
			all = append(all, r)
		}
	}
	return all
}

// DottedRelation returns nil unless the name has one meaning.
func (n Names) DottedRelation(parts []string) *catalog.Relation {
	parts = append([]string{""}, parts...)
	if all := n.Meanings(&pg.RangeVar{Schemaname: parts[len(parts)-2], Relname: parts[len(parts)-1]}); len(all) == 1 {
		return all[0]
	}
	return nil
}

// Candidates returns the users' functions that a name may mean.
func (n Names) Candidates(q ast.Name) (all []*catalog.Function) {
	for _, f := range n.Functions[q.Name] {
		if f.Schema == q.Schema || (q.Schema == "" && slices.Contains(n.Path, f.Schema)) {
			all = append(all, f)
		}
	}
	return all
}

// Own returns the name if it can mean a function of zoneproof's, else "".
func (n Names) Own(q ast.Name) string {
	if q.Schema == ast.OwnSchema || (q.Schema == "" && slices.Contains(n.Path, ast.OwnSchema)) {
		return q.Name
	}
	return ""
}

// Scope is what gives names their meaning. It is comparable.
type Scope struct {
	Catalog *catalog.Catalog
	// SearchPath is the setting's text, such as `"$user", public`.
	SearchPath string
	Role       string
	// RowSecurityOff is that setting, under which a statement fails rather than run a policy.
	RowSecurityOff bool
	// MadeUpZone says that TimeZone has an abbreviation of the session's own.
	MadeUpZone bool
}

// IsVolatile reports whether a call is declared to give another value each time.
func (n Names) IsVolatile(name ast.Name) bool {
	return VolatileFunctions[name.Builtin()] || slices.ContainsFunc(n.Candidates(name), func(f *catalog.Function) bool { return f.Volatile })
}

// ReturnsSet reports whether an output may give several rows for one.
func (x *Index) ReturnsSet(node proto.Message) (found bool) {
	switch node := node.(type) {
	case *pg.SelectStmt:
		return false
	case *pg.FuncCall:
		name := ast.NameOf(node.GetFuncname()).Name
		found = setFunctions[name] || slices.ContainsFunc(x.Functions[name], func(f *catalog.Function) bool { return f.ReturnsSet })
	}
	ast.EachChild(node, func(child proto.Message) { found = found || x.ReturnsSet(child) })
	return found
}

// SequenceName spells one as [wire.Level] does.
func SequenceName(schema, name string) string { return pgsql.Qualified(schema, name) }

// SequenceOf returns the sequence that a literal names, or nil.
func (n Names) SequenceOf(arg *pg.Node) *catalog.Relation {
	if cast := arg.GetTypeCast(); cast != nil {
		arg = cast.GetArg()
	}
	parts, _ := lexer.Tokenize(strings.TrimSpace(arg.GetAConst().GetSval().GetSval())).Dotted()
	return n.DottedRelation(parts)
}

// IsInterleaved reports whether a call's sequence surely has values on every shard.
func (n Names) IsInterleaved(args []*pg.Node) bool {
	if len(args) == 0 {
		return false
	}
	sequence := n.SequenceOf(args[0])
	return sequence != nil && sequence.Stride != 0
}

// IsTimeType reports whether a type is a time, or is made of times.
func (n Names) IsTimeType(name *pg.TypeName) bool {
	return n.TimeTypes.Has(ast.NameOf(name.GetNames()).Name)
}

// IsSeries recognizes generate_series, whose one column takes the name of its alias.
func (n Names) IsSeries(item *pg.RangeFunction) bool {
	if len(item.GetFunctions()) != 1 || item.GetOrdinality() {
		return false
	}
	name := ast.NameOf(item.GetFunctions()[0].GetList().GetItems()[0].GetFuncCall().GetFuncname())
	return name.Builtin() == "generate_series" && n.Candidates(name) == nil
}

// NamesSharded reports whether a name in a FROM clause is that of a sharded table.
func (n Names) NamesSharded(from []*pg.Node, name string) bool {
	return slices.ContainsFunc(from, func(item *pg.Node) bool {
		if join := item.GetJoinExpr(); join != nil {
			return n.NamesSharded([]*pg.Node{join.GetLarg(), join.GetRarg()}, name)
		}
		v := item.GetRangeVar()
		table, err := n.Relation(v)
		return err == nil && table != nil && table.Key != "" && name == terse.Choose(v.GetAlias() != nil, v.GetAlias().GetAliasname(), v.GetRelname())
	})
}

// TimedDefaults lists the used defaults that read the time, in any table that a name may mean.
func (n Names) TimedDefaults(name *pg.RangeVar, used func(table *catalog.Relation, column string) bool) (timed []catalog.Default) {
	for _, table := range n.Meanings(name) {
		for _, d := range table.Defaults {
			if d.Clock && used(table, d.Column) {
				timed = append(timed, d)
			}
		}
	}
	return timed
}

// SerialColumns lists some of the columns that draw from a sequence, in any table that a name may mean.
func (n Names) SerialColumns(name *pg.RangeVar, wanted func(table *catalog.Relation, column string) bool) (columns []string) {
	for _, meaning := range n.Meanings(name) {
		for _, numbered := range meaning.Numbered {
			if !slices.Contains(columns, numbered) && wanted(meaning, numbered) {
				columns = append(columns, numbered)
			}
		}
	}
	return columns
}

// SpansRows is true of a call that one evaluation of its arguments ties to rows of several keys.
func (n Names) SpansRows(node proto.Message, keyIsSet bool) bool {
	switch call := node.(type) {
	case *pg.JsonArrayAgg, *pg.JsonObjectAgg:
		return true
	case *pg.FuncCall:
		name := ast.NameOf(call.GetFuncname())
		return call.GetOver() != nil || AggregateFunctions[name.Builtin()] || keyIsSet && setFunctions[name.Builtin()] ||
			slices.ContainsFunc(n.Candidates(name), func(f *catalog.Function) bool { return f.Aggregate || keyIsSet && f.ReturnsSet })
	}
	return false
}

// Unnested returns the arguments of a call of PostgreSQL's unnest.
func (n Names) Unnested(node *pg.Node) []*pg.Node {
	name := ast.NameOf(node.GetFuncCall().GetFuncname())
	return terse.Choose(name.Builtin() == "unnest" && n.Candidates(name) == nil, node.GetFuncCall().GetArgs(), nil)
}

// WithoutPolicies leaves out those of the tables that a name may mean, and reports whether there were any.
func (n Names) WithoutPolicies(v *pg.RangeVar) (_ Names, found bool) {
	policy := func(hook catalog.Hook) bool { return IsPolicy(&hook) }
	for _, r := range n.Meanings(v) {
		if !slices.ContainsFunc(r.Hooks, policy) {
			continue
		}
		x, bare := *n.Index, *r // other plans share both
		x.Relations, bare.Hooks = maps.Clone(x.Relations), slices.DeleteFunc(slices.Clone(r.Hooks), policy)
		x.Relations[ast.Name{Schema: r.Schema, Name: r.Name}] = &bare
		n.Index, found = &x, true
	}
	return n, found
}

// IsPolicy tells one from a trigger's WHEN, which sees no rows, and from a default or a check, which is for inserts and updates.
func IsPolicy(hook *catalog.Hook) bool {
	return hook.SQL != "" && len(hook.Rows) > 0 && hook.On != catalog.Insert+catalog.Update
}
