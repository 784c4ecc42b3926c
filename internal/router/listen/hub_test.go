package listen_test

import (
	"context"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/changes"
	"zoneproof/internal/chans"
	"zoneproof/internal/owners"
	"zoneproof/internal/router/listen"
	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/router/txn/txntest"
	"zoneproof/internal/wal"
)

// shard is a cluster of one, whose nth commit notifies n.
type shard struct {
	owners                *owners.Map
	commits, floor, vouch atomic.Uint64
	streams               atomic.Int32
}

func at(commit uint64) changes.Position { return changes.Reached(wal.LSN(8 * (commit + 1))) }

func (s *shard) Map() *owners.Map       { return s.owners }
func (s *shard) LatestVouch(int) uint64 { return s.vouch.Load() }

func (s *shard) Present(context.Context, int) (changes.Position, error) {
	return at(s.commits.Load()), nil
}

func (s *shard) Notifications(ctx context.Context, _ int, after changes.Position, deliver func([]changes.Notification, changes.Position)) error {
	s.streams.Add(1)
	defer s.streams.Add(-1)
	if after.Before(at(s.floor.Load())) {
		return changes.ErrGone
	}
	for n := uint64(after.Commit/8) + 1; chans.Sleep(ctx, time.Millisecond); {
		for ; n <= s.commits.Load(); n++ {
			payload := strconv.FormatUint(n, 10) + strings.Repeat(" ", 7000)
			deliver([]changes.Notification{{At: changes.Position{Commit: wal.LSN(8 * n), Ordinal: 1}, Channel: "c", Payload: payload}}, at(n))
		}
	}
	return ctx.Err()
}

type listener struct {
	listen.Session
	heard uint64
}

// catchUp requires the notifications to come in order, and returns the code that ends the session, if any.
func (l *listener) catchUp(t *testing.T) string {
	for range 10 {
		time.Sleep(time.Second)
		var out pgmsg.Output
		lost := l.Deliver(&out)
		for m := range pgmsg.Messages(out.Buffer) {
			var n pgproto3.NotificationResponse
			require.NoError(t, n.Decode(m.Body()))
			l.heard++
			require.Equal(t, strconv.FormatUint(l.heard, 10), strings.TrimSpace(n.Payload))
		}
		if lost != nil {
			return lost.Code
		}
	}
	return ""
}

func TestListenersShareAStreamAndMissNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &shard{owners: txntest.NewView(1).Owners}
		hub, closing := listen.NewHub(s, s), []func(){}
		closeAll := sync.OnceFunc(func() {
			for _, end := range closing {
				end()
			}
			time.Sleep(time.Second)
		})
		defer closeAll()
		session := func() *listener {
			l := &listener{Session: hub.NewSession(func() {})}
			closing = append(closing, l.Close)
			return l
		}
		quick, slow, moved, late := session(), session(), session(), session()
		for _, l := range []*listener{quick, slow} {
			require.NoError(t, l.Prepare(t.Context(), []listen.Change{{Channel: "c", Listens: true}}))
			l.End(true)
		}
		bookmark := slow.Keeps(nil)
		s.commits.Store(500) // which is several times what a queue holds
		for _, keep := range bookmark {
			require.True(t, moved.Adopt(keep))
		}
		for _, l := range []*listener{quick, slow, moved} {
			require.Empty(t, l.catchUp(t))
			require.EqualValues(t, 500, l.heard)
		}
		s.commits.Add(1)
		require.Empty(t, quick.catchUp(t))
		require.EqualValues(t, 1, s.streams.Load())

		s.floor.Store(400)
		for _, keep := range bookmark {
			require.True(t, late.Adopt(keep))
		}
		require.Equal(t, "72000", late.catchUp(t))
		require.Empty(t, slow.catchUp(t))
		s.vouch.Add(1)
		require.Equal(t, "72000", slow.catchUp(t))
		closeAll()
		require.Zero(t, s.streams.Load())
	})
}
