package spanning

import (
	"maps"
	"slices"

	"zoneproof/internal/router/execute/executor"
	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/wire"
)

var errPending = pgmsg.Unsupported("this DDL cannot come before the deferred checks of a foreign key that spans shards", "Run SET CONSTRAINTS ALL IMMEDIATE first.")

// deferred has the keys of one statement and one foreign key that a transaction must check at its commit.
type deferred struct {
	*executor.Env
	id   uint32
	keys doubts
	// bytes is the size of these and of all that came before.
	before *deferred
	bytes  int
}

func deferChecks(s *executor.Env, id uint32, keys doubts) error {
	const ownBytes = 256
	d := &deferred{Env: s, id: id, keys: keys, bytes: ownBytes}
	if before, begun := s.Co.Obligations().Deferred().(*deferred); begun {
		d.before, d.bytes = before, d.bytes+before.bytes
	}
	for key := range keys {
		d.bytes += (&wire.Obligation{Key: key}).Bytes()
	}
	if d.bytes > wire.MaxObligationBytes {
		return pgmsg.PastLimit("MiB of deferred keys whose foreign keys span shards", wire.MaxObligationBytes>>20, "Use smaller transactions, or SET CONSTRAINTS ALL IMMEDIATE.")
	}
	s.Co.Obligations().Defer(d)
	return nil
}

// all returns the keys of each foreign key.
func (d *deferred) all() map[uint32]doubts {
	doubted := map[uint32]doubts{}
	for ; d != nil; d = d.before {
		if doubted[d.id] == nil {
			doubted[d.id] = doubts{}
		}
		for key, one := range d.keys {
			doubted[d.id].add(key, one)
		}
	}
	return doubted
}

// Check is that of a [txn.Deferred].
func (d *deferred) Check(commits bool) error {
	s, doubted := d.Env, d.all()
	s.Co.Obligations().Defer(nil)
	for _, id := range slices.Sorted(maps.Keys(doubted)) {
		f, err := foreignKeyOf(s, id)
		if err == nil && f == nil {
			err = errPending
		}
		later := false
		if err == nil && !commits {
			later, err = f.isDeferred(s)
		}
		if later {
			err = deferChecks(s, id, doubted[id])
		} else if err == nil {
			err = f.verifyDeferred(s, doubted[id])
		}
		if err != nil {
			s.Co.Obligations().Defer(d)
			return final(excuseByMenders(s, commits, err))
		}
	}
	return nil
}

// verifyDeferred is verify, but blames no old orphan for a row that has had its key, and has since lost it.
func (f *foreignKey) verifyDeferred(s *executor.Env, keys doubts) error {
	orphans, err := f.lockParents(s, keys)
	if err != nil {
		return err
	}
	if f.NotValid {
		stored, err := f.Child.recentlyStored(s, orphans)
		if err != nil {
			return err
		}
		orphans = slices.DeleteFunc(orphans, func(key string) bool { return !keys[key].everRemoved && !stored[key] })
		for _, key := range orphans {
			if !stored[key] { // only its parent's removal is to blame
				keys.add(key, doubt{removed: true})
			}
		}
	}
	return f.requireUnreferred(s, keys, orphans)
}

// isRecent stands for age(xmin) <= 0, which shards refuse to a client's role.
const isRecent = "(xmin::pg_catalog.text::bigint OPERATOR(pg_catalog.-) zoneproof.own_pg_current_xact_id_if_assigned()::pg_catalog.text::bigint)::bit(32)::integer OPERATOR(pg_catalog.>=) 0"

// recentlyStored returns those of some keys that a row has which is no older than the transaction, as all its own are.
func (t *side) recentlyStored(s *executor.Env, keys []string) (map[string]bool, error) {
	stored := map[string]bool{}
	for some := range slices.Chunk(keys, keysAtOnce) {
		if err := t.require(t.Open); err != nil {
			return nil, err
		}
		q := t.asOwner(t.where(t.selection(), some, " AND "+isRecent), "read_keys", "find recent "+t.rows)
		for _, shard := range executor.Where(s.Co.Obligations().Written(), func(shard int) bool { return t.Sharded || shard == 0 }) {
			if err := searchOn(s, shard, q, func(key string) { stored[key] = true }); err != nil {
				return nil, err
			}
		}
	}
	return stored, nil
}
