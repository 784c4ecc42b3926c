package archive

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"slices"

	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sync/errgroup"

	"zoneproof/internal/backup"
	"zoneproof/internal/backup/store"
	"zoneproof/internal/chans"
	"zoneproof/internal/cpu"
	"zoneproof/internal/node/duty"
	"zoneproof/internal/node/schema"
	"zoneproof/internal/postgres"
	"zoneproof/internal/stop"
	"zoneproof/internal/wal"
)

// On full cores, a base backup rests so many times as long as it computes, by whether the shard is being written.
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
	return l.storeParts(ctx, reader)
}

// storeParts has several under way, and lists each only after all that came before it.
func (l *leg) storeParts(ctx context.Context, reader *postgres.BaseReader) error {
	atOnce := partsAtOnce(cpu.Cores(), l.Postgres.CacheBytes())
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(atOnce)
	own, name, count := l.base.Legs[len(l.base.Legs)-1], l.base.Name, 0
	last := make(chan struct{})
	close(last)
	reader.PartBytes, reader.Emit = backup.FileBytes, func(part postgres.BasePart) error {
		file, rest := l.request.Head.Span.Base(name, own.Part(count)), l.rest(atOnce)
		turn, listed := last, make(chan struct{})
		last, count = listed, count+1
		group.Go(func() error {
			end, err := l.put(ctx, file, part, rest)
			if err != nil || !chans.Await(ctx, turn) {
				return cmp.Or(err, ctx.Err())
			}
			if err = l.list(part, end); err == nil {
				close(listed)
			}
			return err
		})
		return ctx.Err()
	}
	unread := reader.Read(ctx, postgres.Cursor{Path: l.base.Path, Offset: l.base.Offset})
	return cmp.Or(group.Wait(), unread)
}

// partsAtOnce keeps them within an eighth of the seat's spare memory, if that is known. With its garbage, each takes four times its size.
func partsAtOnce(cores int, cacheBytes int64) int {
	parts := min(cores, store.Writers)
	if cacheBytes > 0 {
		parts = min(parts, int(cacheBytes/8/(4*backup.FileBytes)))
	}
	return max(parts, 1)
}

// rest lets each part take half a core while the machine has some to spare. On a full one, they share what a single part would get.
func (l *leg) rest(atOnce int) int {
	alone := idleRest
	if durable := l.replica.Durable(); durable > l.seen {
		alone, l.seen = busyRest, durable
	}
	shared := (alone+1)*atOnce - 1
	return idleRest + int(cpu.Pressure()*float64(shared-idleRest))
}

func (l *leg) open(ctx context.Context) (reader *postgres.BaseReader, err error) {
	if len(l.base.Legs) > 0 {
		return l.Postgres.ResumeBase(ctx, max(l.base.Start, l.request.Imaged))
	}
	if reader, l.base.Start, err = l.Postgres.BeginBase(ctx); err != nil {
		return nil, err
	}
	if head := l.request.Head; l.base.Start < max(head.Start, lastBase(head).Start) {
		return nil, errors.New("its last restartpoint is older than the archive")
	}
	if l.base.Start < l.request.Imaged {
		return nil, errors.New("its last restartpoint is older than the primary's checkpoint")
	}
	return reader, l.withConn(ctx, func(conn *pgconn.PgConn) (err error) {
		l.base.Owner, err = schema.Owner(ctx, conn)
		return err
	})
}

// put stores a part if the seat has been this primary's replica, and well, all the while that it was read.
// Its pages then owe only to that primary's WAL, up to end, and the primary lists it once so much is durable.
func (l *leg) put(ctx context.Context, file string, part postgres.BasePart, rest int) (end wal.LSN, _ error) {
	if err := l.Seat.VetPart(ctx, part.Extent); err != nil {
		return 0, err
	}
	shown, err := duty.Wait(ctx, l.replica)
	end = max(shown, l.Seat.Report().Position.LSN)
	switch {
	case err != nil || chans.Closed(l.replica.Done()):
		return 0, errors.New("it is no longer a replica of this primary")
	case l.Seat.Sick():
		return 0, errSick
	}
	return end, l.shelf.Put(ctx, file, part.Content, rest)
}

// list tells the primary of a part that is stored.
func (l *leg) list(part postgres.BasePart, end wal.LSN) error {
	l.base.Legs[len(l.base.Legs)-1].Parts++
	l.base.End, l.base.Bytes = max(l.base.End, end), l.base.Bytes+int64(len(part.Content))
	l.base.Path, l.base.Offset = part.Next.Path, part.Next.Offset
	defer stop.At(stop.AfterPart)
	return l.progress(l.base)
}
