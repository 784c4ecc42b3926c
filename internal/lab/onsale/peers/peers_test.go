package peers

import (
	"errors"
	"io"
	"math"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestClockGivesOnlyWhatItsProbesProve(t *testing.T) {
	c := Clock{{Sent: 10, Reading: 1000, Received: 20}, {Sent: 30, Reading: 1001, Received: 90}, {Sent: 95, Reading: 5000, Received: 99}}
	for local, want := range map[time.Duration][2]time.Duration{
		15: {math.MinInt64, 1001}, 25: {1000, 1001}, 50: {1000, 5000}, 92: {1001, 5000}, 97: {1001, math.MaxInt64},
	} {
		assert.Equal(t, want, [2]time.Duration{c.Earliest(local), c.Latest(local)}, "at %d", local)
	}
	mean, longest := c.Gaps()
	assert.Equal(t, []time.Duration{2000, 3999}, []time.Duration{mean, longest})
}

func freeAddress(t *testing.T) string {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	require.NoError(t, listener.Close())
	return listener.Addr().String()
}

func TestPartOfAnAnswerIsAnError(t *testing.T) {
	g, err := Join(t.Context(), []string{freeAddress(t)}, 0, time.Minute)
	require.NoError(t, err)
	defer g.Close()
	g.Serve("half", func(w http.ResponseWriter, _ *http.Request) error {
		_, err := w.Write(make([]byte, 1<<20))
		return errors.Join(err, errors.New("the disk failed"))
	})
	assert.ErrorIs(t, g.Fetch(t.Context(), 0, "half", func(io.Reader) error { return nil }), io.ErrUnexpectedEOF)
}

func TestAMachineThatNeverStartsIsNamed(t *testing.T) {
	_, err := Join(t.Context(), []string{freeAddress(t), freeAddress(t)}, 0, time.Second)
	assert.ErrorContains(t, err, "start the same command on every load machine")
	assert.ErrorContains(t, err, "load machine 1")
}
