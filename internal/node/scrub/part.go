package scrub

import (
	"context"

	"zoneproof/internal/node/ledger"
	"zoneproof/internal/postgres"
	"zoneproof/internal/postgres/relfile"
)

// RunOnPart is Run for a part of a base backup that has just been read. A page that was stale then is
// still so, unless replay has since put an image in its place, as a restore will too (rule 24).
func (s Scrub) RunOnPart(ctx context.Context, part postgres.Extent) error {
	return s.begin(func(p *pass) error {
		for file, length := range p.Ledger.Lengths() {
			for first := uint32(0); first < length; first += relfile.FilePages {
				name, _ := ledger.Locate(file, "", first)
				if !part.Overlaps(name, name) {
					continue
				}
				p.only = func(block uint32) bool { return part.Decides(name, int64(block-first)*relfile.PageBytes) }
				if err := p.relation(ctx, file, first, min(first+relfile.FilePages, length)); err != nil {
					return err
				}
			}
		}
		for folder, scrub := range map[string]func(context.Context) error{"pg_xact/": p.statuses, "pg_multixact/": p.multixacts} {
			if !part.Overlaps(folder, folder+"~") {
				continue
			}
			if err := scrub(ctx); err != nil {
				return err
			}
		}
		return nil
	})
}
