package archive

import (
	"context"
	"crypto/rand"
	"errors"
	"slices"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/backup"
	"zoneproof/internal/chans"
	"zoneproof/internal/node/duty"
	"zoneproof/internal/node/schema"
	"zoneproof/internal/postgres"
	"zoneproof/internal/stop"
	"zoneproof/internal/wal"
)

// A base backup rests so many times as long as it computes, by whether the shard is being written.
const idleRest, busyRest = 1, 4

var errSick = errors.New("it is sick, or its data is disputed")

// leg is a replica's spell of work on a base backup.
type leg struct {
	*Archive
	shelf    *shelf
	replica  duty.Replica
	request  request
	base     backup.Base
	progress func(backup.Base) error
	seen     wal.LSN
}

func (l *leg) run(ctx context.Context) error {
	reader, err := l.open(ctx)
	if err != nil {
		return err
	}
	if l.base.Parent != "" {
		if reader.Changes, err = l.Postgres.Changes(ctx, l.request.Epoch, lastBase(l.request.Head).Start, l.base.Start); err != nil {
			return err
		}
		// With no summaries a seat reads every page. If it has done so from the start, nothing earlier is needed.
		if reader.Changes == nil && len(l.base.Legs) == 0 {
			l.base.Parent = ""
		}
	}
	l.base.Legs, l.seen = append(slices.Clip(l.base.Legs), backup.Leg{Name: rand.Text()[:12]}), l.replica.Durable()
	reader.PartBytes, reader.Vet = backup.FileBytes, l.Seat.VetPart
	reader.Emit = func(part []byte, next postgres.Cursor) error { return l.put(ctx, part, next) }
	return reader.Read(ctx, postgres.Cursor{Path: l.base.Path, Offset: l.base.Offset})
}

func (l *leg) open(ctx context.Context) (reader *postgres.BaseReader, err error) {
	if len(l.base.Legs) > 0 {
		return l.Postgres.ResumeBase(ctx, l.base.Start)
	}
	if reader, l.base.Start, err = l.Postgres.BeginBase(ctx); err != nil {
		return nil, err
	}
	if head := l.request.Head; l.base.Start < max(head.Start, lastBase(head).Start) {
		return nil, errors.New("its last restartpoint is older than the archive")
	}
	return reader, l.withConn(ctx, func(conn *pgconn.PgConn) (err error) {
		l.base.Owner, err = schema.Owner(ctx, conn)
		return err
	})
}

// put stores a part if the seat has been this primary's replica, and well, all the while that it was read.
// Its pages then owe only to that primary's WAL, and the primary lists it once so much is durable.
func (l *leg) put(ctx context.Context, part []byte, next postgres.Cursor) error {
	shown, err := duty.Wait(ctx, l.replica)
	l.base.End = max(l.base.End, shown, l.Seat.Report().Position.LSN)
	switch {
	case err != nil || chans.Closed(l.replica.Done()):
		return errors.New("it is no longer a replica of this primary")
	case l.Seat.Sick():
		return errSick
	}
	rest := idleRest
	if durable := l.replica.Durable(); durable > l.seen {
		rest, l.seen = busyRest, durable
	}
	own := &l.base.Legs[len(l.base.Legs)-1]
	if err := l.shelf.Put(ctx, l.request.Head.Span.Base(l.base.Name, own.Part(own.Parts)), part, rest); err != nil {
		return err
	}
	own.Parts++
	l.base.Bytes += int64(len(part))
	l.base.Path, l.base.Offset = next.Path, next.Offset
	defer stop.At(stop.AfterPart)
	return l.progress(l.base)
}
