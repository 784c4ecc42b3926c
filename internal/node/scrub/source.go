package scrub

import (
	"context"

	"zoneproof/internal/node/ledger"
)

// RunOnSource is Run for the first pages of a relation, given the path of its first file.
func (s Scrub) RunOnSource(ctx context.Context, path string, pages uint32) error {
	file, _ := ledger.FileAt(path) // a ledger has nothing of any other file
	return s.begin(func(p *pass) error { return p.relation(ctx, file, 0, min(pages, p.Ledger.Length(file))) })
}
