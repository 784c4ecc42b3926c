package spanning

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"zoneproof/internal/catalog"
	"zoneproof/internal/pgsql"
	"zoneproof/internal/router/execute/executor"
	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/terse"
	"zoneproof/internal/wire"
)

// action is as in pg_constraint.confdeltype.
type action string

const (
	noAction   action = "a"
	restrict   action = "r"
	cascade    action = "c"
	setDefault action = "d"
)

var (
	errLateAction = pgmsg.Unsupported("a foreign key that spans shards cannot take its action beside code, or another foreign key, that may use the same rows or settings",
		"The action follows the whole statement. Change or delete the referring rows first, in a statement of their own.")
	errOtherActor = pgmsg.Unsupported("a foreign key that spans shards cannot take its action as PostgreSQL would, and a trigger or a default could tell",
		"Run this as the referring table's owner. That table can have no statement-level trigger for the action, and no code may call pg_trigger_depth.")
	errSplitTrigger = pgmsg.Unsupported("a foreign key that spans shards cannot take its action in several statements that reach a statement-level trigger or a transition table",
		"Each would show it only some of the rows. Change one parent at a time, or change the referring rows first.")
	errChainedKeys = pgmsg.Unsupported("a foreign key that spans shards cannot take its action if one row takes the key that another had", "Change the keys in separate statements.")
)

// keysOf returns an obligation's key, and that of its row's other version if it is an update's.
func keysOf(o wire.Obligation) (key, other string) {
	key, other, _ = strings.Cut(o.Key, "\n")
	return key, other
}

func (f *foreignKey) actionOn(kind wire.ObligationKind) action {
	if kind == wire.ReferredKey {
		return noAction
	}
	return terse.Choose(kind == wire.DeletedKey, f.OnDelete, f.OnUpdate)
}

// act changes the children of parents that are gone.
func (st *settlement) act(l level, a *loss) error {
	keys := make([]string, len(a.lost))
	for i, o := range a.lost {
		keys[i], _ = keysOf(o)
	}
	slices.Sort(keys)
	if err := st.admit(a, keys); err != nil {
		return err
	}
	action := a.actionOn(a.lost[0].Kind)
	deleted, start := a.lost[0].Kind == wire.DeletedKey, "DELETE FROM "+a.Child.table()
	switch {
	case action != cascade:
		value := terse.Choose(action == setDefault, " = DEFAULT", " = NULL")
		start = "UPDATE " + a.Child.table() + " SET " + list(terse.Choose(deleted, a.Cleared, a.Child.Columns), func(c column) string { return c.quoted() + value })
	case !deleted:
		return st.follow(a)
	case !a.Child.Deletes:
		return a.Child.require(false)
	}
	for some := range slices.Chunk(keys, keysAtOnce) {
		q := a.Child.asOwner(a.Child.where(start, some, ""), "keep_keys", terse.Choose(deleted, "on delete", "on update"))
		if err := st.change(&a.Child, q); err != nil {
			return err
		}
	}
	if action != setDefault {
		return nil
	}
	return st.check(l, func() error {
		key, err := a.firstReferred(st.Env, keys) // the default may be such a key
		if err != nil || key == "" {
			return err
		}
		return a.stillReferred(key)
	})
}

// admit comes before an action. It finds that the parents are indeed gone, since
// the statement may have given their keys to others, and code can make up a report.
func (st *settlement) admit(a *loss, keys []string) error {
	switch {
	case st.Isolated():
		return errOldSnapshot
	case st.code.watches, st.code.sets && st.code.follows && a.mayReadSettings(st.Catalog()):
		return errLateAction
	case a.ShowsWhoActs:
		return errOtherActor
	case st.code.sets && st.code.follows:
		if err := a.requirePlainChecks(st.Env); err != nil {
			return err
		}
	}
	var present error
	err := a.Parent.find(st.Env, keys, "", func(string) { present = errChainedKeys })
	return cmp.Or(err, present)
}

// mayReadSettings reports whether its actions may run any code or default.
func (f *foreignKey) mayReadSettings(known *catalog.Catalog) bool {
	reached := []catalog.Name{{Schema: f.Child.Schema, Name: f.Child.Name}}
	for i := 0; i < len(reached); i++ {
		at := slices.IndexFunc(known.Relations, func(r catalog.Relation) bool { return r.Schema == reached[i].Schema && r.Name == reached[i].Name })
		if at < 0 {
			return true
		}
		for _, hook := range known.Relations[at].Hooks {
			switch {
			case hook.Spans != "":
			case hook.Relation == catalog.Name{}:
				return true
			case !slices.Contains(reached, hook.Relation):
				reached = append(reached, hook.Relation)
			}
		}
	}
	return f.OnDelete == setDefault || f.OnUpdate == setDefault
}

// requirePlainChecks refuses if its actions may meet a check that depends on a setting.
func (f *foreignKey) requirePlainChecks(s *executor.Env) error {
	reads, err := s.AskFact(s.Scope(), fmt.Sprintf("SELECT zoneproof.actions_check_settings(%d)::text", f.id))
	if err != nil || reads == "false" {
		return err
	}
	return errLateAction
}

func (f *foreignKey) restrict(s *executor.Env, keys []string) error {
	key, err := f.firstReferred(s, keys)
	if err != nil || key == "" {
		return err
	}
	return f.violation(restrictViolation, `update or delete on table "%[1]s" violates RESTRICT setting of foreign key constraint "%[2]s" on table "%[3]s"`,
		f.Parent.describe(key)+` is referenced from table "`+f.Child.Name+`".`)
}

// follow gives children their parents' new keys.
func (st *settlement) follow(a *loss) error {
	for _, o := range a.lost {
		was, becomes := keysOf(o)
		var literals, assignments []string
		for i, value := range a.Child.valuesOf(becomes) {
			literals = append(literals, terse.Choose(value == nil, "NULL", pgsql.Literal(string(value))))
			assignments = append(assignments, a.Child.Columns[i].quoted()+" = "+literals[i])
		}
		q := a.Child.where("UPDATE "+a.Child.table()+" SET "+strings.Join(assignments, ", "), []string{was}, "")
		if err := st.change(&a.Child, a.Child.asOwner(q, "keep_keys", "on update", textArray(literals))); err != nil {
			return err
		}
	}
	return nil
}
