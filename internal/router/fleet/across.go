package fleet

import (
	"context"
	"slices"
	"sync"
	"time"

	"zoneproof/internal/chans"
	"zoneproof/internal/footprint"
	"zoneproof/internal/stop"
	"zoneproof/internal/wal"
	"zoneproof/internal/wire"
)

const (
	// abortWait is how long Abort waits for locks to be freed before it returns.
	abortWait = 250 * time.Millisecond
	// refusalLimit is the longest wait before a refused step is tried again.
	refusalLimit = 5 * time.Second
)

// Transaction is a two-phase commit that this router coordinates (rule 16).
//
// Only the coordinator ever proposes to commit, and it can only while the deciding
// shard's part is prepared. So however long it is paused, a decision to abort may be
// dropped once that part is over, and one to commit once every part has committed.
type Transaction struct {
	// GID is for each participant's Prepare.
	GID string
	// Stamp must be the highest that they proposed, by the time of Commit.
	Stamp wire.Stamp

	fleet        *Fleet
	participants []int
}

// Across begins a two-phase commit on some shards, the first of which decides.
// Once any Prepare has been sent, the caller must call Commit or Abort.
func (f *Fleet) Across(shards []int, changes *footprint.Footprint) *Transaction {
	return &Transaction{
		GID:          wire.NewGID(shards[0], changes),
		fleet:        f,
		participants: slices.Clone(shards),
	}
}

// Commit ends a transaction whose every Prepare was Done. If the fate is Applied,
// it is visible everywhere, and durable holds a position for each shard, in the
// order given to Across. The fate is Unknown if the ticket's time runs out or ctx
// ends first, and the work then goes on in the background.
func (tx *Transaction) Commit(ctx context.Context, t *Ticket) (fate wire.Fate, durable []wal.LSN) {
	aborted, applied := make(chan wire.Fate, 1), make(chan []wal.LSN, 1)
	tx.fleet.spawn(func(ctx context.Context) { tx.complete(ctx, aborted, applied) })
	ctx, cancel := t.doubt(ctx)
	defer cancel()
	select {
	case fate = <-aborted:
		return fate, nil
	case durable = <-applied:
		return wire.Applied, durable
	case <-ctx.Done():
		return wire.Unknown, nil
	}
}

func (tx *Transaction) complete(ctx context.Context, aborted chan<- wire.Fate, applied chan<- []wal.LSN) {
	decider := tx.fleet.shard(tx.participants[0])
	proposals := 0
	stop.At(stop.AfterPrepare)
	proposal := wire.Decision{GID: tx.GID, Commit: true, Causes: tx.fleet.causes(tx.participants[1:]...)}
	answer, err := decider.insistCounting(ctx, wire.Call{Decide: &proposal}, &proposals)
	decision := wire.Decision{GID: tx.GID, Commit: answer.Fate == wire.Applied, Stamp: tx.Stamp}
	switch {
	case err != nil:
		return
	case decision.Commit:
	case answer.Ended && proposals > 1: // an earlier one may have won, been carried out and been dropped
		aborted <- wire.Unknown
	default:
		aborted <- wire.NotApplied
	}
	stop.At(stop.AfterDecision)
	durable := tx.finish(ctx, decider, decision)
	if ctx.Err() != nil {
		return
	}
	if decision.Commit {
		applied <- durable
	}
	_, _ = decider.insist(ctx, wire.Call{Forget: &decision}) // it fails only when the router stops
}

// Abort ends a transaction in place of Commit. It is certain at once, and needs
// no record, since nobody else can propose to commit. Shards that are slow to
// roll back do so in the background, and a Prepare that lands later still becomes
// an orphan.
func (tx *Transaction) Abort(ctx context.Context) {
	finished := make(chan struct{})
	tx.fleet.spawn(func(ctx context.Context) {
		defer close(finished)
		tx.finish(ctx, tx.fleet.shard(tx.participants[0]), wire.Decision{GID: tx.GID})
	})
	chans.SleepUnless(ctx, abortWait, finished)
}

// finish returns when every participant has finished, or ctx has ended.
func (tx *Transaction) finish(ctx context.Context, decider *shard, decision wire.Decision) []wal.LSN {
	durable := make([]wal.LSN, len(tx.participants))
	var finishing sync.WaitGroup
	for i, index := range tx.participants {
		finishing.Go(func() {
			answer, _ := tx.fleet.shard(index).finish(ctx, decider.index, decision)
			durable[i] = answer.Durable
		})
	}
	finishing.Wait()
	return durable
}

// causes covers all that this router has heard to be durable on some shards (rule 25).
func (f *Fleet) causes(shards ...int) wal.Causes {
	causes := wal.Causes{}
	for _, index := range shards {
		seen := f.shard(index).sighting.Load().value()
		causes[index] = wal.Position{Epoch: seen.Epoch, LSN: seen.Durable}
	}
	return causes
}

// finish ends the shard's part. To commit it, this router must have had the decision from the shard that made it.
func (s *shard) finish(ctx context.Context, decider int, decision wire.Decision) (wire.Answer, error) {
	if decision.Commit && s.index != decider {
		decision.Causes = s.fleet.causes(decider)
	}
	return s.insist(ctx, wire.Call{Finish: &decision})
}

// decide proposes a decision, and returns the one that is recorded.
func (s *shard) decide(ctx context.Context, proposal wire.Decision) (wire.Decision, error) {
	answer, err := s.insist(ctx, wire.Call{Decide: &proposal})
	return wire.Decision{GID: proposal.GID, Commit: answer.Fate == wire.Applied}, err
}

// insist repeats a step of a two-phase commit until it succeeds or ctx ends.
// Giving up would leave rows locked.
func (s *shard) insist(ctx context.Context, call wire.Call) (wire.Answer, error) {
	return s.insistCounting(ctx, call, new(int))
}

func (s *shard) insistCounting(ctx context.Context, call wire.Call, sent *int) (wire.Answer, error) {
	for refusals := 0; ; refusals++ {
		answer, err := s.askCounting(ctx, call, sent)
		if err != nil || (answer.Error == "" && (call.Decide == nil || answer.Fate != wire.Unknown)) {
			return answer, err
		}
		s.fleet.config.Log.Warn("a step of a two-phase commit failed, and will be repeated", "shard", s.index, "err", answer.Error)
		if !chans.Sleep(ctx, backoff(refusals, refusalLimit)) {
			return wire.Answer{}, context.Cause(ctx)
		}
	}
}

// orphan is a transaction that is prepared on a shard, and whose coordinator may
// be gone. Each participant reports its own.
type orphan struct {
	shard *shard
	gid   string
	// leftover marks one of which only the decision is known to be left.
	leftover bool
}

// adopt starts to settle an orphan, unless that is under way.
func (f *Fleet) adopt(o orphan) {
	if _, known := f.settling.LoadOrStore(o, nil); known {
		return
	}
	f.spawn(func(ctx context.Context) {
		defer f.settling.Delete(o)
		if err := f.settle(ctx, o); err != nil && ctx.Err() == nil {
			f.config.Log.Warn("cannot settle a prepared transaction", "shard", o.shard.index, "err", err)
		}
	})
}

func (f *Fleet) settle(ctx context.Context, o orphan) error {
	decider, err := wire.DeciderOf(o.gid, len(f.listed()))
	if err != nil {
		return err
	}
	decision, err := f.shard(decider).decide(ctx, wire.Decision{GID: o.gid})
	if err != nil {
		return err
	}
	if o.leftover {
		return f.forget(ctx, o.shard, decision)
	}
	if _, err = o.shard.finish(ctx, decider, decision); err == nil {
		f.config.Log.Info("settled a prepared transaction", "shard", o.shard.index, "gid", o.gid, "commit", decision.Commit)
	}
	return err
}

// forget drops a decision to commit whose coordinator is gone. Since that alone knew the
// participants, it first finishes the transaction on every shard.
func (f *Fleet) forget(ctx context.Context, decider *shard, decision wire.Decision) error {
	if !decision.Commit { // another router was first, and the shard drops such decisions itself
		return nil
	}
	shards, err := f.CountShards(ctx, decider.index, wire.ReadMap{}) // a participant may have joined unknown to this router
	if err != nil {
		return err
	}
	everywhere := &Transaction{GID: decision.GID, fleet: f}
	for shard := range shards {
		everywhere.participants = append(everywhere.participants, shard)
	}
	if everywhere.finish(ctx, decider, decision); ctx.Err() != nil {
		return context.Cause(ctx)
	}
	_, err = decider.insist(ctx, wire.Call{Forget: &decision})
	return err
}
