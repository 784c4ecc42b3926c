package fleet

import (
	"context"
	"errors"
	"io/fs"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"zoneproof/internal/chans"
	"zoneproof/internal/disk"
	"zoneproof/internal/wal"
	"zoneproof/internal/wire"
)

// This file is a router's part in rule 10. It remembers how far each shard's log has been durable, and
// has every primary check that before it uses it. journal/decisions/sightings.md has the proof.

const (
	sightingsFile, sightingsFormat = "sightings.json", 1
	sightingsInterval              = time.Second
)

// sighting is a wire.Sighting that rises.
type sighting struct {
	term    wire.Term
	durable atomic.Uint64
}

// note ignores a position of another epoch, which a node may give before the status that tells of that. It does nothing to nil.
func (s *sighting) note(epoch wal.Epoch, durable wal.LSN) {
	if s != nil && s.term.Epoch == epoch {
		raise(&s.durable, uint64(durable))
	}
}

func newSighting(seen wire.Sighting) *sighting {
	s := &sighting{term: seen.Term}
	s.durable.Store(uint64(seen.Durable))
	return s
}

// value is zero for nil.
func (s *sighting) value() wire.Sighting {
	if s == nil {
		return wire.Sighting{}
	}
	return wire.Sighting{Term: s.term, Durable: wal.LSN(s.durable.Load())}
}

// checkLog comes before the next view is in use, and so before any request to its primary. The caller holds mu.
func (s *shard) checkLog(old, next *view) {
	switch status := next.primaryStatus(); {
	case next.primary == nil:
	case status.Nonce == 0: // an earlier release, which may have had a vouch with no id
		s.sighting.Store(nil)
	case next.primary != old.primary || status.Nonce != old.primaryStatus().Nonce:
		next.primary.conn.Send(wire.KindCall, wire.Call{CheckLog: new(s.sighting.Load().value())})
	default:
		next.primary.sighting.Load().note(status.Epoch, status.Durable)
	}
}

// noteSighting takes an answer's. That of a new primary replaces the last only if its log holds that.
func (l *nodeLink) noteSighting(answer *wire.Answer) {
	if answer.Holds == nil {
		l.sighting.Load().note(answer.Sighting.Epoch, answer.Sighting.Durable)
		return
	}
	s := l.shard
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.view.Load().primary == l && *answer.Holds == s.sighting.Load().value().Term {
		l.sighting.Store(newSighting(answer.Sighting))
		s.sighting.Store(l.sighting.Load())
	}
}

type keptSightings struct {
	Format  int             `json:"format"`
	Cluster string          `json:"cluster"`
	Shards  []wire.Sighting `json:"shards"`
}

func (f *Fleet) loadSightings() {
	var kept keptSightings
	if err := disk.ReadJSON(filepath.Join(f.config.DataDir, sightingsFile), sightingsFormat, &kept); err != nil {
		if !errors.Is(err, fs.ErrNotExist) {
			f.config.Log.Warn("ignoring the shards' positions on disk", "err", err)
		}
		return
	}
	for i, s := range f.listed() {
		if kept.Cluster == f.Topology().Cluster && i < len(kept.Shards) {
			s.sighting.Store(newSighting(kept.Shards[i]))
		}
	}
}

// keepSightings saves them where a slow disk delays no request, and once more as the router stops.
func (f *Fleet) keepSightings(ctx context.Context) {
	var saved keptSightings
	for running, failing := true, false; running; {
		running = chans.Sleep(ctx, sightingsInterval)
		kept := keptSightings{Format: sightingsFormat, Cluster: f.Topology().Cluster}
		for _, s := range f.listed() {
			kept.Shards = append(kept.Shards, s.sighting.Load().value())
		}
		if slices.Equal(kept.Shards, saved.Shards) {
			continue
		}
		err := disk.WriteJSON(filepath.Join(f.config.DataDir, sightingsFile), kept)
		if err == nil {
			saved = kept
		} else if !failing {
			f.config.Log.Warn("cannot keep the shards' positions", "err", err)
		}
		failing = err != nil
	}
}
