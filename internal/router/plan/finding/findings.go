package finding

import (
	"cmp"
	"fmt"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"zoneproof/internal/catalog"
	"zoneproof/internal/router/plan/confine"
	"zoneproof/internal/router/plan/naming"
	"zoneproof/internal/sql/ast"
	"zoneproof/internal/sql/effect"
	"zoneproof/internal/sql/sqlerr"
)

// MaxSteps bounds the work of resolving names, which nested joins and stars
// could otherwise make grow much faster than the text.
const MaxSteps = 4_000_000

var errTooComplex = sqlerr.New(sqlerr.CodeTooComplex, "statement is too complex to route",
	"Use fewer tables and columns in one statement.")

// Findings are what the walk of one query has found so far.
type Findings struct {
	Effects
	confine.Proof
	Names naming.Names
	Needs []Need
	// CopyScans counts its own mentions of reference tables.
	CopyScans int
	// Exact is set if the plan depends on literals that are not keys.
	Exact bool
	// PerShard is set once it has met zoneproof.shards().
	PerShard bool
	// PastRefusals has the walk go on after one.
	PastRefusals bool
	// InCode is set while the walk is in users' code, and views counts those that it is in.
	InCode bool
	Views  int
}

// New returns empty ones. Steps counts the work of a statement and of all the code that it runs.
func New(n naming.Names, of *confine.Text, steps *int) *Findings {
	f := &Findings{Names: n}
	f.Proof = confine.New(of, func(more int) bool {
		if *steps += more; *steps > MaxSteps {
			f.Refuse(errTooComplex)
		}
		return f.Err == nil || f.PastRefusals && *steps <= MaxSteps
	})
	return f
}

// Need is a slot that must be confined: the key of rows read, or of rows stored.
type Need struct {
	Slot   confine.Slot
	Table  *catalog.Relation
	Stored bool
	// Code names the users' code that has the need, if the query itself doesn't.
	Code string
	// Restated marks a constant that is assigned to the key of a row with an id of its own. ORMs so repeat the key that it has.
	Restated bool
}

// Refuse refuses the statement, unless the error is nil.
func (f *Findings) Refuse(err error) { f.Err = cmp.Or(f.Err, err) }

// RefuseIfSharded refuses the statement unless the cluster has one shard.
func (f *Findings) RefuseIfSharded(err error) { f.Refusal = cmp.Or(f.Refusal, err) }

// Relation returns nil for one that the catalog doesn't list. It refuses a name whose meanings are routed differently.
// That refusal lapses on a lone shard, where any of them will do.
func (f *Findings) Relation(v *pg.RangeVar) *catalog.Relation {
	r, err := f.Names.Relation(v)
	if f.RefuseIfSharded(err); err != nil {
		return f.Names.Meanings(v)[0]
	}
	return r
}

// CheckShadows refuses a query of sharded tables if its = or its casts may not be PostgreSQL's.
func (f *Findings) CheckShadows() {
	if shadow := f.Names.Shadow(); shadow != nil && len(f.Needs) > 0 {
		f.RefuseIfSharded(sqlerr.Unsupported(fmt.Sprintf("routing while %s.%s shadows PostgreSQL's own", shadow.Schema, shadow.Name),
			"Take its schema out of search_path. For a type, it is enough to put pg_catalog first."))
	}
}

// Require returns the slot of a key that must be confined.
func (f *Findings) Require(table *catalog.Relation, stored bool) confine.Slot {
	key := f.NewSlot(table.KeyType)
	f.Needs = append(f.Needs, Need{Slot: key, Table: table, Stored: stored})
	return key
}

// InStatement reports whether the walk is in the client's own text.
func (f *Findings) InStatement() bool { return !f.InCode && f.Views == 0 }

// KeepToOneShard rules out a merge too.
func (f *Findings) KeepToOneShard() { f.Add(effect.OneShard, effect.AddressesRows) }

// Holds reports whether a tree has a node that passes a test.
func (f *Findings) Holds(node proto.Message, test func(proto.Message) bool) bool {
	found := f.Spend(1) && test(node)
	ast.EachChild(node, func(child proto.Message) { found = found || f.Holds(child, test) })
	return found
}
