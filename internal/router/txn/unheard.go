package txn

import (
	"context"
	"errors"
	"slices"
	"time"

	"zoneproof/internal/router/fleet"
	"zoneproof/internal/router/plan/naming"
	"zoneproof/internal/wire"
)

// levelsPatience bounds a wait for levels that nothing needs yet.
const levelsPatience = time.Second

var errLevelUnheard = errors.New("the shard that gave the session its last serial does not answer, so the next might be lower")

// unheard has the sequences from which a session has drawn values that this router has not heard of: through
// another router, or in a request whose reply was lost. The session draws from none of them again before it has.
type unheard struct {
	byShard map[int][]string
	// noted is later than all those draws, and tried says that the shards have been asked since.
	noted time.Time
	tried bool
}

func (u *unheard) add(shard int, sequence string) {
	if u.byShard == nil {
		u.byShard = map[int][]string{}
	}
	if !slices.Contains(u.byShard[shard], sequence) {
		u.byShard[shard] = append(u.byShard[shard], sequence)
	}
	u.noted, u.tried = time.Now(), false
}

// recoverLevels follows some steps that were applied, but whose reply was lost.
func (co *Coordinator) recoverLevels(shard int, steps []wire.Step) {
	for i := range steps {
		for _, name := range co.sequencesOf(&steps[i]) {
			co.unheard.add(shard, name)
			co.carried.hear(shard, &wire.Reply{Levels: []wire.Level{wire.NoLevel(name)}})
		}
	}
	co.unheard.try(co.Interrupt.life, co.Shared)
}

// sequencesOf lists the interleaved ones that a step may have drawn from.
func (co *Coordinator) sequencesOf(step *wire.Step) []string {
	const most = 1000 // a question about more would never be answered in time, so those are left to the shard's reminder
	names := slices.Clip(step.Sequences)
	if step.Flags&wire.DrawsUnnamed == 0 {
		return names
	}
	for _, r := range co.Catalog().Relations {
		if r.Stride != 0 && len(names) < most {
			names = append(names, naming.SequenceName(r.Schema, r.Name))
		}
	}
	return names
}

func (u *unheard) try(ctx context.Context, sh *Shared) {
	if u.tried {
		return
	}
	u.tried = true
	ctx, cancel := context.WithTimeout(ctx, levelsPatience)
	defer cancel()
	for shard := range u.byShard {
		u.ask(ctx, sh, shard)
	}
}

func (u *unheard) ask(ctx context.Context, sh *Shared, shard int) (heard bool) {
	if heard = sh.levels.Inherit(ctx, sh.fleet.AskPrimary, shard, u.byShard[shard], u.noted); heard {
		delete(u.byShard, shard)
	}
	return heard
}

// awaitLevels comes before a request, which must not be sent if it fails. It first asks before any write, since
// a later question might wait for the session's own locks.
func (x *exchange) awaitLevels() error {
	co := x.co
	if x.followDraws(); len(co.unheard.byShard) == 0 || !co.Tx.mayWrite {
		return nil
	}
	defer co.Waiting.End(co.Waiting.Begin())
	co.unheard.try(x.ctx, co.Shared)
	for shard, names := range co.unheard.byShard {
		if shard == x.part.shard || !x.mayDraw(names) {
			continue
		}
		if err := x.insistOnLevels(shard); err != nil {
			co.unheard.tried = false
			return err
		}
	}
	return nil
}

func (x *exchange) mayDraw(sequences []string) bool {
	return slices.ContainsFunc(x.request.Steps, func(step wire.Step) bool {
		return step.Flags&wire.DrawsUnnamed != 0 || slices.ContainsFunc(step.Sequences, func(name string) bool { return slices.Contains(sequences, name) })
	})
}

// insistOnLevels waits for a shard as long as a request to it would.
func (x *exchange) insistOnLevels(shard int) error {
	ctx, cancel := context.WithDeadlineCause(x.ctx, x.ticket.Deadline(), errLevelUnheard)
	defer cancel()
	for ctx.Err() == nil {
		stream, err := x.co.fleet.Primary(ctx, shard, &fleet.Ticket{Arrived: x.ticket.Arrived})
		if errors.Is(err, fleet.ErrNoPrimary) {
			return errLevelUnheard
		} else if err != nil {
			return err
		}
		if stream.Close(); x.co.unheard.ask(ctx, x.co.Shared, shard) {
			return nil
		}
	}
	return context.Cause(ctx)
}
