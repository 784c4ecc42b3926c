package archive

import (
	"context"
	"errors"
	"time"

	"zoneproof/internal/chans"
	"zoneproof/internal/wal"
)

// Each seat holds the WAL that the store lacks, so that an outage of the store leaves no gap, whichever seat leads by its end.
// The node drops a hold that passes max_slot_wal_keep_size, as it does a rebuild's.

const (
	holdEvery = 2 * time.Second
	// holdStep is how much a seat writes before it asks how far the archive has got. So an idle one never asks.
	holdStep = 32 << 20
	// summaryLag is more than a working summarizer falls behind, even as it reads all WAL again after a restart.
	summaryLag = 2 << 30
)

// holder is what a seat knows of its hold.
type holder struct {
	*Archive
	run      context.Context // of PostgreSQL
	archived wal.LSN
	from     wal.LSN // where the hold starts, or zero
}

func (a *Archive) keepHolding(ctx context.Context) {
	h := holder{Archive: a}
	for ctx.Err() == nil {
		now, changed := a.Seat.Current()
		if now.Primary == nil && now.Replica == nil {
			chans.Await(ctx, changed)
			continue
		}
		if err := h.hold(ctx, now.Postgres); err != nil {
			a.Log.Debug("will try again to move the hold on WAL for the backups", "err", err)
		}
		chans.Sleep(ctx, holdEvery)
	}
}

func (h *holder) hold(ctx, run context.Context) error {
	own := h.Seat.Report().Position.LSN
	if run == h.run && own < h.archived+holdStep {
		return nil
	}
	if stopped, _ := h.Postgres.LimitSummaries(ctx, summaryLag); stopped { // after an error, the next step tries again
		h.Log.Warn("PostgreSQL is not summarizing its WAL, so until it restarts this seat takes only full base backups")
	}
	s, err := h.open()
	if errors.Is(err, errNoSettings) || h.crowds(own) {
		if err = h.Postgres.ReleaseArchive(ctx); err == nil {
			h.run, h.archived, h.from = run, own, 0
		}
		return err
	}
	if err == nil && run != h.run {
		h.from, err = h.Postgres.HoldForArchive(ctx, 0)
	}
	if err != nil {
		return err
	}
	h.run = run
	_, head, err := s.Newest(ctx, h.Shard)
	if err != nil {
		return err
	}
	// After a vouch, a head that ends later may be of the history that was lost.
	from, err := h.Postgres.HoldForArchive(ctx, min(head.End, own))
	if err == nil {
		h.archived, h.from = min(head.End, own), from
	}
	return err
}

// crowds says that the hold may soon fill the disk.
func (h *holder) crowds(own wal.LSN) bool {
	return h.from != 0 && own > h.from && h.Postgres.RoomForArchive(own-h.from) != nil
}
