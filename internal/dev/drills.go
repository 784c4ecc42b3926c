package dev

import (
	"context"
	"fmt"
	"slices"
	"time"

	"zoneproof/internal/dev/faultydisk"
	"zoneproof/internal/dev/network"
	"zoneproof/internal/dev/proctree"
)

const drillTimeout = 30 * time.Second

// drill fails the shards over in turn, except while a fault is in force.
func (s *Supervisor) drill() {
	for turn := 0; s.layout.Drills > 0; {
		select {
		case <-s.ctx.Done():
			return
		case <-time.After(s.layout.Drills):
		}
		s.mu.Lock()
		faulty := slices.ContainsFunc(s.children, s.faulty)
		s.mu.Unlock()
		if !faulty {
			s.switchOver(turn%s.layout.Shards, s.urls[turn%len(s.urls)])
			turn++
		}
	}
}

func (s *Supervisor) switchOver(shard int, url string) {
	ctx, cancel := context.WithTimeout(s.ctx, drillTimeout)
	defer cancel()
	start := time.Now()
	err := execute(ctx, url, fmt.Sprintf("SELECT zoneproof.switchover(%d)", shard))
	switch {
	case err == nil:
		s.log.Info("planned failover", "shard", shard, "took", time.Since(start).Round(time.Millisecond))
	case s.ctx.Err() == nil:
		s.log.Warn("a planned failover did not happen", "shard", shard, "err", err)
	}
}

// faulty says that a fault is in force on a child. The caller holds mu.
func (s *Supervisor) faulty(c *child) bool {
	return c.id.State() != proctree.Running || c.postgresPaused || c.disk.Condition() != faultydisk.Sound || s.rules.On(c.host) != network.Fault{}
}
