package vouch

import (
	"context"
	"slices"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/changes"
	"zoneproof/internal/election"
	"zoneproof/internal/node/schema"
	"zoneproof/internal/postgres"
	"zoneproof/internal/wal"
)

// Record allows for WAL that was lost. That may have had changes that consumers have seen, the entries of other shards'
// rows, and DDL that routers remember. All DDL commits on shard 0, so that shard alone keeps its versions from being given again.
func (u *Unrecorded) Record(ctx context.Context, instance *postgres.Instance, winner Winner, evidence func() Evidence) error {
	return withConn(ctx, instance, func(conn *pgconn.PgConn) error { return u.record(ctx, conn, winner, evidence) })
}

// Winner is the seat that records a vouch.
type Winner struct {
	Shard   int
	Seat    election.Seat
	Proof   election.Proof
	History wal.History
	// Refuted says that old disks had passed for proven before the vouch. What the seats knew to be durable may then be no part of the lost history.
	Refuted bool
	// Vouch is the last that it knows of.
	Vouch election.VouchID
}

// mayBeConfirmed says that the third seat's vote would have made the vouch needless, had it been for this winner.
func (u *Unrecorded) mayBeConfirmed(proof election.Proof) bool {
	return !u.Lossy && u.Won == proof.Epoch
}

func (u *Unrecorded) markEntries(ctx context.Context, conn *pgconn.PgConn, winner Winner) error {
	if !u.mayBeConfirmed(winner.Proof) {
		return schema.MarkEntriesLost(ctx, conn)
	}
	third := election.Seats - winner.Seat - winner.Proof.Votes[0].Seat
	return schema.EntriesDoubt{Absent: int(third), Ended: winner.Proof.Position.Epoch}.Begin(ctx, conn)
}

func (u *Unrecorded) record(ctx context.Context, conn *pgconn.PgConn, winner Winner, evidence func() Evidence) error {
	if winner.Refuted {
		evidence = func() Evidence { return Evidence{} }
	}
	date := winner.recordDate(time.Now())
	eras, err := schema.ReadEras(ctx, conn)
	if err != nil {
		return err
	}
	if err := schema.RecordEras(ctx, conn, eras.Begin(evidence().knownDurable(winner, eras), winner.History.Fork(), changes.DateApart(winner.Shard, date))); err != nil {
		return err
	}
	if err := schema.DoubtDeal(ctx, conn); err != nil {
		return err
	}
	if err := schema.DoubtMap(ctx, conn, u.Won == winner.Proof.Epoch && evidence().hasUnvouched(winner)); err != nil {
		return err
	}
	if err := u.markEntries(ctx, conn, winner); err != nil {
		return err
	}
	if u.Lossy { // this stops inserts, so it is not done for a disk that the operator knows to be current
		if err := schema.StopSequences(ctx, conn); err != nil {
			return err
		}
		if err := schema.DoubtCopies(ctx, conn); err != nil {
			return err
		}
		if err := schema.DoubtMarkedTables(ctx, conn); err != nil {
			return err
		}
	}
	if winner.Shard == 0 {
		return schema.RetireVersions(ctx, conn, date)
	}
	return nil
}

// Durable is WAL that a seat knows to be durable, of an epoch in which it was on duty, or that an earlier release saved.
// Among those of one era, an epoch's number has one meaning.
type Durable struct {
	Durable wal.Position
	Era     wal.LSN
	// Unvouched is the seat's present epoch, or zero if it has been vouched for since it was on duty. Release 0.2.0 sends none.
	Unvouched wal.Epoch `cbor:",omitempty"`
}

// Evidence is what a winner and its voters know to be durable.
type Evidence struct {
	Own    Durable
	Voters [election.Seats]Durable
}

// hasUnvouched says that one seat of the election was proven without a vouch. The winner has all that this one ever acknowledged.
func (e Evidence) hasUnvouched(winner Winner) bool {
	proof := winner.Proof
	return len(proof.Votes) == 1 && e.Own.Unvouched == proof.Epoch || // with two votes, an unproven seat can win
		slices.ContainsFunc(proof.Votes, func(vote election.Vote) bool { return vote.Proven && e.Voters[vote.Seat].Unvouched == proof.Epoch })
}

// knownDurable is how much of a winner's WAL any lost history must have shared. The rest may
// be a tail that an election had discarded, as a deposed primary's is.
func (e Evidence) knownDurable(winner Winner, eras changes.Eras) wal.LSN {
	own, known := e.Own, wal.LSN(1) // the zero position is in no era
	for _, w := range append(e.Voters[:], own) {
		if w.Era == own.Era && w.Durable.Epoch <= own.Durable.Epoch { // a later epoch of this history may be a promotion that the vouch has decided
			known = max(known, w.within(winner.History))
		}
	}
	known = min(known, eras.End(own.Era)) // an earlier release may have kept its log through a vouch
	for _, vote := range winner.Proof.Votes {
		if w := e.Voters[vote.Seat]; vote.Kin && w.Era == eras.LastBase() && w.Durable.Epoch <= vote.Position.Epoch {
			known = max(known, w.within(winner.History))
		}
	}
	return known
}

func (w Durable) within(history wal.History) wal.LSN {
	for _, end := range history {
		if end.Epoch == w.Durable.Epoch {
			return min(w.Durable.LSN, end.LSN)
		}
	}
	return 0
}
