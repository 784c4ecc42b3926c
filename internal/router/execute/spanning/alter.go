package spanning

import (
	"encoding/json"
	"slices"

	"github.com/jackc/pgx/v5"

	"zoneproof/internal/catalog"
	"zoneproof/internal/pgsql"
	"zoneproof/internal/router/execute/executor"
	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/terse"
)

const (
	// alteredSetting is what zoneproof.lift_triggers is given.
	alteredSetting = "zoneproof.altered"
	objectInUse    = "55006"
)

// altering runs DDL on tables whose constraints span shards.
func altering(s *executor.Env, a *plan.Alteration, statement func() error) error {
	columns := slices.Concat(a.Dropped, a.Retyped)
	if columns == nil {
		return statement()
	}
	name := pgx.Identifier(slices.DeleteFunc([]string{a.Tables[0].Schema, a.Tables[0].Name}, func(part string) bool { return part == "" }))
	table, err := s.AskFact(s.Scope(), "SELECT identity FROM pg_catalog.pg_identify_object('pg_catalog.pg_class'::pg_catalog.regclass, pg_catalog.to_regclass("+
		pgsql.Literal(name.Sanitize())+"), 0)")
	if err != nil {
		return err
	}
	altered, _ := json.Marshal(map[string]any{"Table": table, "Columns": columns}) // strings always encode
	return s.WithSetting(alteredSetting, string(altered), statement)
}

// requireNonePending fails, as PostgreSQL does, if writes to any of the tables await their checks.
func requireNonePending(s *executor.Env, a *plan.Alteration) error {
	d, _ := s.Co.Obligations().Deferred().(*deferred)
	if d != nil && a.Unlisted {
		return errPending
	}
	for id, keys := range d.all() {
		f, err := foreignKeyOf(s, id)
		if f == nil || err != nil { // the commit fails
			return err
		}
		written := map[*side]bool{}
		for _, key := range keys {
			written[terse.Choose(key.removed, &f.Parent, &f.Child)] = true
		}
		for table := range written {
			if err := table.requireUnnamed(s, a.Tables); err != nil {
				return err
			}
		}
	}
	return nil
}

func (t *side) requireUnnamed(s *executor.Env, names []catalog.Name) (err error) {
	for _, name := range names {
		if name == (catalog.Name{Name: t.Name}) {
			if name.Schema, err = s.SchemaOf(s.Scope(), pgsql.Identifier(name.Name)); err != nil {
				return err
			}
		}
		if name == (catalog.Name{Schema: t.Schema, Name: t.Name}) {
			return pgmsg.NewError(objectInUse, "cannot change %q because it has pending trigger events", t.Name)
		}
	}
	return nil
}
