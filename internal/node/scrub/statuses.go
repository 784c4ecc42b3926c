package scrub

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"zoneproof/internal/node/ledger"
	"zoneproof/internal/postgres/relfile"
	"zoneproof/internal/wal"
)

// RunOnStatuses is Run for pg_xact, which it first has PostgreSQL read. Once it has passed, no fault
// of the disk can make that run of PostgreSQL take a commit for an abort.
func (s Scrub) RunOnStatuses(ctx context.Context) error {
	unread := s.Postgres.LoadStatuses(ctx)
	return cmp.Or(s.begin(func(p *pass) error { return p.statuses(ctx) }), unread)
}

// statuses counts the commits on each page of pg_xact, which has neither LSNs nor checksums.
func (p *pass) statuses(ctx context.Context) error {
	for number, known := range p.Ledger.Commits() {
		if known.Now.LSN <= p.After {
			continue
		}
		name, offset := relfile.StatusPage(number)
		err := p.examineStatus(ctx, name, offset, func(page relfile.Page, redo wal.LSN) (lacks string) {
			known := p.Ledger.CommitsOf(number)
			later := page.Commits(int(known.From))
			if lost := max(known.By(redo)-later, 0) + max(int(known.Earlier)-(page.Commits(0)-later), 0); lost > 0 {
				return fmt.Sprint(lost, " commits")
			}
			return ""
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// multixacts adds up the slots on each page of pg_multixact.
func (p *pass) multixacts(ctx context.Context) error {
	for at, runs := range p.Ledger.Multixacts() {
		if !slices.ContainsFunc(runs, func(run ledger.Run) bool { return run.LSN > p.After }) {
			continue
		}
		name, offset := at.Log.Locate(at.Number)
		err := p.examineStatus(ctx, name, offset, func(page relfile.Page, redo wal.LSN) (lacks string) {
			if slices.ContainsFunc(p.Ledger.MultixactsOf(at), func(run ledger.Run) bool { return run.LSN <= redo && !run.IsIn(at.Log, page) }) {
				return "a multixact"
			}
			return ""
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// examineStatus is examine for a page of pg_xact or pg_multixact, which are always in use.
func (p *pass) examineStatus(ctx context.Context, name string, offset int64, judge func(page relfile.Page, redo wal.LSN) (lacks string)) error {
	return p.examine(ctx, relfile.StatusFile, func(redo wal.LSN, settle func() error) (string, error) {
		if _, err := p.read(ctx, name, offset, p.buffer.page(0)); err != nil {
			return "", err
		}
		if err := settle(); err != nil {
			return "", err
		}
		if lacks := judge(p.buffer.page(0), redo); lacks != "" {
			return fmt.Sprintf("%s lacks %s, in the page at offset %d", name, lacks, offset), nil
		}
		return "", nil
	})
}
