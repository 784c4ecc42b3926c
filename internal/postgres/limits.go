package postgres

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"zoneproof/internal/postgres/datadir"
	"zoneproof/internal/wal"
)

func (i *Instance) configureLimits(config Config) error {
	for index, name := range datadir.LimitNames {
		value, err := strconv.ParseUint(strings.TrimSpace(i.settings[name]), 0, 31)
		if err != nil {
			return fmt.Errorf("PostgreSQL's setting %s must be a whole number, not %q", name, i.settings[name])
		}
		i.least[index] = int(value)
	}
	i.most, i.wanted = i.least, i.least
	isConnections := func(name string) bool { return strings.EqualFold(name, datadir.LimitNames[0]) }
	if !slices.ContainsFunc(slices.Collect(maps.Keys(config.Settings)), isConnections) {
		i.most[0] = max(i.most[0], config.Connections)
	}
	return nil
}

// ConfiguredLimits are those that Config asks for. It may be called at any time.
func (i *Instance) ConfiguredLimits() datadir.Limits {
	limits, _ := i.Data.RequiredLimits() // zero if there is no data
	for index := range limits {
		limits[index] = min(max(limits[index], i.least[index]), i.most[index])
	}
	return limits
}

// WantLimits takes the place of the configured limits from the next start on. A
// standby gets more wherever its data requires more.
func (i *Instance) WantLimits(limits datadir.Limits) { i.wanted = limits }

// Limits are those of this run.
func (s *Server) Limits() datadir.Limits { return s.limits }

// Outgrown reports whether replay has met a primary with higher limits, and so stopped.
func (s *Server) Outgrown() bool {
	required, err := s.instance.Data.RequiredLimits()
	return err == nil && !s.limits.Covers(required)
}

// roomForLocks doubles the table of locks after a run that ended for want of it. A promotion holds a prepared
// transaction's locks twice for a moment, so it can need more room than the primary did. That room
// is kept until a run is promoted or stops cleanly. Replicas follow it as they do any higher limit.
func (i *Instance) roomForLocks() datadir.Limits {
	const locks, mostTimes = len(datadir.LimitNames) - 1, 64
	switch last := i.server; {
	case last == nil || last.Err() == nil || last.promoted.Load():
		i.roomier = datadir.Limits{}
	case strings.Contains(last.process.Output(), "FATAL:  out of shared memory"):
		i.roomier[locks] = min(2*last.limits[locks], mostTimes*i.most[locks])
		i.ws.Log().Warn("PostgreSQL's recovery ran out of room for locks", datadir.LimitNames[locks], i.roomier[locks])
	}
	return i.roomier
}

const recoveryFile = dataDir + "/recovery.signal"

// StartPromoted is Start and Promote in one, with the wanted limits even where they are
// lower than required. A standby can't have those, so this is the only way to lower
// them. Follow it with Promoted. PostgreSQL must have replayed all its WAL before it
// stopped, since this recovery doesn't check the change stream's slot for conflicts.
func (i *Instance) StartPromoted(ctx context.Context, epoch wal.Epoch, at wal.Position) (*Server, error) {
	if err := i.prepareRecovery(ctx); err != nil {
		return nil, err
	}
	if err := errors.Join(i.Data.FillHistories(at.Epoch+1, epoch), i.ws.WriteFile(recoveryFile, ""), i.ws.Remove(standbyFile)); err != nil {
		return nil, err
	}
	return i.launch(dataDir, i.wanted, "--hot-standby=off", "--restore-command=false", fmt.Sprint("--recovery-target-timeline=", at.Epoch))
}

// Promoted waits for the end of StartPromoted, and answers as Promote does.
func (s *Server) Promoted(ctx context.Context, epoch wal.Epoch, at wal.Position) (wal.History, error) {
	if err := s.Ready(ctx); err != nil {
		s.Kill()
		return nil, fmt.Errorf("promote to epoch %d with lower limits: %w", epoch, err)
	}
	return s.checkFork(epoch, at)
}
