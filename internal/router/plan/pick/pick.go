package pick

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"zoneproof/internal/catalog"
	"zoneproof/internal/pgsql"
	"zoneproof/internal/router/plan/naming"
	"zoneproof/internal/sql/ast"
	"zoneproof/internal/sql/deparser"
	"zoneproof/internal/sql/parser"
	"zoneproof/internal/sql/sqlerr"
	"zoneproof/internal/terse"
)

// Table is what a shard says of a pick's table, for the session's role.
type Table struct {
	// Identity lists columns that tell its rows apart through their updates, if any do. No result depends on it.
	Identity []string `json:"identity"`
	// Lockable says that a lock needs no privilege that the role lacks, and brings in no policy.
	Lockable bool `json:"lockable"`
	// Searchable says that the role may read and lock the very rows that it may change.
	Searchable bool `json:"searchable"`
	// Partial says that the role may read only some columns, and so no address.
	Partial bool `json:"partial"`
}

// Source is a statement, with what is needed to rewrite it.
type Source struct {
	Tree *pg.Node
	// Params counts its parameters.
	Params int
	Names  naming.Names
	// Ask is given a table's name as the statement has it.
	Ask func(name string) (Table, error)
	// Combines reports whether a query's outputs or its order have an aggregate or a window function.
	Combines func(query *pg.SelectStmt) bool
}

// Rewrite returns the queries of a limited write. Both results are nil if the statement is none.
func (s Source) Rewrite() (*Claim, *Change, error) {
	b, node, params := s.picker(), s.Tree, s.Params
	if stmt := node.GetSelectStmt(); stmt != nil {
		claim := b.claim(stmt, params)
		return claim, nil, b.err
	}
	change := b.change(node, params)
	return nil, change, b.err
}

// Target is the name of the table that a limited write locks or changes.
func (s Source) Target() string {
	if change, ok := ast.Unwrap(s.Tree).(ast.ChangeStmt); ok {
		return ast.Spelled(change.GetRelation())
	}
	return ast.Spelled(s.Tree.GetSelectStmt().GetFromClause()[0].GetRangeVar())
}

var (
	errPickBeside = sqlerr.Unsupported("reading another table beside the rows that a LIMIT picks from several shards",
		"In this form that could see part of a commit. Return only the table's own columns, pick the rows with FOR UPDATE SKIP LOCKED, or select their keys first.")
	errPickColumns = sqlerr.Unsupported("picking rows of several shards under a LIMIT, with the SELECT privilege on only some columns,",
		"Grant SELECT on the whole table, or select the rows' keys first.")
)

type picker struct {
	combines func(query *pg.SelectStmt) bool
	names    naming.Names
	ask      func(name string) (Table, error)
	table    Table
	err      error
}

func (s Source) picker() *picker {
	return &picker{names: s.Names, ask: s.Ask, combines: s.Combines}
}

func (b *picker) learn(table *pg.RangeVar) {
	facts, err := b.ask(ast.Spelled(table))
	b.table, b.err = facts, cmp.Or(b.err, err, terse.Choose(facts.Partial, errPickColumns, nil))
}

func (b *picker) deparse(stmt *pg.SelectStmt) string {
	sql, err := deparser.Deparse(&pg.Node{Node: &pg.Node_SelectStmt{SelectStmt: stmt}})
	b.err = cmp.Or(b.err, err)
	return sql
}

// fragment parses a query of the router's own.
func (b *picker) fragment(format string, args ...any) *pg.SelectStmt {
	tree, err := parser.Statements(fmt.Sprintf(format, args...))
	if b.err = cmp.Or(b.err, err); err != nil {
		return new(pg.SelectStmt)
	}
	return tree[0].GetStmt().GetSelectStmt()
}

// pickedTable returns the sharded table of a query that gives some of its rows, or nil.
func (b *picker) pickedTable(stmt *pg.SelectStmt) *pg.RangeVar {
	from := stmt.GetFromClause()
	if len(from) != 1 || stmt.GetLimitCount() == nil || stmt.GetLimitOption() != pg.LimitOption_LIMIT_OPTION_COUNT ||
		stmt.GetLimitOffset() != nil || stmt.GetWithClause() != nil || len(from[0].GetRangeVar().GetAlias().GetColnames()) > 0 ||
		slices.ContainsFunc(stmt.GetTargetList(), func(target *pg.Node) bool { return b.names.ReturnsSet(target) }) {
		return nil
	}
	table, err := b.names.Relation(from[0].GetRangeVar())
	return terse.Choose(err == nil && table != nil && table.Key != "", from[0].GetRangeVar(), nil)
}

func rowOf(table *pg.RangeVar) string {
	return pgsql.Identifier(cmp.Or(table.GetAlias().GetAliasname(), table.GetRelname()))
}

// relation returns an empty one for a name that the catalog lacks, or that is refused.
func (b *picker) relation(name *pg.RangeVar) *catalog.Relation {
	table, err := b.names.Relation(name)
	b.err = cmp.Or(b.err, err)
	return cmp.Or(table, new(catalog.Relation))
}

// keyOf gives all the rows of an unsharded table one key.
func (b *picker) keyOf(from *pg.RangeVar) string {
	table := b.relation(from)
	return terse.Choose(table.Key == "", "0", rowOf(from)+"."+pgsql.Identifier(table.Key))
}

func versionOf(row string) string {
	return fmt.Sprintf("pg_catalog.concat(zoneproof.address(%[1]s.tableoid, %[1]s.ctid), ' ', %[1]s.xmin)", row)
}

// AddressOf returns the address in a version.
func AddressOf(version string) string { return version[:strings.LastIndexByte(version, ' ')] }

// isVersion is a condition on two parameters: versions, and then their addresses, which let PostgreSQL scan by ctid.
func isVersion(row string, param int) string {
	return fmt.Sprintf("zoneproof.is_at(%[1]s.tableoid, %[1]s.ctid, $%d) AND %s", row, param+1, among(versionOf(row), param))
}

func among(value string, param int) string {
	return fmt.Sprintf("%s OPERATOR(pg_catalog.=) ANY ($%d)", value, param)
}

func (b *picker) identityOf(row string) string {
	if len(b.table.Identity) == 0 {
		return "NULL::pg_catalog.text"
	}
	var columns []string
	for _, name := range b.table.Identity {
		columns = append(columns, row+"."+pgsql.Identifier(name))
	}
	return "ROW(" + strings.Join(columns, ", ") + ")::pg_catalog.text"
}

// naming returns two outputs: a row's version, and its identity.
func (b *picker) naming(row string) []*pg.Node {
	return b.fragment("SELECT %s AS zoneproof_version, %s AS zoneproof_identity", versionOf(row), b.identityOf(row)).GetTargetList()
}

// locking returns the strongest lock of a query, and whether it skips locked rows.
func locking(stmt *pg.SelectStmt) (strength pg.LockClauseStrength, skips bool) {
	var wait pg.LockWaitPolicy
	for _, node := range stmt.GetLockingClause() {
		strength, wait = max(strength, node.GetLockingClause().GetStrength()), max(wait, node.GetLockingClause().GetWaitPolicy())
	}
	return strength, wait == pg.LockWaitPolicy_LockWaitSkip
}

// readsBeside reports whether a later step would read a table, and so could see a commit of which the search has seen nothing.
// Under SKIP LOCKED it may, if it checks the rows again.
func (b *picker) readsBeside(picked *pg.SelectStmt, tree proto.Message, branches ...proto.Message) bool {
	_, skips := locking(picked)
	return !skips && b.namesTable(tree, branches...)
}

// namesTable reports whether a tree does, outside some of its branches.
func (b *picker) namesTable(tree proto.Message, branches ...proto.Message) bool {
	if _, locks := tree.(*pg.LockingClause); locks || slices.Contains(branches, tree) { // a lock's names are those of FROM
		return false
	}
	name, ok := tree.(*pg.RangeVar)
	names := ok && len(b.names.Meanings(name)) > 0
	ast.EachChild(tree, func(child proto.Message) { names = names || b.namesTable(child, branches...) })
	return names
}

// TakesAddress reports whether a call makes a ctid mean the same on every shard, or is a row's version, which adds its xmin to that.
func TakesAddress(call *pg.FuncCall) bool {
	name := ast.NameOf(call.GetFuncname())
	if args := call.GetArgs(); name == (ast.Name{Schema: ast.SystemSchema, Name: "concat"}) && len(args) == 3 {
		return TakesAddress(args[0].GetFuncCall()) && args[1].GetAConst() != nil && ast.NameOf(args[2].GetColumnRef().GetFields()).Name == "xmin"
	}
	return name.Schema == ast.OwnSchema && (name.Name == "address" || name.Name == "is_at") &&
		!slices.ContainsFunc(call.GetArgs(), func(arg *pg.Node) bool { return arg.GetColumnRef() == nil && arg.GetParamRef() == nil })
}
