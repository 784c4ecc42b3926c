package repair

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"

	"zoneproof/internal/chans"
	"zoneproof/internal/cpu"
	"zoneproof/internal/election"
	"zoneproof/internal/postgres"
	"zoneproof/internal/postgres/copier"
	"zoneproof/internal/postgres/quarantine"
)

// worthALink is the smallest copy that is worth a replica's restartpoint, or any link of its own if it can reuse nothing.
const worthALink = 32 << 20

// Yield follows some bytes of a copy, or of WAL for a seat that is far behind. That work takes only the
// CPU that clients leave, but never less than it needs for about 100 MB/s.
func Yield(bytes int) {
	const perByte = 10 * time.Nanosecond
	time.Sleep(cpu.Linger(time.Duration(bytes) * perByte))
}

// YieldFor is Yield for bytes that a peer takes, unless writes wait for that peer.
func (s *Site) YieldFor(taker election.Seat, bytes int) {
	if !look(s, func(v View) bool { return s.writesWaitFor(v, taker) }) {
		Yield(bytes)
	}
}

// writesWaitFor says that this seat leads, and has no fresh replica but perhaps the given one.
func (s *Site) writesWaitFor(v View, peer election.Seat) bool {
	task, third := v.Task(), v.Peer(election.Seats-s.Self-peer)
	return task.Kind == election.Lead && (!third.Present || third.FreshIn != task.Epoch)
}

// AwaitTurn comes before a Copy task's work. A small copy doesn't wait, nor does one without which the shard takes no writes.
func (s *Site) AwaitTurn(ctx context.Context, task election.Task, leader postgres.Source) (leave func(), _ error) {
	const small = 256 << 20
	size := sync.OnceValues(func() (int64, error) { return leader.DataBytes(ctx) })
	for {
		if leave, err := s.Queue.enter(); leave != nil {
			return leave, nil
		} else if err != nil {
			s.Log.Warn("copying out of turn", "err", err)
			return func() {}, nil
		}
		third := look(s, func(v View) Peer { return v.Peer(election.Seats - s.Self - task.Leader) })
		bytes, err := size()
		if err != nil || bytes < small || !third.Present || third.FreshIn != task.Epoch {
			return func() {}, err
		}
		s.Progress.Note("waiting for this machine's other copies", bytes)
		if !chans.Sleep(ctx, Interval) {
			return nil, ctx.Err()
		}
	}
}

// NoteCaughtUp comes in a Follow task. The seat then needs no copy that it had begun.
func (s *Site) NoteCaughtUp() {
	s.Seat.Look(func(View) { s.Health.untried = false })
	if err := s.Postgres.AbandonCopy(); err != nil {
		s.Log.Warn("cannot delete an unfinished copy", "err", err)
	}
}

// CopyOptions says where a Copy task may take its pages from. If a copy has not put the seat on duty, its own pages may be why.
func (s *Site) CopyOptions(task election.Task) copier.Options {
	third := election.Seats - s.Self - task.Leader
	isFit := func(v View) bool {
		peer := v.Peer(third)
		return peer.Present && peer.FreshIn == task.Epoch && !peer.Sick && !peer.Damaged && !peer.Unscrubbed
	}
	fromReplica := func(ctx context.Context) (net.Conn, error) {
		if !look(s, isFit) {
			return nil, errors.New("it is not fresh, well and scrubbed")
		}
		ctx, cancel := context.WithCancel(ctx)
		go func() { // a silent replica ends no task, as a silent leader does
			defer cancel()
			for chans.Sleep(ctx, Interval) && look(s, func(v View) bool { return v.Peer(third).Present }) { //nolint:revive // it only waits
			}
		}()
		conn, err := s.Seat.Dial(ctx, third, copier.Purpose)
		if err == nil {
			context.AfterFunc(ctx, func() { _ = conn.Close() })
		}
		return conn, err
	}
	leader := copier.Peer{Name: s.Names[task.Leader], Dial: func(ctx context.Context) (net.Conn, error) { return s.Seat.Dial(ctx, task.Leader, copier.Purpose) }}
	if !s.Postgres.Data.Exists() {
		leader.Least = worthALink
	}
	return copier.Options{
		Peers: []copier.Peer{
			{Name: s.Names[third], Dial: fromReplica, Least: worthALink},
			leader,
		},
		Era:      fmt.Sprintf("%d/%d", task.Era.Vouch, task.Era.First),
		Reuse:    !task.Stray && Read(s, func(h *Health) bool { return !h.damaged && !h.untried }) && s.Postgres.Quarantine.Standing() == quarantine.Agreed,
		Progress: func(left int64) { s.Progress.Note("copying", left) },
		Suspect: func() bool {
			return look(s, func(v View) bool { return v.Peer(task.Leader).Damaged || v.Peer(task.Leader).Sick })
		},
	}
}

// ServePages is the link.Handler for copier.Purpose.
func (s *Site) ServePages(ctx context.Context, conn net.Conn, name string) error {
	if err := s.Seat.CheckPeer(name); err != nil {
		return err
	}
	taker := election.Seat(slices.Index(s.Names[:], name))
	return copier.Serve(conn, s.Postgres.Data, func(asked copier.Opening) (func(int) error, error) {
		// The task ends before anything rewinds or replaces the data.
		task := look(s, View.Task)
		isFit := func(v View) bool {
			return v.Task() == task && task.Epoch == asked.Epoch &&
				(task.Kind == election.Lead || task.Kind == election.Follow && s.Health.Trouble() == nil && s.Health.Scrubbed())
		}
		stillFit := func(bytes int) error {
			if s.YieldFor(taker, bytes); !look(s, isFit) {
				return fmt.Errorf("this seat has no sound data of epoch %d", asked.Epoch)
			}
			return nil
		}
		if asked.System != s.Postgres.Data.System() {
			return nil, errors.New("this seat's data is of another shard")
		}
		if err := stillFit(0); err != nil {
			return nil, err
		}
		s.Log.Info("giving pages for a copy", "to", name)
		return stillFit, s.Postgres.PassCheckpoint(ctx, asked.Redo)
	})
}
