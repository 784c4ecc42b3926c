// Package scrub reads a seat's disk, and finds what is older than its ledger allows (rule 26).
//
// It takes no lock, so a file may change under it. A page counts only if its last change came before a checkpoint that has
// ended, and it is stale only if a second look, which rules out a later change, a truncation and a drop, finds it so too.
package scrub

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"zoneproof/internal/chans"
	"zoneproof/internal/node/ledger"
	"zoneproof/internal/postgres"
	"zoneproof/internal/postgres/relfile"
	"zoneproof/internal/sysmon"
	"zoneproof/internal/wal"
)

// ErrStale marks proof that this seat's data is wrong, whatever its peers hold.
var ErrStale = errors.New("its disk has lost a write")

// Scrub is one reading of the data, of which PostgreSQL must accept connections throughout.
type Scrub struct {
	Postgres *postgres.Instance
	Ledger   *ledger.Keeper
	// CatchUp has the ledger take all the WAL that it may.
	CatchUp func()
	// After leaves out the pages whose last change is no later.
	After wal.LSN
	// BytesPerSecond bounds the reading.
	BytesPerSecond int
	// Urgent, if set, lifts that bound while it holds.
	Urgent func() bool
}

// pass is a Scrub at work.
type pass struct {
	Scrub
	buffer buffer
	// only, if set, picks the blocks of the relation at hand.
	only func(block uint32) bool
	// whole has it read all of each chunk, and got is how many pages the last one had.
	whole bool
	got   int
	// owed is how long it has yet to pause for what it has read.
	owed time.Duration
	// paused is when it last did. A run of short reads keeps all else off the thread.
	paused time.Time
}

// Run ends with ErrStale at the first proof. Any other error proves nothing.
func (s Scrub) Run(ctx context.Context) error {
	return s.begin(func(p *pass) error { return p.all(ctx) })
}

// RunOn is Run for one span's pages, or for all of pg_xact.
func (s Scrub) RunOn(ctx context.Context, span relfile.Span) error {
	return s.begin(func(p *pass) error {
		file, isRelation := ledger.FileAt(span.File)
		if !isRelation {
			return p.statuses(ctx)
		}
		return p.relation(ctx, file, span.First, span.First+relfile.SpanPages)
	})
}

func (s Scrub) begin(work func(*pass) error) error {
	buffer, err := newBuffer()
	if err != nil {
		return err
	}
	defer buffer.free()
	s.CatchUp()
	return work(&pass{Scrub: s, buffer: buffer})
}

func (p *pass) all(ctx context.Context) error {
	if err := p.statuses(ctx); err != nil {
		return err
	}
	if err := p.multixacts(ctx); err != nil {
		return err
	}
	var unread error
	left := p.Ledger.Lengths()
	if state := p.Ledger.State(); p.After == 0 && !state.Seeded {
		unread = p.sow(ctx, state.Since, left)
	}
	for file, length := range left {
		if errors.Is(unread, ErrStale) || ctx.Err() != nil {
			break
		}
		unread = cmp.Or(p.relation(ctx, file, 0, length), unread)
	}
	return errors.Join(unread, ctx.Err())
}

// read is readDisk within the data directory, at the scrub's pace.
func (p *pass) read(ctx context.Context, name string, offset int64, into []byte) (pages int, _ error) {
	const shortestPause = 20 * time.Millisecond
	if p.owed >= shortestPause || time.Since(p.paused) > 2*sysmon.Slack {
		if p.Urgent != nil && p.Urgent() {
			p.owed = 0
		}
		chans.Sleep(ctx, p.owed)
		p.owed, p.paused = 0, time.Now()
	}
	if err := ctx.Err(); err != nil {
		return 0, err
	}
	pages, err := readDisk(p.Postgres.Data.Path(name), offset, into)
	p.owed += time.Duration(max(pages, 1)*relfile.PageBytes) * time.Second / time.Duration(p.BytesPerSecond)
	return pages, err
}

// look reads some pages and judges them, by the checkpoint that began at redo. It calls settle between the two.
type look func(redo wal.LSN, settle func() error) (stale string, _ error)

var errUnlisted = errors.New("the file is not in use")

// examine takes a quick look, and two careful ones if that finds anything. A file that the catalog lacks
// may rightly be behind its WAL: it is being built or dropped, or a crash has left it.
func (p *pass) examine(ctx context.Context, file string, look look) error {
	const looks = 3
	var stale string
	for i := range looks {
		settle := func() error { return nil }
		if i > 0 {
			settle = func() error { return p.settle(ctx, file) }
		}
		redo, err := p.Postgres.Data.Redo()
		if err == nil {
			stale, err = look(redo, settle)
		}
		if err != nil || stale == "" {
			return err
		}
	}
	return fmt.Errorf("%w: %s", ErrStale, stale)
}

// settle waits until the ledger has all the WAL that can have touched the disk, and fails unless a file is in use.
func (p *pass) settle(ctx context.Context, file string) error {
	contents, err := p.Postgres.Contents(ctx)
	if err != nil {
		return err
	}
	if !slices.Contains(contents.Files, file) {
		return errUnlisted
	}
	return p.awaitDisk(ctx)
}

func (p *pass) awaitDisk(ctx context.Context) error {
	end, err := p.Postgres.Data.Position()
	if err != nil {
		return err
	}
	return p.Await(ctx, end)
}

// Await returns once the ledger has reached a position.
func (s Scrub) Await(ctx context.Context, position wal.Position) error {
	const patience, pause = time.Minute, 20 * time.Millisecond
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for s.CatchUp(); s.Ledger.State().Position.Before(position); s.CatchUp() {
		if !chans.Sleep(ctx, pause) {
			return fmt.Errorf("wait for the ledger to reach %s: %w", position, ctx.Err())
		}
	}
	return nil
}

func (p *pass) isDue(entry ledger.Entry, redo wal.LSN) bool {
	return entry.Binds() && p.After < entry.LSN() && entry.LSN() <= redo
}

// entries are those of a chunk, less the ones that the pass leaves out.
func (p *pass) entries(file wal.File, first uint32) [ledger.ChunkPages]ledger.Entry {
	entries := p.Ledger.Entries(file, first)
	for i := range entries {
		if p.only != nil && !p.only(first+uint32(i)) {
			entries[i] = 0
		}
	}
	return entries
}

func (p *pass) relation(ctx context.Context, file wal.File, from, to uint32) error {
	for first := from; first < to; first += ledger.ChunkPages {
		entries := p.entries(file, first)
		if !slices.ContainsFunc(entries[:], func(entry ledger.Entry) bool { return entry.Binds() && entry.LSN() > p.After }) {
			continue
		}
		err := p.examineChunk(ctx, file, first)
		if errors.Is(err, errUnlisted) {
			return nil
		} else if err != nil {
			return err
		}
	}
	return nil
}

func (p *pass) examineChunk(ctx context.Context, file wal.File, first uint32) error {
	return p.examine(ctx, ledger.Path(file), func(redo wal.LSN, settle func() error) (string, error) {
		return p.chunk(ctx, file, first, redo, settle)
	})
}

// chunk is a look. A page with a bad checksum may be a torn reading, and gives a query an error and no wrong row.
func (p *pass) chunk(ctx context.Context, file wal.File, first uint32, redo wal.LSN, settle func() error) (stale string, _ error) {
	before := p.entries(file, first)
	if err := p.readDue(ctx, file, first, before[:], redo); err != nil {
		return "", err
	}
	if err := settle(); err != nil {
		return "", err
	}
	for i, entry := range p.entries(file, first) {
		block, page := first+uint32(i), p.buffer.page(i)
		visibility := p.buffer.page(ledger.ChunkPages + int(block/relfile.MapPages-first/relfile.MapPages))
		switch {
		case entry != before[i] || !p.isDue(entry, redo):
		case entry.Belies(page) && page.IsSound(block):
			return fmt.Sprintf("page %d of %s is missing, blank or older than its last change", block, ledger.Path(file)), nil
		case page.IsHeap() && !page.IsAllVisible() && visibility.MapsAsVisible(block) && page.IsSound(block) && visibility.IsSound(block/relfile.MapPages):
			return fmt.Sprintf("page %d of %s has changed, but is all visible in the table's map", block, ledger.Path(file)), nil
		}
	}
	p.Ledger.SowSums(ctx, file, first, func(i int, entry ledger.Entry) relfile.Page {
		if page := p.buffer.page(i); entry == before[i] && p.isDue(entry, redo) && !entry.Belies(page) {
			return page
		}
		return nil
	}, redo)
	return "", nil
}

// readDue reads a chunk's pages that are due, in runs, and those of the visibility map if the chunk is a table's.
func (p *pass) readDue(ctx context.Context, file wal.File, first uint32, entries []ledger.Entry, redo wal.LSN) error {
	const longestGap = 8
	isTable := false
	for from := 0; from < len(entries); from++ {
		if !p.whole && !p.isDue(entries[from], redo) {
			continue
		}
		last := from
		for next := from + 1; next < min(len(entries), last+longestGap); next++ {
			if p.whole || p.isDue(entries[next], redo) {
				last = next
			}
		}
		name, offset := ledger.Locate(file, "", first+uint32(from))
		var err error
		if p.got, err = p.read(ctx, name, offset, p.buffer.pages(from, last+1)); err != nil {
			return err
		}
		for i := from; i <= last; i++ {
			isTable = isTable || p.isDue(entries[i], redo) && p.buffer.page(i).IsHeap()
		}
		from = last
	}
	maps := p.buffer.pages(ledger.ChunkPages, ledger.ChunkPages+mapPages)
	if !isTable {
		clear(maps)
		return nil
	}
	name, offset := ledger.Locate(file, "_vm", first/relfile.MapPages)
	_, err := p.read(ctx, name, offset, maps)
	return err
}
