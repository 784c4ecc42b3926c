package capture

import (
	"bufio"
	"encoding/json"
	"errors"
	"io"
	"net"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/changes"
	"zoneproof/internal/changes/logfile"
	"zoneproof/internal/wal"
)

func TestAConsumerGetsOnlyWhatTwoSeatsHaveFlushed(t *testing.T) {
	has, lacks := seat(8, 800, 80), seat(8, 792, 80)
	for v, want := range map[view]error{
		{own: has}: errNotLive,
		{own: has, peers: [2]state{lacks, lacks}}:       errNotLive,
		{own: lacks, peers: [2]state{has, lacks}}:       errNotLive,
		{own: has, peers: [2]state{lacks, absent(has)}}: nil,
		{own: lacks, peers: [2]state{has, has}}:         nil,
	} {
		c, sent := &Capture{board: &board{view: v}}, false
		send := c.onceSecured(&outlet{writer: bufio.NewWriter(io.Discard)}, func(<-chan struct{}) error { return errNotLive },
			func(changes.Block, *io.SectionReader) error { sent = true; return nil })
		require.ErrorIs(t, send(changes.NewBlock(changes.KindLines, changes.Tip{Through: has.Flushed}, nil), nil), want, "%+v", v)
		require.Equal(t, want == nil, sent, "%+v", v)
	}
}

type namedPeers struct{ Seat }

func (namedPeers) Peers() [2]string { return [2]string{"b", "c"} }

func TestNoPeerGetsTheLinesOfAnEraThatItDoesNotKnow(t *testing.T) {
	c, err := Open(Config{Dir: filepath.Join(t.TempDir(), "changes"), Limits: logfile.DefaultLimits, Seat: namedPeers{}})
	require.NoError(t, err)
	var serving sync.WaitGroup
	t.Cleanup(func() {
		serving.Wait()
		require.NoError(t, c.Close())
	})
	require.NoError(t, c.log.Reset(changes.Tip{Through: changes.Reached(8)}))
	follow := func(era wal.LSN, yield func(changes.Block) error) error {
		near, far := net.Pipe()
		defer func() { _ = near.Close() }()
		serving.Go(func() { _ = c.ServePeer(t.Context(), far, "b") })
		require.NoError(t, json.NewEncoder(near).Encode(peerRequest{Era: &era}))
		return changes.ReadBlocks(near, yield)
	}
	const base = 1 << 40
	errServed := errors.New("served")
	require.ErrorIs(t, follow(0, func(block changes.Block) error {
		if block.Tip().Through != changes.Reached(8) {
			return errServed
		}
		c.eras.Store(&changes.Eras{{Start: 8, Base: base}})
		return c.log.Append(changes.NewBlock(changes.KindLines, changes.Tip{Through: changes.Reached(16)}, nil))
	}), changes.ErrElsewhere, "on a link from before the vouch")
	served := func(changes.Block) error { return errServed }
	require.ErrorIs(t, follow(0, served), changes.ErrElsewhere, "on a new link")
	require.ErrorIs(t, follow(base, served), errServed)
}

// A consumer that heard of a tenure too early would let a step's target overtake its source.
func TestASeatThatWasLateToLearnOfAVouchTellsOfNoTenureThatItHasNotSent(t *testing.T) {
	c, err := Open(Config{Dir: filepath.Join(t.TempDir(), "changes"), Limits: logfile.DefaultLimits, Seat: namedPeers{}})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, c.Close()) })
	require.NoError(t, c.log.Reset(changes.Tip{Through: changes.Reached(8)}))
	known, later := c.eras.Load(), &changes.Eras{{Start: 8, Base: 1 << 40}}
	after, err := vet(t.Context(), nil, 0, *known, later.Show(changes.Reached(16)))
	require.NoError(t, err)
	reader, err := c.log.Read(after)
	require.NoError(t, err)

	out := &outlet{writer: bufio.NewWriter(io.Discard)}
	err = c.sendLog(t.Context(), out, known, c.within(known, out.sendWith), reader, func(<-chan struct{}) error {
		if c.eras.Swap(later) == later {
			return errors.New("the consumer is still kept waiting")
		}
		return c.log.Append(changes.NewBlock(changes.KindLines, changes.Tip{Through: changes.Reached(24), Tenure: 1}, nil))
	})
	require.Zero(t, out.tip.Tenure)
	require.ErrorIs(t, err, errNewEra)
}
