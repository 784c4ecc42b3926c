// Package copier builds a copy of a running primary's data. It goes on where an earlier try has stopped, takes pages
// from any seat that offers them, and fetches none that the seat's old data has (journal/decisions/copies.md).
//
// As in any base backup, each page is read at some time after a checkpoint, and the WAL from that checkpoint on has an image of each that changes.
// So it doesn't matter which seat a page comes from, if that seat has passed the checkpoint and its log is a part of the copy's.
package copier

import (
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"golang.org/x/sync/errgroup"

	"zoneproof/internal/chans"
	"zoneproof/internal/postgres/datadir"
	"zoneproof/internal/postgres/verify"
	"zoneproof/internal/postgres/workspace"
	"zoneproof/internal/wal"
)

// Peer is a seat that may Serve pages.
type Peer struct {
	Name string
	Dial func(context.Context) (net.Conn, error)
	// Least is the fewest bytes for which it is worth asking.
	Least int64
}

// Options may be zero, for a copy of everything through the primary's PostgreSQL.
type Options struct {
	// Peers are asked in turn for the pages that are still lacking.
	Peers []Peer
	// Era names that of the primary's epoch. No try builds on one of another era, whose positions may mean other WAL.
	Era string
	// Reuse says that nothing is known against the seat's own data.
	Reuse bool
	// Suspect says that something is known against the primary's. No later try then builds on what it has given.
	Suspect func() bool
	// Progress is told how many bytes are left.
	Progress func(left int64)
}

// saveEvery bounds the work that a cut costs, and what a sync can queue ahead of other seats' WAL.
const saveEvery = 500 * time.Millisecond

// Copy is one try.
type Copy struct {
	Options
	ws    *workspace.Workspace
	draft *draft
	// fetched counts the bytes of files that have crossed the network.
	fetched int64
}

// New goes on with what a folder of the workspace holds, if it can.
func New(ws *workspace.Workspace, folder string, options Options) *Copy {
	return &Copy{Options: options, ws: ws, draft: &draft{ws: ws, folder: folder, dir: datadir.In(ws, folder)}}
}

// Fill leaves data that PostgreSQL can start on, with all the WAL that it needs. It is neither verified nor synced.
func (c *Copy) Fill(ctx context.Context, source verify.Source) error {
	conn, err := source.Connect(ctx)
	if err != nil {
		return err
	}
	defer func() { _ = conn.Close(ctx) }()
	p := primary{conn}
	log, err := c.begin(ctx, p)
	if err != nil {
		return err
	}
	walConn, err := source.Connect(ctx)
	if err != nil {
		return err
	}
	defer func() { _ = walConn.Close(ctx) }()

	group, working := errgroup.WithContext(ctx)
	filled := make(chan struct{})
	group.Go(func() error {
		defer close(filled)
		return c.fetchFiles(working, p, log)
	})
	group.Go(func() (err error) {
		for err == nil && chans.SleepUnless(working, saveEvery, filled) && !chans.Closed(filled) {
			err = c.save(working, primary{walConn}, log)
		}
		return err
	})
	if err := group.Wait(); err != nil {
		return err
	}
	return c.finish(ctx, p, log)
}

// Sound counts, for each file, the first pages that were sound and not blank as they came.
func (c *Copy) Sound() map[string]uint32 {
	sound := map[string]uint32{}
	for path, held := range c.draft.Files {
		sound[path] = held.Sound
	}
	return sound
}

// begin returns the primary's log, whose last checkpoint is the primary's own.
func (c *Copy) begin(ctx context.Context, p primary) (datadir.Log, error) {
	if c.draft.load() && c.draft.Era == c.Era {
		log, err := p.settledLog(ctx)
		if err != nil {
			return log, err
		}
		if err = c.draft.resume(log); err == nil {
			c.ws.Log().Info("going on with the last copy", "megabytes", c.draft.bytes>>20)
			if err = c.fetchWAL(ctx, p, log, log.End.LSN); !errors.Is(err, errGone) {
				return log, err
			}
		}
		c.ws.Log().Info("cannot go on with the last copy", "why", err)
	}
	log, err := p.checkpoint(ctx)
	if err != nil {
		return log, err
	}
	return log, c.draft.begin(log, c.Era)
}

// fetchFiles leaves the small files to the end, when the primary gives them and whatever else is lacking.
// Replay removes those that are dropped meanwhile.
func (c *Copy) fetchFiles(ctx context.Context, p primary, log datadir.Log) error {
	if len(c.Peers) > 0 {
		if err := c.fetchPages(ctx, p, log); err != nil {
			return err
		}
	}
	files, err := c.list(ctx, p)
	if err != nil {
		return err
	}
	return p.read(ctx, c.draft.lacking(files), c.taker(files))
}

func (c *Copy) list(ctx context.Context, p primary) ([]entry, error) {
	folders, files, err := p.list(ctx)
	if err != nil {
		return nil, err
	}
	return files, c.draft.makeFolders(folders...)
}

func (c *Copy) fetchPages(ctx context.Context, p primary, log datadir.Log) error {
	files, err := c.list(ctx, p)
	if err != nil {
		return err
	}
	var own *verify.Donor
	if live := datadir.In(c.ws, datadir.Live); c.Reuse && live.Exists() {
		if own, err = verify.NewDonor(live, log, p.files(ctx)); err != nil {
			c.ws.Log().Info("the copy takes nothing from this seat's data", "why", err)
		}
	}
	for _, peer := range c.Peers {
		if totalBytes(files)-c.draft.bytes < peer.Least {
			continue
		}
		asked := Opening{System: log.System, Epoch: log.End.Epoch, Redo: log.Redo}
		err := fetchFrom(ctx, peer, asked, own, c.draft.lacking(mainForks(files)), c.taker(files))
		if err == nil || ctx.Err() != nil {
			return ctx.Err()
		}
		c.ws.Log().Info("a seat gives no more pages", "seat", peer.Name, "err", err)
	}
	return nil
}

// taker stores a piece's content, of which some bytes were fetched. That is nil if the file is gone.
type taker func(at piece, content []byte, fetched int) error

func (c *Copy) taker(files []entry) taker {
	total := totalBytes(files)
	return func(at piece, content []byte, fetched int) error {
		err := c.draft.put(at, content)
		c.fetched += int64(fetched)
		if c.Progress != nil {
			c.Progress(total - c.draft.bytes)
		}
		return err
	}
}

// save fetches the WAL so far, and lets a later try go on from here.
func (c *Copy) save(ctx context.Context, p primary, log datadir.Log) error {
	files := c.draft.snapshot() // before the primary is asked, so that they owe to no later WAL
	now, err := p.positions(ctx, "SELECT pg_current_wal_insert_lsn(), pg_current_wal_flush_lsn()")
	if err == nil {
		err = c.fetchWAL(ctx, p, log, now[1])
	}
	switch {
	case err != nil:
		return err
	case c.Suspect != nil && c.Suspect():
		return Forget(c.draft.dir)
	case len(files) == 0:
		return nil
	}
	return c.draft.save(files, wal.Position{Epoch: log.End.Epoch, LSN: max(now[0], now[1])})
}

var errGone = errors.New("the primary has removed WAL that the copy needs")

// fetchWAL takes the segments that end no later than an LSN.
func (c *Copy) fetchWAL(ctx context.Context, p primary, log datadir.Log, to wal.LSN) error {
	var segments []piece
	for start := c.draft.WAL; start+wal.SegmentBytes <= to; start += wal.SegmentBytes {
		segments = append(segments, piece{Path: segmentPath(log, start)})
	}
	return p.read(ctx, segments, func(at piece, content []byte, _ int) error {
		if len(content) != wal.SegmentBytes {
			return fmt.Errorf("%w: %s", errGone, at.Path)
		}
		c.draft.WAL += wal.SegmentBytes
		return c.draft.write(at, content)
	})
}

// finish has the copy count as consistent only once it has replayed all the WAL that there is now.
func (c *Copy) finish(ctx context.Context, p primary, log datadir.Log) error {
	if err := c.draft.dir.WriteHistories(log, c.draft.Start.Epoch); err != nil {
		return err
	}
	control, _, err := p.control(ctx)
	if err := errors.Join(err, c.draft.write(piece{Path: datadir.ControlFile}, control)); err != nil {
		return err
	}
	end, err := p.positions(ctx, "SELECT pg_logical_emit_message(false, 'zoneproof.segment', ''), pg_switch_wal()")
	if err == nil {
		err = c.fetchWAL(ctx, p, log, (end[1]-1).SegmentStart()+wal.SegmentBytes)
	}
	if err != nil {
		return err
	}
	c.ws.Log().Info("the copy has all its files", "megabytes", c.draft.bytes>>20, "fetched", c.fetched>>20)
	return c.draft.dir.Label(c.draft.Start, c.draft.Checkpoint, wal.Position{Epoch: log.End.Epoch, LSN: end[0]})
}
