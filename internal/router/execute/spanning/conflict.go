package spanning

import (
	"encoding/json"
	"errors"
	"slices"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/router/execute/executor"
	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/router/txn"
	"zoneproof/internal/sql/effect"
	"zoneproof/internal/wire"
)

const (
	// takenSetting is what zoneproof.is_taken reads.
	takenSetting = "zoneproof.taken"
	// maxTries is ample: a third is needed only if others keep storing its keys.
	maxTries = 16
)

var (
	errKeepsConflicting = errors.New("its rows kept meeting new conflicts on other shards")
	errOtherKeys        = pgmsg.Unsupported("ON CONFLICT cannot skip a row whose key another shard has, if that key is drawn or volatile", "Give the key as a literal or a parameter.")
)

// Arbitrates reports whether a statement must go through Insert.
func (k *Keeper) Arbitrates(p *plan.Plan) bool { return p.Conflict != nil && !k.collecting }

// Insert runs an INSERT whose ON CONFLICT has an arbiter that spans shards, and returns its output. If other
// shards turn out to have some of its keys, it is undone, and runs again without those rows.
func (k *Keeper) Insert(s *executor.Env, p *plan.Plan, q executor.Query) (pgmsg.Answers, error) {
	defer k.collect()()
	in := insertion{Env: s, plan: p, query: q, taken: map[uint32]map[string]bool{}}
	defer in.held.Free()
	for _, id := range p.Conflict.Arbiters {
		in.taken[id] = map[string]bool{}
	}
	err := tentatively(s, func(undo func() error) error {
		for range maxTries {
			if again, err := in.try(undo); !again || err != nil {
				return err
			}
		}
		return errKeepsConflicting
	})
	if txn.IsStale(err) {
		return nil, err
	}
	if s.Co.Obligations().PutBack(in.rest); err == nil {
		err = s.Co.Obligations().Set(takenSetting, "")
	}
	return in.output, final(err)
}

type insertion struct {
	*executor.Env
	plan  *plan.Plan
	query executor.Query
	// taken has the keys to skip, for each arbiter, and rivals the duplicates that they stem from.
	taken  map[uint32]map[string]bool
	rivals []duplicate
	// excused says that some try has failed.
	excused bool
	// output is the last try's, and rest are the obligations that it leaves to Run.
	output pgmsg.Answers
	rest   report
	held   executor.Holding
}

func (in *insertion) try(undo func() error) (again bool, _ error) {
	in.rest = nil
	failure := in.run()
	if in.Co.Obligations().Bytes() > wire.MaxObligationBytes {
		return false, errTooMany
	}
	r := take(in.Env)
	if failure != nil {
		again, err := in.excuse(failure, r, undo)
		if errors.Is(err, failure) {
			in.rest = r
		}
		return again, err
	}
	if freed, err := in.dropFreed(); err != nil {
		return false, err
	} else if freed {
		return true, undo()
	}
	if proposed := r.of(wire.ProposedKey); in.skippedUnseen(proposed) {
		return false, errForgiven
	} else if in.drewOthers(proposed) {
		return false, errOtherKeys
	} else if r.passesKeys() {
		return false, errTooLate
	}
	stored := r.of(wire.StoredKey)
	found, err := contest(in.Env, in.plan, stored)
	if err != nil || len(found) == 0 {
		if in.plan.Explain.Analyze {
			in.recount(r.of(wire.ProposedKey))
		}
		in.rest = r.without(wire.StoredKey, wire.ProposedKey)
		return false, err
	}
	if again, err := in.skip(found, stored); err != nil {
		return false, err
	} else if again {
		return true, undo()
	}
	if in.plan.Has(effect.Forgives) {
		return false, errForgiven
	}
	return false, r.earliest(found).violation(in.Env)
}

func (in *insertion) run() error {
	taken, _ := json.Marshal(in.taken) // strings always encode
	if err := in.Co.Obligations().Set(takenSetting, string(taken)); err != nil {
		return err
	}
	in.output = nil
	size := 0
	return in.Nested.RunNested(in.query, func(_ *pgmsg.Output, m pgmsg.Message) error {
		in.output, size = append(in.output, slices.Clone(m)), size+len(m)
		return in.Hold(&in.held, size)
	})
}

// dropFreed stops skipping the keys whose rivals have gone, and reports whether there were any. The try that found
// one has given up its locks and its snapshot, so the last try may have come wholly after the rival's removal.
func (in *insertion) dropFreed() (freed bool, _ error) {
	lists := map[duplicate][]wire.Obligation{}
	for _, d := range in.rivals {
		from := duplicate{origin: d.origin, rival: d.rival}
		lists[from] = append(lists[from], wire.Obligation{Key: d.key})
		delete(in.taken[d.constraint], d.key)
	}
	var left []duplicate
	under := in.View.Map()
	for from, list := range lists {
		for some := range slices.Chunk(list, wire.MaxEntries) {
			theirs, _, err := (&rivalry{batch{from.origin, some}, from.rival}).probe(in.Env, under, waiting)
			if err != nil {
				return false, err
			}
			if left = append(left, theirs...); len(some) == wire.MaxEntries {
				in.ResetWait()
			}
		}
	}
	for _, d := range left {
		in.taken[d.constraint][d.key] = true
	}
	freed, in.rivals = len(left) < len(in.rivals), left
	return freed, nil
}

// excuse follows a try that has failed, perhaps over a row that PostgreSQL would have skipped.
func (in *insertion) excuse(failure error, r report, undo func() error) (again bool, _ error) {
	proposed := r.of(wire.ProposedKey)
	e, ok := errors.AsType[*pgconn.PgError](failure)
	if !ok || len(proposed) == 0 || !mayFollowArbiters(e) {
		return false, failure
	}
	if err := undo(); err != nil {
		return false, err
	}
	if freed, err := in.dropFreed(); freed || err != nil {
		return freed, err
	}
	var found []duplicate
	under := in.View.Map()
	for _, b := range proposed {
		for _, shard := range executor.Where(in.AllShards(), func(shard int) bool { return shard != b.shard }) {
			theirs, _, err := (&rivalry{b, shard}).probe(in.Env, under, waiting)
			if err != nil {
				return false, err
			}
			found = append(found, theirs...)
		}
	}
	switch again, err := in.skip(found, nil); {
	case err != nil, again && (e.Where != "" || in.plan.Conflict.Partial), !again && r.onTwoShards(wire.ProposedKey, wire.ProposedKey):
		return false, errForgiven
	case again:
		in.excused = true
		return true, nil
	}
	return false, failure
}

// mayFollowArbiters reports whether an error may be that of a row which has passed them. Checks come before, and code on either side.
func mayFollowArbiters(e *pgconn.PgError) bool {
	if e.Where == "" {
		return slices.Contains([]string{uniqueViolation, foreignKeyViolation, "23P01"}, e.Code)
	}
	return isRowsFault(e)
}

// skippedUnseen reports whether a row may have been skipped only because an earlier one had its key. It may be
// outside a partial index, or no try may have got as far as its checks.
func (in *insertion) skippedUnseen(proposed []batch) bool {
	skipped := map[wire.Obligation]bool{}
	for _, b := range proposed {
		for _, o := range b.list {
			if skipped[o] {
				return in.excused || in.plan.Conflict.Partial
			}
			skipped[o] = in.taken[o.Constraint][o.Key]
		}
	}
	return false
}

// drewOthers reports whether a try has failed to come up with some key that it was to skip.
func (in *insertion) drewOthers(proposed []batch) bool {
	missing := map[constraintKey]bool{}
	for id, keys := range in.taken {
		for key := range keys {
			missing[constraintKey{id, key}] = true
		}
	}
	for _, b := range proposed {
		for _, o := range b.list {
			delete(missing, constraintKey{o.Constraint, o.Key})
		}
	}
	return len(missing) > 0
}

// skip notes the duplicates that are arbiters', and reports whether any is new. Of two
// rows of the statement's own, no shard can tell which came first.
func (in *insertion) skip(found []duplicate, stored []batch) (more bool, _ error) {
	own := map[duplicate]bool{}
	for _, b := range stored {
		for _, o := range b.list {
			own[duplicate{origin: b.origin, key: o.Key}] = true
		}
	}
	var chosen uint32 // one arbiter at a time, since a skipped row proposes no more keys
	for _, d := range found {
		keys := in.taken[d.constraint]
		if keys == nil || keys[d.key] {
			continue
		}
		if !in.plan.Conflict.Skips || in.Isolated() || in.plan.Has(effect.CodeObliges) || own[duplicate{origin: origin{d.kind, d.constraint, d.rival}, key: d.key}] {
			return false, errForgiven
		}
		if !more || d.constraint == chosen {
			keys[d.key], more, chosen = true, true, d.constraint
			in.rivals = append(in.rivals, d)
		}
	}
	return more, nil
}
