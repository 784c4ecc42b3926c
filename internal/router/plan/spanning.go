package plan

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"zoneproof/internal/catalog"
	"zoneproof/internal/router/plan/finding"
	"zoneproof/internal/router/plan/naming"
	"zoneproof/internal/sql/effect"
)

// A router checks the constraints that span shards after a whole statement (rule 37). These effects say where PostgreSQL would be sooner.

var spanEffects = map[catalog.SpanRole][]effect.Effect{
	catalog.Stores:  {effect.Obliges, effect.StoresKeys},
	catalog.Frees:   {effect.FreesKeys},
	catalog.Refers:  {effect.Obliges, effect.Refers},
	catalog.Removes: {effect.Obliges, effect.Refers, effect.RemovesParents},
	catalog.Mends:   {effect.MendsKeys},
}

var keyEffects = []effect.Effect{effect.Obliges, effect.FreesKeys, effect.MendsKeys}

func (c code) noteTurns(hook *catalog.Hook, e *finding.Effects) {
	fires := hook.Trigger != catalog.Name{}
	c.AddIf(hook.After && fires, effect.FiresAfterRows)
	c.AddIf(hook.After && e.HasAny(keyEffects...), effect.KeysInTurn)
}

// noteObligations comes once a body has been read.
func (f *frame) noteObligations() {
	f.AddIf(f.HasAny(keyEffects...), effect.KeysInTurn)
	f.AddIf(f.Has(effect.Obliges), effect.CodeObliges)
	f.AddIf(f.Has(effect.Refers), effect.CodeRefers)
	f.AddIf(f.catches && f.Has(effect.Obliges), effect.Forgives)
}

// Alteration is DDL on tables whose constraints span shards.
type Alteration struct {
	// Tables have a schema only if the statement names one.
	Tables []catalog.Name
	// Dropped and Retyped are columns of the first.
	Dropped, Retyped []string
	// Unlisted says that it may empty or drop others.
	Unlisted bool
}

// alterationOf returns nil for other DDL, and for that which PostgreSQL allows while checks are deferred.
func alterationOf(n naming.Names, stmt proto.Message) *Alteration {
	var a Alteration
	add := func(name *pg.RangeVar) {
		if slices.ContainsFunc(n.Meanings(name), func(r *catalog.Relation) bool {
			return slices.ContainsFunc(r.Hooks, func(h catalog.Hook) bool { return h.Spans != "" })
		}) {
			a.Tables = append(a.Tables, catalog.Name{Schema: name.GetSchemaname(), Name: name.GetRelname()})
		}
	}
	switch stmt := stmt.(type) {
	case *pg.IndexStmt:
		add(stmt.GetRelation())
	case *pg.DropStmt:
		a.Unlisted = stmt.GetRemoveType() == pg.ObjectType_OBJECT_TABLE
	case *pg.TruncateStmt:
		a.Unlisted = stmt.GetBehavior() == pg.DropBehavior_DROP_CASCADE
		for _, name := range stmt.GetRelations() {
			add(name.GetRangeVar())
		}
	case *pg.AlterTableStmt:
		add(stmt.GetRelation())
		for _, node := range stmt.GetCmds() {
			if command := node.GetAlterTableCmd(); command.GetSubtype() == pg.AlterTableType_AT_DropColumn {
				a.Dropped = append(a.Dropped, command.GetName())
			} else if command.GetSubtype() == pg.AlterTableType_AT_AlterColumnType {
				a.Retyped = append(a.Retyped, command.GetName())
			}
		}
	}
	if a.Tables == nil && !a.Unlisted {
		return nil
	}
	return &a
}
