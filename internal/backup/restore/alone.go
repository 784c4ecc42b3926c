package restore

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"zoneproof/internal/backup"
	"zoneproof/internal/backup/store"
	"zoneproof/internal/wal"
)

// settleTime is how long after the end of a shard's backups the others may have committed a transaction of which it had a part.
const settleTime = time.Minute

// epochsAhead is how many elections a lost shard may have held that neither its backups nor the router know of.
const epochsAhead = 100

func planOne(ctx context.Context, from backup.Source, number int, at time.Time) (*planner, error) {
	s, founders, err := store.OpenCluster(ctx, from)
	if err != nil {
		return nil, err
	}
	stored, err := s.Shards(ctx)
	if err != nil {
		return nil, err
	}
	if last := slices.Max(append(stored, founders-1)); number < 0 || number > last {
		return nil, fmt.Errorf("the backups have no shard %d: their shards are 0 to %d", number, last)
	}
	o, err := readOffer(ctx, s, number)
	if err != nil {
		return nil, err
	}
	o.alone = true
	p := &planner{store: s}
	return p, p.chooseSpans(ctx, Survey{o}, at)
}

// PlanShard is NewPlan for one shard, and needs no other's backups. A part that was prepared at the moment
// counts if the shard went on to commit it, since its client may have been told so by then.
func PlanShard(ctx context.Context, from backup.Source, number int, at time.Time) (*Plan, error) {
	p, err := planOne(ctx, from, number, at)
	if err != nil {
		return nil, err
	}
	s := &p.shards[0]
	if err := s.read(ctx, p.at, p.at); err != nil {
		return nil, err
	}
	if err := s.requireOrder(ctx, p.at); err != nil {
		return nil, err
	}
	later := gather([]*excerpt{&s.excerpt}, wal.Commit, false)
	var commit []string
	for gid := range s.prepared() {
		if later[gid] {
			commit = append(commit, gid)
		}
	}
	return p.plan(ctx, [][]string{commit})
}

// PlanReturn takes all that the backups have of a shard whose cluster lives on. Known is the highest epoch that it is known to have had.
func PlanReturn(ctx context.Context, from backup.Source, number int, known wal.Epoch) (*Plan, error) {
	p, err := planOne(ctx, from, number, time.Time{})
	if err != nil {
		return nil, err
	}
	s := &p.shards[0]
	p.at, s.cut = s.head.Through, s.head.End
	commit, err := p.committedElsewhere(ctx, s)
	if err != nil {
		return nil, err
	}
	plan, err := p.plan(ctx, [][]string{commit})
	if err != nil {
		return nil, err
	}
	for _, head := range s.heads {
		known = max(known, head.Epoch)
	}
	plan.Orders[0].Epoch = known + epochsAhead
	return plan, nil
}

// committedElsewhere lists the parts that a lost shard's backups leave prepared, and whose other parts have been committed.
// Those shards may have dropped the decisions since, so their WAL is read.
func (p *planner) committedElsewhere(ctx context.Context, lost *shard) (commit []string, _ error) {
	open := lost.head.Next.Prepared
	if len(open) == 0 {
		return nil, nil
	}
	since := slices.MinFunc(slices.Collect(maps.Values(open)), time.Time.Compare).Add(-skew)
	for number := range lost.head.Shards + len(lost.head.Added) {
		if number == lost.number {
			continue
		}
		steps, err := p.stepsOf(ctx, number, since, p.at.Add(settleTime))
		if err != nil {
			return nil, err
		}
		for _, s := range steps {
			if _, ours := open[s.GID]; ours && s.Step == wal.Commit {
				commit = append(commit, s.GID)
			}
		}
	}
	return commit, nil
}

// stepsOf has at least what a shard's backups have between two times.
func (p *planner) stepsOf(ctx context.Context, number int, since, until time.Time) (steps []step, _ error) {
	heads, err := p.store.Heads(ctx, number)
	for i, head := range heads {
		endedEarlier := i+1 < len(heads) && beginningOf(heads[i+1].Span).Before(since)
		if head.Err != nil && !endedEarlier && head.Through.Before(until) && beginningOf(head.Span).Before(until) {
			return nil, fmt.Errorf("shard %d may have committed transactions that this one had prepared: %w: to roll those back, move %s away",
				number, head.Err, p.store.Locate(string(head.Span)))
		}
		if err != nil || head.Through.Before(since) || head.Since.After(until) {
			continue
		}
		var other shard
		if other.span, err = openSpan(ctx, p.store, head.Head); err == nil {
			err = other.read(ctx, since, until)
		}
		steps = append(steps, other.steps...)
	}
	return steps, err
}
