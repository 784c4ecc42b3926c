package spanning

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/router/execute/executor"
	"zoneproof/internal/router/merge"
	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/router/txn"
	"zoneproof/internal/wire"
)

const (
	foreignKeyViolation, restrictViolation = "23503", "23001"
	// keysAtOnce is as many as a global index looks up.
	keysAtOnce = wire.MaxEntries
	locking    = " FOR KEY SHARE"
)

var errOldSnapshot = pgmsg.Unsupported("a foreign key that spans shards could miss referring rows under this isolation level", "Use READ COMMITTED.")

// foreignKey is one that spans shards. Its checks and actions are ordinary statements in the client's transaction.
type foreignKey struct {
	Name                 string
	Child, Parent        side
	OnDelete, OnUpdate   action
	Deferrable, Deferred bool
	// NotValid says that rows which are older than the foreign key may lack their parents.
	NotValid bool
	// Cleared are the columns that a delete sets to NULL or to their defaults.
	Cleared []column
	// ShowsWhoActs says that code could tell a router's action from PostgreSQL's. Reaches names the tables that one may change.
	ShowsWhoActs bool
	Reaches      []string

	id uint32
	// later says that the transaction defers it now.
	later bool
}

// foreignKeyOf returns nil for one that the transaction has since dropped.
func foreignKeyOf(s *executor.Env, id uint32) (f *foreignKey, _ error) {
	described, err := s.AskFact(s.Scope(), fmt.Sprintf("SELECT zoneproof.describe_foreign_key(%d)", id))
	if err != nil || described == "" {
		return nil, err
	}
	f = &foreignKey{id: id, Child: side{constraint: id, rows: "children"}, Parent: side{constraint: id, rows: "parents"}}
	return f, json.Unmarshal([]byte(described), f)
}

// keptKey returns one that has just left an obligation.
func keptKey(s *executor.Env, id uint32) (*foreignKey, error) {
	f, err := foreignKeyOf(s, id)
	if f == nil || err != nil {
		return nil, cmp.Or[error](err, errUnforeseen)
	}
	f.later, err = f.isDeferred(s)
	return f, err
}

// doubts are keys that some row may refer to although no row has them.
type doubts map[string]doubt

type doubt struct {
	// shard is where a row has got the key, or where the parent has lost it if removed is set.
	shard   int
	removed bool
	// everRemoved also covers the doubts of the same key that this one has replaced.
	everRemoved bool
}

func (keys doubts) add(key string, d doubt) {
	d.everRemoved = d.everRemoved || d.removed || keys[key].everRemoved
	keys[key] = d
}

// verify fails if one of them does dangle. It locks the parents that it finds.
func (f *foreignKey) verify(s *executor.Env, keys doubts) error {
	orphans, err := f.lockParents(s, keys)
	if err != nil {
		return err
	}
	return f.requireUnreferred(s, keys, orphans)
}

// requireUnreferred takes those of the keys that have no parent.
func (f *foreignKey) requireUnreferred(s *executor.Env, keys doubts, orphans []string) error {
	switch key, err := f.firstReferred(s, orphans); {
	case err != nil || key == "":
		return err
	case keys[key].removed:
		return f.stillReferred(key)
	default:
		return f.notPresent(key)
	}
}

// lockParents returns the keys that have none, sorted.
func (f *foreignKey) lockParents(s *executor.Env, keys doubts) ([]string, error) {
	if len(keys) == 0 {
		return nil, nil
	}
	orphans := maps.Clone(keys)
	found := func(key string) { delete(orphans, key) }
	err := f.Parent.require(f.Parent.Open)
	if err == nil && f.Parent.Sharded {
		err = f.lockBeside(s, keys, found)
	}
	if err == nil {
		err = f.Parent.find(s, slices.Sorted(maps.Keys(orphans)), locking, found)
	}
	return slices.Sorted(maps.Keys(orphans)), err
}

func (f *foreignKey) stillReferred(key string) error {
	return f.violation(foreignKeyViolation, `update or delete on table "%[1]s" violates foreign key constraint "%[2]s" on table "%[3]s"`,
		f.Parent.describe(key)+` is still referenced from table "`+f.Child.Name+`".`)
}

func (f *foreignKey) notPresent(key string) error {
	return f.violation(foreignKeyViolation, `insert or update on table "%[3]s" violates foreign key constraint "%[2]s"`,
		f.Child.describe(key)+` is not present in table "`+f.Parent.Name+`".`)
}

// lockBeside looks for each parent on its child's shard, where it mostly is. That takes no lookup, and no second shard.
func (f *foreignKey) lockBeside(s *executor.Env, keys doubts, found func(key string)) error {
	byShard := map[int][]string{}
	for key, d := range keys {
		if !d.removed && s.Tx.IsOpen(d.shard) {
			byShard[d.shard] = append(byShard[d.shard], key)
		}
	}
	for _, shard := range slices.Sorted(maps.Keys(byShard)) {
		for some := range slices.Chunk(byShard[shard], keysAtOnce) {
			if err := searchOn(s, shard, f.Parent.search(some, locking), found); err != nil {
				return err
			}
		}
	}
	return nil
}

// searchOn tells of the keys that a query gives in the transaction's part on one shard.
func searchOn(s *executor.Env, shard int, q executor.Query, found func(key string)) error {
	var rows pgmsg.Answers
	if err := s.RunOn(shard, txn.Request{Steps: stepsOf(q, wire.Writes), Sink: &rows}); err != nil {
		return err
	}
	for _, row := range rows.Rows() {
		found(string(row[0]))
	}
	return nil
}

// firstReferred returns one of some keys that a row refers to, or nothing.
func (f *foreignKey) firstReferred(s *executor.Env, keys []string) (first string, err error) {
	if s.Isolated() && len(keys) > 0 {
		return "", errOldSnapshot
	}
	for some := range slices.Chunk(keys, keysAtOnce) {
		if err = f.Child.find(s, some, locking, func(key string) { first = min(cmp.Or(first, key), key) }); err != nil || first != "" {
			break
		}
	}
	return first, err
}

// find tells of each row that has one of some keys.
func (t *side) find(s *executor.Env, keys []string, lock string, found func(key string)) error {
	for some := range slices.Chunk(keys, keysAtOnce) {
		if err := t.run(s, t.search(some, lock), found); err != nil {
			return err
		}
		if len(some) == keysAtOnce { // that was work, and no wait for a primary
			s.ResetWait()
		}
	}
	return nil
}

// run runs a statement on the table, and tells of the keys that it returns.
func (t *side) run(s *executor.Env, q executor.Query, found func(key string)) error {
	if err := t.require(t.Open); err != nil {
		return err
	}
	defer s.Tx.InBlockAwhile()()
	s.Tx.KeepToPrimaries()
	return merge.Unplaced(s.Nested.RunNested(q, func(client *pgmsg.Output, m pgmsg.Message) error {
		switch m.Kind() {
		case pgmsg.Notice:
			client.Pass(m)
		case pgmsg.DataRow:
			found(string((&pgmsg.Fields{Rest: m.Body()}).Values(nil)[0]))
		}
		return nil
	}))
}

// violation takes a format for the names of the parent, the constraint and the child.
func (f *foreignKey) violation(code, format, detail string) *pgconn.PgError {
	e := pgmsg.NewError(code, format, f.Parent.Name, f.Name, f.Child.Name)
	e.Detail, e.SchemaName, e.TableName, e.ConstraintName = detail, f.Child.Schema, f.Child.Name, f.Name
	return e
}
