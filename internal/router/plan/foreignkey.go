package plan

import (
	"cmp"
	"errors"
	"regexp"
	"slices"

	"zoneproof/internal/sql/effect"

	"github.com/jackc/pgx/v5/pgconn"
	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"zoneproof/internal/catalog"
	"zoneproof/internal/router/plan/naming"
	"zoneproof/internal/sql/ast"
	"zoneproof/internal/sql/deparser"
	"zoneproof/internal/sql/sqlerr"
)

// violationCondition matches a word of a handler's condition that catches a foreign key's.
var violationCondition = regexp.MustCompile(`^"?(others|(foreign_key|integrity_constraint)_violation)"?$|['$]23(503|000)['$]`)

// keyChecks is what some DDL does that has each shard check a foreign key by its own rows.
type keyChecks struct {
	// any is for all such keys, and across for one that doesn't pair two shard keys.
	any, across bool
	// outdates says that it changes what across was judged by.
	outdates bool
	// renames is for any table. That matters only if placed says that a key has a sharded or reference table at one end.
	renames, placed bool
}

// mayBeAcross reports whether a shard could find a violation that is none.
func (c *keyChecks) mayBeAcross() bool {
	return c.across || c.any && c.outdates || c.placed && c.renames
}

func (c *keyChecks) add(n naming.Names, stmt proto.Message) {
	namesPlaced := func(v *pg.RangeVar) bool { return v != nil && slices.ContainsFunc(n.Meanings(v), isPlaced) }
	switch stmt := stmt.(type) {
	case *pg.RenameStmt: // a name may come to mean something else
		c.outdates = c.outdates || namesPlaced(stmt.GetRelation()) || stmt.GetRenameType() == pg.ObjectType_OBJECT_SCHEMA
		c.renames = c.renames || stmt.GetRenameType() == pg.ObjectType_OBJECT_TABLE
	case *pg.AlterObjectSchemaStmt:
		c.outdates, c.renames = c.outdates || namesPlaced(stmt.GetRelation()), true
	case *pg.AlterTableStmt:
		for _, child := range meaningsOrNil(n, stmt.GetRelation()) {
			c.addClause(n, child, stmt)
		}
	}
}

func (c *keyChecks) addClause(n naming.Names, child *catalog.Relation, node proto.Message) {
	switch node := node.(type) {
	case *pg.Constraint:
		c.outdates = c.outdates || node.GetContype() == pg.ConstrType_CONSTR_PRIMARY && child != nil && child.Key != ""
		if node.GetPktable() == nil {
			break
		}
		for _, parent := range meaningsOrNil(n, node.GetPktable()) {
			if across := spans(node, child, parent); node.GetSkipValidation() {
				c.outdates = c.outdates || across
			} else {
				c.any, c.across, c.placed = true, c.across || across, c.placed || isPlaced(child) || isPlaced(parent)
			}
		}
	case *pg.AlterTableCmd:
		c.any = c.any || node.GetSubtype() == pg.AlterTableType_AT_ValidateConstraint
		c.across = c.across || validatedBy(child, node) != 0
	}
	ast.EachChild(node, func(part proto.Message) { c.addClause(n, child, part) })
}

// meaningsOrNil has one nil for a name that the catalog lacks.
func meaningsOrNil(n naming.Names, name *pg.RangeVar) []*catalog.Relation {
	if all := n.Meanings(name); all != nil {
		return all
	}
	return []*catalog.Relation{nil}
}

func isPlaced(r *catalog.Relation) bool { return r != nil && (r.Key != "" || r.Reference) }

func spans(key *pg.Constraint, child, parent *catalog.Relation) bool {
	if parent == nil || child == nil || parent.Reference || parent.Key+child.Key == "" && !child.Reference {
		return false
	}
	own := slices.IndexFunc(key.GetFkAttrs(), func(name *pg.Node) bool { return name.GetString_().GetSval() == child.Key })
	switch other := key.GetPkAttrs(); {
	case own < 0 || parent.Key == "":
		return true
	case len(other) > 0:
		return own < len(other) && other[own].GetString_().GetSval() != parent.Key
	case parent.KeyPlace > 0:
		return parent.KeyPlace != own+1
	}
	return parent.Uniques != nil
}

// checksForeignKeyAcross reports whether ALTER TABLE may add or validate a foreign key that doesn't pair two shard keys.
func checksForeignKeyAcross(n naming.Names, stmt *pg.AlterTableStmt) bool {
	var checks keyChecks
	checks.add(n, stmt)
	return checks.mayBeAcross()
}

// validatedBy returns the id of the foreign key that a command validates, or zero unless that spans shards.
func validatedBy(table *catalog.Relation, command *pg.AlterTableCmd) uint32 {
	if table == nil || command.GetSubtype() != pg.AlterTableType_AT_ValidateConstraint {
		return 0
	}
	return table.ForeignKeys[command.GetName()]
}

// Validation lets a router check a foreign key's rows in the shards' place. It has one of its fields.
type Validation struct {
	// ID is that of one which exists, and Unvalidated the statement that adds one as NOT VALID.
	ID          uint32
	Unvalidated string
}

// validationOf returns nil if a statement does anything more.
func validationOf(n naming.Names, stmt *pg.AlterTableStmt) *Validation {
	table, err := n.Relation(stmt.GetRelation())
	if err != nil || len(stmt.GetCmds()) != 1 {
		return nil
	}
	stmt = proto.CloneOf(stmt)
	command := stmt.GetCmds()[0].GetAlterTableCmd()
	if id := validatedBy(table, command); id != 0 {
		return &Validation{ID: id}
	}
	key := command.GetDef().GetConstraint()
	if key.GetPktable() == nil {
		return nil
	}
	key.SkipValidation, key.InitiallyValid = true, false
	sql, err := deparser.Deparse(&pg.Node{Node: &pg.Node_AlterTableStmt{AlterTableStmt: stmt}})
	if err != nil {
		return nil
	}
	return &Validation{Unvalidated: sql}
}

// ErrForeignKeyAcross stands for a violation that a shard has found by its own rows alone.
var ErrForeignKeyAcross = sqlerr.Unsupported("a foreign key that could refer to a row on another shard",
	"Add or validate it in an ALTER TABLE that does nothing else. Drop it before you change its columns' types.")

// Reword turns the violation of such a foreign key into its refusal. A shard checks
// its own rows, and misses the others', before its guards see the key. It also words
// the errors about objects that the client never made.
func (p *Plan) Reword(err error, shards int) error {
	const foreignKeyViolation = "23503"
	e, ok := errors.AsType[*pgconn.PgError](err)
	if !ok || p.Kind != DDL {
		return err
	}
	if e.Code == foreignKeyViolation && p.Has(effect.ForeignKeyAcross) && shards > 1 {
		return ErrForeignKeyAcross
	}
	return cmp.Or(ownObjectsRefusal(e), err)
}
