package follow

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/jackc/pglogrepl"
)

const (
	// gathering is how long a batch takes in changes, and idling how long it waits for a first one before it only stores the position.
	gathering = 50 * time.Millisecond
	idling    = time.Second

	// A mute stream is renewed after so long, or after so many times as long as it took to begin.
	renewal, renewalFactor = 5 * time.Second, 20

	endless = pglogrepl.LSN(math.MaxUint64)
)

// applier applies each change of the stream exactly once.
type applier struct {
	*attempt
	stream    stream
	batch     batch
	relations map[uint32]*relation
	// read is the position of the last message, which may be one that is applied already, and asOf its time.
	read position
	asOf time.Time
	// inTransaction says that a commit of the source is partly read, and indivisible that no part of it may be committed alone.
	inTransaction, indivisible bool
	// written counts the changes in the cluster's open transaction.
	written int
	// compared says that no comparison is left to find a difference.
	compared bool
	// upTo is the snapshot that the cluster is being brought to, if any. xids are the transactions that the batch has changes of.
	upTo *snapshot
	xids []uint32
	// reader is a session for the originals, once one is needed.
	reader source
	// began is when the stream was asked for, and lasts how long it is to, once that is known.
	began time.Time
	lasts time.Duration
}

// applying reads the stream from the stored position.
func (a *attempt) applying(ctx context.Context, work func(*applier) error) error {
	began := time.Now()
	s, err := openStream(ctx, a.Source, a.cluster.applied.lsn, a.mute)
	if err != nil {
		return err
	}
	defer s.close()
	p := &applier{attempt: a, stream: s, batch: batch{cluster: a.cluster, edits: map[*table]*edits{}}, relations: map[uint32]*relation{}}
	p.began, p.batch.originals = began, p.originals
	defer func() {
		if p.reader.Conn != nil {
			p.reader.close()
		}
	}()
	for _, t := range a.tables {
		for _, l := range t.Leaves {
			p.relations[l.ID] = &relation{table: t, leaf: l}
		}
	}
	return work(p)
}

// applyUntil applies every commit before a place in the WAL, and no other. If that is endless, it returns when the stream is to be renewed.
func (p *applier) applyUntil(ctx context.Context, end pglogrepl.LSN) error {
	for stored := time.Now(); p.read.lsn < end; {
		if err := p.gather(ctx, end); err != nil {
			return err
		}
		if p.batch.changes == 0 && p.written == 0 && p.read.lsn < end && time.Since(stored) < idling {
			continue
		}
		if err := p.flush(ctx); err != nil {
			return err
		}
		if stored = time.Now(); end == endless && p.isDue() {
			break
		}
	}
	return nil
}

// isDue gives a stream longer if the source had to decode much again, as it does beside an old transaction.
func (p *applier) isDue() bool {
	if !p.mute || p.inTransaction || p.read.before(p.cluster.applied) {
		return false
	}
	p.lasts = cmp.Or(p.lasts, max(renewal, renewalFactor*(time.Since(p.began)-idling)))
	return time.Since(p.began) > p.lasts
}

// gather stops within a transaction only if the batch is full.
func (p *applier) gather(ctx context.Context, end pglogrepl.LSN) error {
	for due := time.Now().Add(gathering); p.read.lsn < end && p.batch.changes < p.size.changes && p.batch.bytes < mostBytes; {
		now := time.Now()
		if now.After(due) && !p.inTransaction || ctx.Err() != nil {
			break
		}
		message, err := p.stream.receive(now.Add(gathering))
		if err != nil {
			return err
		}
		received := time.Now()
		if err := p.take(ctx, message); err != nil {
			return err
		}
		due = due.Add(time.Since(received)) // or a few reads of large values would use up a batch's time
	}
	return ctx.Err()
}

func (p *applier) take(ctx context.Context, message any) error {
	switch m := message.(type) {
	case pglogrepl.PrimaryKeepaliveMessage:
		if !p.inTransaction && m.ServerWALEnd > p.read.lsn {
			p.read, p.asOf = position{lsn: m.ServerWALEnd}, m.ServerTime
		}
	case *pglogrepl.BeginMessage:
		p.read, p.asOf, p.inTransaction = position{lsn: m.FinalLSN}, m.CommitTime, true
		p.xids = append(p.xids, m.Xid)
	case *pglogrepl.CommitMessage:
		p.read, p.inTransaction, p.indivisible = position{lsn: m.TransactionEndLSN}, false, false
	case *pglogrepl.RelationMessage:
		if r := p.relations[m.RelationID]; r != nil {
			r.describe(m)
		}
	case *pglogrepl.InsertMessage:
		return p.change(ctx, m.RelationID, nil, m.Tuple)
	case *pglogrepl.UpdateMessage: // which has no old tuple if the key is the same
		return p.change(ctx, m.RelationID, cmp.Or(m.OldTuple, m.NewTuple), m.NewTuple)
	case *pglogrepl.DeleteMessage:
		return p.change(ctx, m.RelationID, m.OldTuple, nil)
	case *pglogrepl.TruncateMessage:
		return p.truncate(ctx, m.RelationIDs)
	}
	return nil
}

// lacking returns a relation unless the cluster has the change at hand, from an earlier batch or in the table's copy.
func (p *applier) lacking(id uint32) *relation {
	if r := p.relations[id]; r != nil && p.cluster.applied.before(p.read) && p.read.lsn >= r.copiedAt {
		return r
	}
	return nil
}

func (p *applier) change(ctx context.Context, id uint32, before, after *pglogrepl.TupleData) error {
	p.read.changes++
	r := p.lacking(id)
	if r == nil {
		return nil
	}
	p.indivisible = p.indivisible || len(r.leaf.Deferrable) > 0
	return p.batch.change(ctx, r, before, after)
}

func (p *applier) truncate(ctx context.Context, ids []uint32) error {
	p.read.changes++
	var leaves []leaf
	for _, id := range ids {
		r := p.lacking(id)
		if r == nil {
			continue
		}
		if p.compared && slices.ContainsFunc(r.Leaves, func(l leaf) bool { return !slices.Contains(ids, l.ID) }) {
			return passingError{fmt.Errorf("%s was truncated after the comparison, and may hold other rows in the cluster", r.leaf.Name)}
		}
		leaves = append(leaves, r.leaf)
	}
	if len(leaves) == 0 {
		return nil
	}
	if err := p.write(ctx); err != nil {
		return err
	}
	p.written++
	return p.batch.truncate(ctx, leaves)
}

func (p *applier) write(ctx context.Context) error {
	changes := p.batch.changes
	p.written += changes
	return p.size.shrinkAfter(changes, p.batch.write(ctx))
}

// flush tells the source only of a position that the cluster has stored.
func (p *applier) flush(ctx context.Context) error {
	if p.cluster.applied.before(p.read) {
		if err := p.write(ctx); err != nil || p.indivisible {
			return err
		}
		if p.written > 0 {
			p.reached(batchWritten)
		}
		if err := p.cluster.commit(ctx, p.read); err != nil {
			return err
		}
		p.size.noteCommit()
	}
	p.tally.add(p.written, p.cluster.applied.lsn, p.asOf)
	p.written, p.xids = 0, p.xids[max(len(p.xids)-1, 0):] // the last may go on
	return p.stream.confirm(p.cluster.applied.lsn)
}
