package fill

import (
	"fmt"

	lru "github.com/hashicorp/golang-lru/v2"

	"zoneproof/internal/pgsql"
	"zoneproof/internal/router/execute/executor"
	"zoneproof/internal/router/merge"
	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/router/txn"
	"zoneproof/internal/sql/effect"
)

const (
	maxFills     = 1 << 10
	maxFormBytes = 16 << 10
)

// Needed reports whether a statement can run only with some of its values, or the order of a subquery, written out.
func Needed(s *executor.Env, p *plan.Plan, at *txn.Place, refusal error) bool {
	if refusal != nil {
		return (p.HasAny(effect.MayFill, effect.LeavesTies)) && executor.IsRefusal(refusal)
	}
	return p.Has(effect.MayFill) && p.Has(effect.DefaultClock) && !s.Tx.Clock.IsShards(at.Site())
}

// Forms keeps a router's filled forms.
type Forms struct {
	byKey *lru.Cache[executor.Key, *merge.Filled]
}

// NewForms returns an empty one.
func NewForms() Forms { return Forms{executor.NewCache[*merge.Filled](maxFills)} }

// Of returns a statement's form, or nil if it has none.
func (f Forms) Of(s *executor.Env, st executor.Bound, x *merge.Execution) (*merge.Filled, error) {
	key := st.Key
	if form, ok := f.byKey.Get(key); ok && !s.Tx.DDL() {
		return form, nil
	}
	form, err := merge.Fill(x, func(name string) (string, error) { return s.SchemaOf(st.Scope, name) },
		func(sql string) (string, error) { return s.AskFact(st.Scope, sql) })
	if err == nil && form != nil && form.Defaulted != nil {
		if err := checkRecalls(s, st.Scope, form); err != nil {
			return nil, err
		}
	}
	if form != nil && !s.Tx.DDL() && key.Bytes()+len(form.Ask)+len(form.SQL) <= maxFormBytes {
		f.byKey.Add(key, form)
	}
	return form, err
}

const recallsSQL = `SELECT attname FROM pg_catalog.pg_attrdef JOIN pg_catalog.pg_attribute
	ON attrelid OPERATOR(pg_catalog.=) adrelid AND attnum OPERATOR(pg_catalog.=) adnum
	WHERE adrelid OPERATOR(pg_catalog.=) %s::pg_catalog.regclass AND attname OPERATOR(pg_catalog.=) ANY (%s)
	AND pg_catalog.pg_get_expr(adbin, adrelid) OPERATOR(pg_catalog.~) '\m(currval|lastval)"?\('`

// Recalling returns one of a table's columns whose default calls currval or lastval, or "".
func Recalling(s *executor.Env, scope plan.Scope, table string, columns []string) (string, error) {
	var names [][]byte
	for _, name := range columns {
		names = append(names, []byte(name))
	}
	return s.AskFact(scope, fmt.Sprintf(recallsSQL, pgsql.Literal(table), pgsql.Literal(string(executor.ArrayOf(names)))))
}

// checkRecalls refuses a default that may ask for the row's key, which another backend draws.
func checkRecalls(s *executor.Env, scope plan.Scope, form *merge.Filled) error {
	column, err := Recalling(s, scope, form.Table, form.Defaulted)
	if column != "" {
		return pgmsg.Unsupported(fmt.Sprintf("currval or lastval in the default of %q is not supported beside a shard key that is drawn from a sequence", column),
			"Draw the key with nextval first, and give it for both columns.")
	}
	return err
}
