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
		maps.Copy(doubted[d.id], d.keys)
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
			err = f.verify(s, doubted[id])
		}
		if err != nil {
			s.Co.Obligations().Defer(d)
			return final(err)
		}
	}
	return nil
}
