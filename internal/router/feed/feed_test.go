package feed

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/changes"
	"zoneproof/internal/changes/calls"
	"zoneproof/internal/link"
	"zoneproof/internal/owners"
	"zoneproof/internal/router/fleet"
	"zoneproof/internal/topology"
)

// seats is one shard whose log has lines of one size, numbered from 1.
type seats struct {
	sent atomic.Int64
	// accepting, if set, holds dials until it is closed.
	accepting chan struct{}

	mu      sync.Mutex
	sources []fleet.Source
	changed chan struct{}
	seat    [topology.Zones]seat
	asked   []topology.Zone
}

type seat struct {
	// Its log has the lines after dropped, up to has.
	dropped, has uint32
	tenure       owners.Tenure
	refusal      changes.Kind
	silent       bool
	// brief says that it hangs up after one block.
	brief bool
}

const lineBytes = 1 << 10

func at(n uint32) changes.Position { return changes.Position{Commit: 8, Ordinal: n} }

func lineAt(n uint32) string { return fmt.Sprintf("%*d\n", lineBytes-1, n) }

// serve runs a test in a bubble. The router is in zone 0, and the primary in 1.
func serve(t *testing.T, lines uint32, test func(*testing.T, *seats, *Feed)) {
	synctest.Test(t, func(t *testing.T) {
		s := &seats{
			sources: []fleet.Source{{Zone: 0, Current: true}, {Zone: 1, Current: true, Primary: true}, {Zone: 2, Current: true}},
			changed: make(chan struct{}), seat: [topology.Zones]seat{{has: lines}, {has: lines}, {has: lines}},
		}
		f := NewServer(s).Open()
		test(t, s, f)
		f.Close()
		time.Sleep(time.Second) // for the seats to notice
	})
}

func (s *seats) change(change func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	change()
	close(s.changed)
	s.changed = make(chan struct{})
}

func (s *seats) Topology() *topology.Topology {
	return &topology.Topology{Shards: make([]topology.Shard, 1)}
}

func (s *seats) Map() *owners.Map { return owners.Founding(s.Topology()) }

func (s *seats) Sources(int) ([]fleet.Source, <-chan struct{}) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clone(s.sources), s.changed
}

func (s *seats) Dial(_ context.Context, _ int, zone topology.Zone, _ link.Purpose) (net.Conn, error) {
	if s.accepting != nil {
		<-s.accepting
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.asked = append(s.asked, zone)
	near, far := net.Pipe()
	go s.answer(far, zone)
	return near, nil
}

func (s *seats) answer(conn net.Conn, zone topology.Zone) {
	var request changes.Request
	for err := json.NewDecoder(conn).Decode(&request); err == nil; {
		s.mu.Lock()
		seat := s.seat[zone]
		s.mu.Unlock()
		block := changes.NewBlock(changes.KindLines, changes.Tip{Through: at(seat.has), Tenure: seat.tenure}, nil)
		switch next := max(request.After.Ordinal, seat.dropped) + 1; {
		case seat.silent:
			return
		case seat.refusal != 0:
			block = changes.NewBlock(seat.refusal, changes.Tip{}, nil)
		case next <= seat.has:
			if request.After = at(next); request.Snapshot {
				request.After.Commit--
			}
			block = changes.NewBlock(changes.KindLines, changes.Tip{Through: request.After}, []byte(lineAt(next)))
			s.sent.Add(lineBytes)
		default:
			time.Sleep(changes.Heartbeat)
		}
		if _, err = conn.Write(block); seat.brief {
			err = errors.Join(net.ErrClosed, conn.Close())
		}
	}
}

func (s *seats) zonesAsked() []topology.Zone {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clone(s.asked)
}

// read requires exactly the lines after one number and up to another, within 2 s.
func read(t *testing.T, f *Feed, from, to uint32) {
	t.Helper()
	var want, got strings.Builder
	for n := from + 1; n <= to; n++ {
		want.WriteString(lineAt(n))
	}
	for after, start := at(from).String(), time.Now(); after != at(to).String(); {
		lines, next, err := ask(t, f, 0, after)
		require.NoError(t, err)
		require.Less(t, time.Since(start), 2*time.Second)
		got.Write(lines)
		after = next
	}
	require.True(t, want.String() == got.String(), "the lines differ")
}

func ask(t *testing.T, f *Feed, shard int, after string) ([]byte, string, error) {
	answer, err := f.Next(t.Context(), Call{Shard: shard, After: after})
	return answer.Lines, answer.Position, err
}

// code calls Next until it fails.
func code(t *testing.T, f *Feed, shard int, after string) string {
	for range 100 {
		_, next, err := ask(t, f, shard, after)
		if refusal, ok := errors.AsType[*pgconn.PgError](err); ok {
			return refusal.Code
		}
		after = next
	}
	return "none"
}

func TestLeavesItsOwnZoneOnlyWhileThatIsSilentOrBehind(t *testing.T) {
	serve(t, 3, func(t *testing.T, s *seats, f *Feed) {
		read(t, f, 0, 3)
		s.change(func() { s.seat[0].silent, s.seat[1].has = true, 5 })
		read(t, f, 3, 5)
		s.change(func() { s.seat[0] = seat{has: 4} })
		time.Sleep(2 * grudge)
		_, next, err := ask(t, f, 0, at(5).String())
		require.NoError(t, err)
		require.Equal(t, at(5).String(), next, "a seat that is behind takes nobody back")
		s.change(func() { s.sources[0].Current, s.seat[1].has = false, 9 })
		read(t, f, 5, 9)
		require.Equal(t, []topology.Zone{0, 1, 0, 1}, s.zonesAsked())
	})
}

func TestAStalledConsumerCostsOneBatchAndThenNothing(t *testing.T) {
	const lines = 4 * batchBytes / lineBytes
	serve(t, lines, func(t *testing.T, s *seats, f *Feed) {
		first, after, err := ask(t, f, 0, at(0).String())
		require.NoError(t, err)
		time.Sleep(idleLimit / 2)
		require.LessOrEqual(t, int(s.sent.Load()), len(first)+batchBytes+2*lineBytes)
		time.Sleep(idleLimit)
		require.Empty(t, f.readers[0].take().Text)
		require.True(t, f.server.readers.TryAcquire(maxReaders))
		f.server.readers.Release(maxReaders)
		position, err := changes.ParsePosition(after)
		require.NoError(t, err)
		read(t, f, position.Ordinal, lines)
		read(t, f, 1, lines)
	})
}

func TestAPositionIsGoneOnlyIfNoSeatHasIt(t *testing.T) {
	serve(t, 3, func(t *testing.T, s *seats, f *Feed) {
		s.change(func() { s.seat[0].refusal, s.seat[1].refusal = changes.KindGone, changes.KindGone })
		read(t, f, 1, 3)
		s.change(func() { s.seat[2].refusal = changes.KindGone })
		require.Equal(t, calls.CodeGone, code(t, f, 0, at(1).String()))
		s.change(func() { s.seat[1].refusal = changes.KindElsewhere })
		require.Equal(t, calls.CodeRetry, code(t, f, 0, at(1).String()), "the primary may yet have it")
	})
}

func TestReplicasThatOnlyBeatDoNotHideThePrimary(t *testing.T) {
	serve(t, 0, func(t *testing.T, s *seats, f *Feed) {
		s.change(func() {
			s.sources[1], s.sources[2] = s.sources[2], s.sources[1]
			s.seat = [topology.Zones]seat{{brief: true}, {has: 2}, {brief: true}}
		})
		read(t, f, 1, 2)
	})
}

func TestASnapshotNeverMoves(t *testing.T) {
	serve(t, 4*batchBytes/lineBytes, func(t *testing.T, s *seats, f *Feed) {
		_, after, err := ask(t, f, 0, calls.Snapshot)
		require.NoError(t, err)
		require.Equal(t, calls.CodeSnapshotLost, code(t, f.server.Open(), 0, after))
		s.change(func() { s.seat[1].silent = true })
		require.Equal(t, calls.CodeSnapshotLost, code(t, f, 0, after))
		require.Equal(t, []topology.Zone{1}, s.zonesAsked())
	})
}

func TestBadArgumentsAndTooManyReaders(t *testing.T) {
	serve(t, 1, func(t *testing.T, _ *seats, f *Feed) {
		require.Equal(t, calls.CodeBadArgument, code(t, f, 1, ""))
		require.Equal(t, calls.CodeBadArgument, code(t, f, -1, ""))
		require.Equal(t, calls.CodeBadArgument, code(t, f, 0, "yesterday"))
		require.True(t, f.server.readers.TryAcquire(maxReaders))
		require.Equal(t, calls.CodeRetry, code(t, f, 0, ""))
	})
}

func TestAQuietShardTellsItsTenure(t *testing.T) {
	serve(t, 3, func(t *testing.T, s *seats, f *Feed) {
		s.change(func() { s.seat[0].tenure = 7 })
		answer, err := f.Next(t.Context(), Call{After: at(3).String(), Moves: true})
		require.NoError(t, err)
		require.Equal(t, Answer{Position: at(3).String(), Tenure: 7}, answer)
	})
}

func TestANewConsumerStartsAtTheOldestLineOfAnySeat(t *testing.T) {
	serve(t, 10, func(t *testing.T, s *seats, f *Feed) {
		s.change(func() { s.seat[0].dropped, s.seat[1].dropped, s.seat[2].dropped = 9, 5, 2 })
		lines, _, err := ask(t, f, 0, "")
		require.NoError(t, err)
		require.Equal(t, "3", strings.Fields(string(lines))[0])
	})
}
