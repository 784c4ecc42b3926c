package fleet

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"zoneproof/internal/chans"
	"zoneproof/internal/owners"
	"zoneproof/internal/wire"
)

var errOvertaken = errors.New("another router has come first")

// keepReconciled gives each shard that a vouch has left in doubt its ranges (rule 35).
func (f *Fleet) keepReconciled(ctx context.Context) {
	const longestPause = 2 * time.Second
	for failures := 0; ctx.Err() == nil; failures++ {
		if !slices.ContainsFunc(f.joined(), (*shard).doubtsMap) {
			failures = 0
			select {
			case <-f.owners.doubts:
			case <-ctx.Done():
			}
			continue
		}
		f.trustIfStepless(ctx)
		f.Reconcile(ctx)
		chans.Sleep(ctx, backoff(failures, longestPause))
	}
}

// Reconcile makes one try at that now. Any number of routers may try at once.
func (f *Fleet) Reconcile(ctx context.Context) {
	if !slices.ContainsFunc(f.joined(), (*shard).doubtsMap) {
		return
	}
	if err := f.reconcile(ctx); err != nil {
		f.config.Log.Debug("cannot yet compare the shards' maps after a vouch", "err", err)
	}
}

func (s *shard) doubtsMap() bool {
	v := s.view.Load()
	return v.primary != nil && v.statuses[v.primary.zone].DoubtsMap
}

func (f *Fleet) reconcile(ctx context.Context) error {
	if slices.ContainsFunc(f.joined(), func(s *shard) bool { return s.view.Load().primary == nil }) {
		return ErrNoPrimary // to wait for it would keep the next vouched shard from a witness
	}
	own, doubted, err := f.readMaps(ctx)
	merged := f.Map()
	for i := 0; err == nil && i < len(own); i++ {
		merged, err = merged.Merge(own[i])
	}
	var lost []wire.Consignment
	if err == nil {
		lost, err = f.lostSteps(ctx, own, doubted)
	}
	if err == nil {
		var steps []owners.Step
		for _, c := range lost {
			steps = append(steps, c.Step)
		}
		merged, err = owners.Reconcile(merged, own, doubted, steps)
	}
	for i := 0; err == nil && i < len(doubted); i++ { // in order, so that the first chooses among the routers
		s := f.shard(doubted[i])
		var why string
		if err = s.adoptMap(ctx, merged, own[s.index], lost); errors.Is(err, ErrRefused) {
			why = err.Error()
		}
		s.unrepeated.Store(&why)
	}
	return err
}

func (s *shard) adoptMap(ctx context.Context, merged, own *owners.Map, lost []wire.Consignment) error {
	f, shard := s.fleet, s.index
	call := &wire.AdoptMap{Holdings: merged.Holdings(), Former: own.Tenure(shard)}
	emptied := owners.Except(merged.Ranges(shard), own.Ranges(shard))
	for _, c := range lost {
		if c.To != shard {
			continue
		}
		if err := f.stage(ctx, c); err != nil {
			return err
		}
		call.Lost, emptied = append(call.Lost, c), owners.Except(emptied, []owners.Range{c.Slice})
	}
	answer, err := f.Ask(ctx, shard, wire.Call{AdoptMap: call})
	switch {
	case err != nil:
		return err
	case answer.Fate != wire.Applied:
		return errOvertaken
	case len(emptied) > 0:
		f.config.Log.Warn("a vouch has lost all the rows that had been moved to a shard", "shard", shard, "hashes", fmt.Sprint(emptied))
	}
	f.spawn(s.mendEntries)
	return nil
}

// readMaps fails until every shard has its part of each join, since one that lacks it can't store the whole map (rule 36).
func (f *Fleet) readMaps(ctx context.Context) (own []*owners.Map, doubted []int, err error) {
	answers, err := f.askForMaps(ctx, len(f.joined()))
	if err == nil && len(answers) < len(f.listed()) && !slices.ContainsFunc(answers, func(m *wire.OwnMap) bool { return !m.Doubted }) {
		answers, err = f.askForMaps(ctx, len(f.listed())) // only an added shard may know that it has joined
	}
	if err != nil {
		return nil, nil, err
	}
	for _, answer := range answers {
		f.owners.grow(answer.Joined)
	}
	own = make([]*owners.Map, len(f.joined()))
	for shard := 0; err == nil && shard < len(own); shard++ {
		if shard >= len(answers) || answers[shard].Joined != len(own) {
			return nil, nil, fmt.Errorf("shard %d may lack a join", shard)
		}
		if answers[shard].Doubted {
			doubted = append(doubted, shard)
		}
		own[shard], err = owners.New(answers[shard].Holdings)
	}
	return own, doubted, err
}

func (f *Fleet) askForMaps(ctx context.Context, shards int) ([]*wire.OwnMap, error) {
	ctx, cancel := context.WithTimeout(ctx, MaxWait) // so that none is old by the time that the last comes
	defer cancel()
	answers := make([]*wire.OwnMap, shards)
	return answers, inParallel(shards, func(shard int) error {
		answer, err := f.Ask(ctx, shard, wire.Call{ReadMap: &wire.ReadMap{}})
		answers[shard] = answer.OwnMap
		return err
	})
}
