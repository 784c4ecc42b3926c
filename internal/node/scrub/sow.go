package scrub

import (
	"context"

	"zoneproof/internal/node/ledger"
	"zoneproof/internal/postgres/relfile"
	"zoneproof/internal/wal"
)

// sow gives the ledger the pages that are older than itself, as this disk has them. Until
// a checkpoint has begun after since, it leaves that to a later scrub.
func (p *pass) sow(ctx context.Context, since wal.LSN) error {
	start, _, err := p.Postgres.Data.ReplayStart()
	if err != nil || start.LSN < since {
		return err
	}
	contents, err := p.Postgres.Contents(ctx)
	if err == nil {
		err = p.awaitDisk(ctx) // so that the ledger has all that the files' makers did to them
	}
	if err != nil {
		return err
	}
	for _, name := range contents.Files {
		file, ok := ledger.FileAt(name)
		for first, pages := uint32(0), ledger.ChunkPages; ok && pages == ledger.ChunkPages; first += ledger.ChunkPages {
			name, offset := ledger.Locate(file, "", first)
			if pages, err = p.read(ctx, name, offset, p.buffer.pages(0, ledger.ChunkPages)); err != nil {
				return err
			}
			if !p.Ledger.Sow(ctx, file, first, p.seeds(first, pages), start.LSN) {
				return ctx.Err()
			}
		}
	}
	for first := contents.Oldest - contents.Oldest%relfile.StatusesPerPage; first < contents.Ended; first += relfile.StatusesPerPage {
		number := uint32(first) / relfile.StatusesPerPage
		name, offset := relfile.StatusPage(number)
		if _, err := p.read(ctx, name, offset, p.buffer.page(0)); err != nil {
			return err
		}
		if !p.Ledger.SowCommits(ctx, number, p.buffer.page(0), int(min(contents.Ended-first, relfile.StatusesPerPage)), start.LSN) {
			return ctx.Err()
		}
	}
	p.Ledger.NoteSown(ctx, since)
	return nil
}

func (p *pass) seeds(first uint32, pages int) []ledger.Entry {
	seeds := make([]ledger.Entry, pages)
	for i := range seeds {
		if page := p.buffer.page(i); page.IsSound(first + uint32(i)) {
			seeds[i] = ledger.Seed(page)
		}
	}
	return seeds
}
