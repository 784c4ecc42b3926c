package scrub

import (
	"context"
	"errors"

	"zoneproof/internal/node/ledger"
	"zoneproof/internal/postgres/relfile"
	"zoneproof/internal/wal"
)

// sow gives the ledger the pages that are older than itself, as this disk has them. It scrubs each relation in the same
// reading, and takes it out of left. Until a checkpoint has begun after since, it leaves the sowing to a later scrub.
func (p *pass) sow(ctx context.Context, since wal.LSN, left map[wal.File]uint32) error {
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
		if file, ok := ledger.FileAt(name); ok {
			if sown, err := p.sowRelation(ctx, file, left[file], start.LSN); !sown {
				return err
			}
			delete(left, file)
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

// sowRelation reads to the end of the file, or to the ledger's length if that is more.
func (p *pass) sowRelation(ctx context.Context, file wal.File, length uint32, redo wal.LSN) (sown bool, _ error) {
	p.whole = true
	defer func() { p.whole = false }()
	for first := uint32(0); first == 0 || p.got == ledger.ChunkPages || first < length; first += ledger.ChunkPages {
		if err := p.examineChunk(ctx, file, first); errors.Is(err, errUnlisted) {
			break
		} else if err != nil || !p.Ledger.Sow(ctx, file, first, p.seeds(first, p.got), redo) {
			return false, err
		}
	}
	return true, nil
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
