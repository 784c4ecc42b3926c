package consumer

import (
	"bytes"
	"context"
	"sync"

	"zoneproof/internal/changes"
	"zoneproof/internal/changes/calls"
	"zoneproof/internal/owners"
)

// order keeps each row's lines in order across shards: what follows a step on its target waits until the
// source has delivered that step. See journal/decisions/moves-in-the-stream.md for why nothing waits for ever.
type order struct {
	mu     sync.Mutex
	shards map[int]progress
	// changed is closed when that changes.
	changed chan struct{}
}

// progress is how far one shard's lines have been delivered.
type progress struct {
	// tenure says that no line is still to come of a row that the shard gave away by then.
	tenure owners.Tenure
	// skipped are the steps to the shard that its snapshot stands for. Their sources may still be behind them.
	skipped []changes.Moved
}

func newOrder() *order { return &order{shards: map[int]progress{}, changed: make(chan struct{})} }

// reach takes the steps of a snapshot that has just begun, or none.
func (o *order) reach(shard int, tenure owners.Tenure, skipped []changes.Moved) {
	o.mu.Lock()
	defer o.mu.Unlock()
	was := o.shards[shard]
	if tenure <= was.tenure && skipped == nil {
		return
	}
	if skipped == nil {
		skipped = was.skipped
	}
	o.shards[shard] = progress{max(tenure, was.tenure), skipped}
	close(o.changed)
	o.changed = make(chan struct{})
}

func (o *order) await(ctx context.Context, step changes.Moved) error {
	for {
		o.mu.Lock()
		passed, changed := o.passed(step.From, step.Step, map[int]owners.Tenure{}), o.changed
		o.mu.Unlock()
		if passed {
			return nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// passed reports whether a shard has reached a tenure, and so have those from which it may have had the rows.
func (o *order) passed(shard int, tenure owners.Tenure, checked map[int]owners.Tenure) bool {
	if tenure <= checked[shard] {
		return true
	}
	checked[shard] = tenure
	for _, step := range o.shards[shard].skipped {
		if !o.passed(step.From, min(step.Step, tenure-1), checked) {
			return false
		}
	}
	return o.shards[shard].tenure >= tenure
}

// lane is one shard's way through an order.
type lane struct {
	*order
	shard   int
	deliver Deliver
	// opening has the Move lines with which a snapshot begins, until its next line.
	opening []changes.Moved
	// others is set until the first batch, if that is of the oldest changes. It has the tenure that each shard will reach.
	others map[int]uint64
}

// take delivers a batch in pieces. Each has its place to resume from before any other shard may pass it,
// so that the places are in order whenever they are saved.
func (l *lane) take(ctx context.Context, b batch) error {
	if err := l.awaitExpiredSteps(ctx, b.firstTenure()); err != nil {
		return err
	}
	for len(b.lines) > 0 {
		piece, _ := changes.CutAtMove(b.lines)
		take := l.takeRows
		if len(piece) == 0 {
			piece, take = b.lines[:bytes.IndexByte(b.lines, '\n')+1], l.takeMove
		}
		resume := b.resume
		b.lines = b.lines[len(piece):]
		if len(b.lines) > 0 {
			resume = resumeAfter(piece)
		}
		if err := take(ctx, piece, resume); err != nil {
			return err
		}
	}
	if err := l.deliver(nil, b.resume); err != nil || b.resume == calls.Snapshot {
		return err
	}
	l.reach(l.shard, b.tenure, l.opening) // a snapshot of no tables has no other lines
	l.opening = nil
	return nil
}

// awaitExpiredSteps stands for the steps before the oldest change, whose sources nothing names.
func (l *lane) awaitExpiredSteps(ctx context.Context, tenure owners.Tenure) error {
	for shard, reaches := range l.others {
		l.reach(l.shard, tenure, nil)
		if err := l.await(ctx, changes.Moved{From: shard, Step: min(tenure, owners.Tenure(reaches))}); err != nil {
			return err
		}
	}
	l.others = nil
	return nil
}

func resumeAfter(lines []byte) string {
	if position := string(changes.LastLine(lines).PositionText()); !inSnapshot(position) {
		return position
	}
	return calls.Snapshot
}

func (l *lane) takeMove(ctx context.Context, line []byte, resume string) error {
	move, err := changes.Line(line).Decode()
	switch {
	case err != nil || move.Moved == nil:
		return ErrNotRouter
	case move.Snapshot:
		l.opening = append(l.opening, *move.Moved)
	case move.Moved.To == l.shard:
		l.reach(l.shard, move.Moved.Step-1, l.opening)
		err = l.await(ctx, *move.Moved)
	default: // after a vouch, this step stands for the lost ones too
		l.reach(l.shard, move.Tenure, l.opening)
	}
	if err != nil {
		return err
	}
	return l.deliver(line, resume)
}

func (l *lane) takeRows(ctx context.Context, lines []byte, resume string) error {
	if l.opening != nil {
		l.reach(l.shard, changes.HeadOf(lines).Tenure, l.opening)
	}
	for _, step := range l.opening {
		if err := l.await(ctx, step); err != nil {
			return err
		}
	}
	l.opening = nil
	err := l.deliver(lines, resume)
	if err == nil && resume == calls.Snapshot { // others need not wait for its end
		l.reach(l.shard, changes.HeadOf(lines).Tenure, nil)
	}
	return err
}
