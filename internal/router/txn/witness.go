package txn

import (
	"context"
	"slices"
	"time"

	"zoneproof/internal/footprint"
	"zoneproof/internal/wire"
)

// A snapshot may lack a commit across shards that a client sees on a shard outside the statement. What
// that client does next must be in no other snapshot. So the statement then tries again, with
// those shards as witnesses: they read nothing, and keep a hush from before its first request (rule 20).

// witnesses are those of a statement's next attempt.
type witnesses struct {
	shards   []int
	patience time.Duration
	lasting  bool
	// widened counts the attempts that had too few.
	widened int
}

// maxWidenings is how often only the missing shards are added. Each attempt may meet other transactions.
const maxWidenings = 2

// attend runs an attempt at a cut of some shards, which returns the shards that could tell of what its snapshots
// lack. It reports whether they all kept a hush, and otherwise prepares for the next attempt.
func (w *witnesses) attend(co *Coordinator, shards []int, rows *footprint.Footprint, attempt func() ([]int, error)) (quiet bool, err error) {
	began, round := time.Now(), w.summon(co, shards, rows)
	tellers, err := attempt()
	hushed, further := dismiss(co, round)
	if len(tellers) > 0 {
		tellers = append(tellers, further...)
	}
	tellers = slices.DeleteFunc(tellers, func(shard int) bool { return slices.Contains(shards, shard) || slices.Contains(hushed, shard) })
	if err != nil || len(tellers) == 0 {
		return err == nil, err
	}
	w.patience = min(2*max(w.patience, minHold, time.Since(began)), maxHold)
	if w.widened++; w.widened > maxWidenings {
		tellers = co.AllShards()
	}
	w.shards = slices.Compact(slices.Sorted(slices.Values(slices.Concat(w.shards, tellers))))
	return false, nil
}

// summon leaves out a shard that doesn't answer in time, since the attempt may not need it.
func (w *witnesses) summon(co *Coordinator, but []int, rows *footprint.Footprint) (round []*exchange) {
	others := slices.DeleteFunc(slices.Clone(w.shards), func(shard int) bool { return slices.Contains(but, shard) })
	if len(others) == 0 {
		return nil
	}
	cancels := map[*exchange]context.CancelFunc{}
	_ = co.fanOut(others, func() int { return len(others) }, func(shard int) (*exchange, error) { // nothing here fails
		p := co.outsider(shard)
		p.open.Scope = wire.ManyShards
		x := co.newExchange(p, nil, wire.Stay, nil)
		x.ctx, cancels[x] = context.WithTimeout(co.Interrupt.Ctx, w.patience)
		x.request.Cut, x.request.Footprint = &wire.Cut{Hush: w.patience, Lasting: w.lasting, Quiet: true}, *rows
		return x, nil
	}, func(x *exchange) error {
		defer cancels[x]()
		if x.finish() == nil {
			round = append(round, x)
		} else {
			x.part.close()
		}
		return nil
	})
	return round
}

// dismiss returns the shards whose hushes have lasted, and their own tellers. Each end
// passes the gate, which shows that no other primary had taken over.
func dismiss(co *Coordinator, round []*exchange) (hushed, tellers []int) {
	var ends []*exchange
	for i, ended := range co.endEach(round) {
		if !ended.Intact {
			round[i].part.close()
			continue
		}
		tellers = append(tellers, ended.Tellers...)
		x := co.newExchange(round[i].part, nil, wire.Rollback, nil)
		x.start()
		ends = append(ends, x)
	}
	for _, x := range ends {
		if x.finish() == nil {
			hushed = append(hushed, x.part.shard)
		}
		x.part.close()
	}
	return hushed, tellers
}
