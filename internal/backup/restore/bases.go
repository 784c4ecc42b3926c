package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"zoneproof/internal/backup"
	"zoneproof/internal/backup/store"
	"zoneproof/internal/wal"
	"zoneproof/internal/wire"
)

// baseError is the error of a base backup's file that is missing or damaged. An older one may do instead.
type baseError struct {
	error
	name string
}

func (b baseError) Unwrap() error { return b.error }

func blameBase(base backup.Base, err error) error {
	if store.IsBadFile(err) {
		return baseError{err, base.Name}
	}
	return err
}

// requireFiles names one that is missing of those that take a chain of base backups to a position.
func (s *span) requireFiles(ctx context.Context, chain []backup.Base, to wal.LSN) error {
	for _, base := range chain {
		if err := s.RequireParts(ctx, s.head.Span, base); err != nil {
			return blameBase(base, err)
		}
	}
	_, err := s.cover(ctx, chain[len(chain)-1].Start.SegmentStart(), to)
	return err
}

// RequireFiles fails unless a span lists all that a restore to the end of a chain of base backups reads. It needs no key.
func RequireFiles(ctx context.Context, from *store.Store, head backup.Head, chain []backup.Base) error {
	s, err := listSpan(ctx, from, head)
	if err != nil {
		return err
	}
	return s.requireFiles(ctx, chain, chain[len(chain)-1].End)
}

// chooseChain takes the last base backup before the cut that has its files, and none that is known to be bad.
func (s *shard) chooseChain(ctx context.Context, at wire.Moment) ([]backup.Base, error) {
	for i, last := range slices.Backward(s.head.Bases) {
		chain := backup.Chain(s.head.Bases[:i+1])
		if last.End > s.cut || last.Start < s.head.Start || len(chain) == 0 || slices.ContainsFunc(chain, s.isBad) {
			continue
		}
		err := s.requireFiles(ctx, chain, s.cut)
		if bad, ok := errors.AsType[baseError](err); ok {
			s.bad = append(s.bad, bad)
		} else if err != nil {
			return nil, errors.Join(s.flaw(), err)
		} else {
			return chain, nil
		}
	}
	return nil, cmp.Or(s.flaw(), fmt.Errorf("%s cannot be restored: shard %d has no base backup from before then", at, s.number))
}

func (s *shard) isBad(base backup.Base) bool {
	return slices.ContainsFunc(s.bad, func(bad baseError) bool { return bad.name == base.Name })
}

func (s *shard) flaw() (err error) {
	for _, bad := range s.bad {
		err = errors.Join(err, bad.error)
	}
	return err
}

// Flaws names the bad files for which the plan has turned to older base backups.
func (p *Plan) Flaws() (err error) {
	for i := range p.shards {
		err = errors.Join(err, p.shards[i].flaw())
	}
	return err
}

// Try calls use with a shard's order. While that meets a bad base backup, it gives the order an older one, and calls it again.
func (p *Plan) Try(ctx context.Context, i int, use func(backup.Order) error) error {
	for {
		err := use(p.Orders[i])
		bad, ok := errors.AsType[baseError](err)
		if !ok {
			return err
		}
		s := &p.shards[i]
		s.bad = append(s.bad, bad)
		chain, err := s.chooseChain(ctx, wire.MomentOf(p.At))
		if err != nil {
			return err
		}
		p.Orders[i].Head.Bases = chain
	}
}
