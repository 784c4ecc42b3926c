package spanning

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"

	"zoneproof/internal/router/execute/executor"
	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/router/txn"
	"zoneproof/internal/terse"
	"zoneproof/internal/wire"
)

// validating runs DDL that validates a foreign key. If each shard finds all its rows' parents, that is
// proof enough. Otherwise the router does the statement's work without that check, and makes its own.
func (k *Keeper) validating(s *executor.Env, v *plan.Validation, statement func() error) error {
	defer k.collect()()
	defer s.Tx.InBlockAwhile()()
	return tentatively(s, func(undo func() error) error {
		if err := statement(); !errors.Is(err, plan.ErrForeignKeyAcross) {
			return err
		}
		if err := undo(); err != nil {
			return err
		}
		take(s)
		return final(validate(s, v))
	})
}

func validate(s *executor.Env, v *plan.Validation) error {
	id := v.ID
	if v.Unvalidated != "" {
		if _, err := s.NestedValues(executor.Query{SQL: v.Unvalidated}); err != nil {
			return err
		}
		r := take(s)
		made := r.of(wire.NewForeignKey)
		if s.Co.Obligations().PutBack(r); len(made) == 0 {
			return plan.ErrForeignKeyAcross
		}
		id = made[0].constraint
	}
	version := s.Catalog().Version
	mark := stepsOf(executor.Query{SQL: fmt.Sprintf("SELECT zoneproof.mark_validated(%d)", id), Values: pgmsg.BindValues(nil, nil)}, wire.DDL|wire.Writes)
	for _, shard := range s.AllShards() { // in order, as all DDL begins on shard 0
		if err := s.RunOn(shard, txn.Request{Steps: mark, Scope: wire.ManyShards}); err != nil {
			return err
		}
	}
	s.Tx.Define(version)
	if err := validateKey(s, id); err != nil {
		return err
	}
	s.Out.Tag("ALTER TABLE")
	return nil
}

// validateNew checks the rows of the constraints that DDL has made, or that zoneproof.check_constraints has named.
func validateNew(s *executor.Env, p *plan.Plan, r report) error {
	if p.IsBlock() && len(s.AllShards()) > 1 {
		if err := validateUndone(s, r); err != nil {
			return err
		}
	}
	for _, b := range r.of(wire.NewUnique, wire.DoubtedForeignKey) {
		if b.shard > 0 { // all shards report the same
			continue
		}
		if err := terse.Choose(b.kind == wire.NewUnique, validateUnique, validateKey)(s, b.constraint); err != nil {
			return err
		}
	}
	return nil
}

func validateKey(s *executor.Env, id uint32) error {
	if err := s.Co.Defined(); err != nil {
		return err
	}
	f, err := foreignKeyOf(s, id)
	if err != nil || f == nil {
		return cmp.Or(err, txn.ErrSchemaChanged)
	}
	return f.checkAll(s)
}

// checkAll locks only where a first look finds no parent. Writers keep the key meanwhile.
func (f *foreignKey) checkAll(s *executor.Env) error {
	if s.Isolated() {
		return errOldSnapshot
	} else if err := f.Child.require(f.Child.Open); err != nil {
		return err
	}
	sql := fmt.Sprintf("SELECT DISTINCT %s FROM %s WHERE ROW(%s) IS NOT NULL", f.Child.key(), f.Child.table(), list(f.Child.Columns, column.quoted))
	sql = cmp.Or(f.Child.asOwner(executor.Query{}, "read_keys", "list children").AsOwner, sql)
	scans, err := openScans(s, terse.Choose(f.Child.Sharded, s.AllShards(), []int{0}), sql)
	for _, sc := range scans {
		for err == nil && len(sc.rows) > 0 {
			keys := doubts{}
			for _, row := range sc.rows {
				keys[string(row[0])] = doubt{shard: sc.shard}
			}
			if err = f.Parent.find(s, slices.Sorted(maps.Keys(keys)), "", func(key string) { delete(keys, key) }); err == nil {
				err = f.verify(s, keys)
			}
			if err == nil {
				err = sc.skip(len(sc.rows))
			}
		}
	}
	return err
}

// validateUnique writes the entries of the rows that a new index has, and checks them. DDL has locked their table on every shard.
func validateUnique(s *executor.Env, id uint32) error {
	return mergeKeys(s, id, func(sc *scan) error { return s.Co.Obligations().WriteEntries(sc.shard, entriesIn(sc.rows)) })
}

// mergeKeys fails if any key of an index comes twice.
func mergeKeys(s *executor.Env, id uint32, eachPage func(*scan) error) error {
	scans, err := openScans(s, s.AllShards(), fmt.Sprintf("SELECT * FROM zoneproof.list_keys(%d)", id))
	var last []byte
	for err == nil && len(scans) > 0 {
		sc := slices.MinFunc(scans, func(a, b *scan) int { return bytes.Compare(a.rows[0][0], b.rows[0][0]) })
		key := sc.rows[0][0]
		if key != nil && bytes.Equal(key, last) {
			return duplicated(s, batch{origin{constraint: id, shard: sc.shard}, []wire.Obligation{{Key: string(key)}}})
		}
		if last = key; sc.fresh {
			err = eachPage(sc)
		}
		if err == nil {
			err = sc.skip(1)
		}
		scans = slices.DeleteFunc(scans, (*scan).ended)
	}
	return err
}

func entriesIn(rows [][][]byte) []wire.Entry {
	entries := make([]wire.Entry, len(rows))
	for i, row := range rows { // PostgreSQL has printed these
		index, _ := strconv.ParseUint(string(row[1]), 10, 31)
		hash, _ := strconv.ParseUint(string(row[2]), 16, 64)
		floor, _ := strconv.ParseInt(string(row[3]), 10, 64)
		entries[i] = wire.Entry{Value: wire.Value{Index: wire.IndexID(index), Hash: hash}, Date: wire.Date(floor)}
	}
	return entries
}

func duplicated(s *executor.Env, b batch) error {
	found, _, err := (&rivalry{b, b.shard}).probe(s, s.View.Map(), ownRows)
	if err != nil {
		return err
	}
	return append(found, duplicate{origin: b.origin, detail: "A key"})[0].report(s, `could not create unique index "%s"`, " is duplicated.")
}
