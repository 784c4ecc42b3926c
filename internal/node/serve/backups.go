package serve

import (
	"context"
	"time"

	"zoneproof/internal/node/duty"
	"zoneproof/internal/wal"
	"zoneproof/internal/wire"
)

// Backups is the node's part in those.
type Backups interface {
	TakeBackup(context.Context, wire.TakeBackup) error
	// Unanchored is as in the status. Server.Announce must follow each change.
	Unanchored() string
	Anchor(wire.Anchor)
	RestoreShard(context.Context, wire.RestoreShard) (newest wire.Moment, _ error)
	AwaitRestorable(context.Context, duty.Primary, wal.LSN) error
}

func (m moving) AwaitBackups() error {
	const patience = 8 * time.Second // two rounds of the archive, and less than a router's
	ctx, cancel := context.WithTimeout(m.link, patience)
	defer cancel()
	written, err := vet(ctx, m.duty)
	if err == nil {
		err = m.AwaitAllSeats(ctx)
	}
	if err != nil {
		return err
	}
	return m.server.config.Backups.AwaitRestorable(ctx, m.duty.Primary, written)
}

func answerArchive(ctx context.Context, backups Backups, call *wire.Call) error {
	if call.Anchor != nil {
		backups.Anchor(*call.Anchor)
		return nil
	}
	return backups.TakeBackup(ctx, *call.TakeBackup)
}

func (s *Server) restoreShard(ctx context.Context, call wire.RestoreShard) wire.Answer {
	newest, err := s.config.Backups.RestoreShard(ctx, call)
	if err != nil {
		return verdict(err)
	}
	return wire.Answer{Report: &wire.Report{Backups: &wire.Backups{Newest: newest}}}
}
