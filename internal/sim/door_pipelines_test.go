package sim

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// queueWrite buffers a transaction of one message, and returns what reads its answer.
func (c *client) queueWrite(keys []int) (await func()) {
	op := c.history.begin(keys, true)
	var statements []string
	for _, key := range keys {
		statements = append(statements, fmt.Sprintf(appendSQL, op.number, key))
	}
	c.conn.Frontend().Send(&pgproto3.Query{String: strings.Join(statements, ";")})
	return func() {
		for got := succeeded; ; {
			message, err := c.conn.Frontend().Receive()
			if failure, failed := message.(*pgproto3.ErrorResponse); failed || err != nil {
				c.world.t.Errorf("write %d got %v, %v", op.number, failure, err)
				got = unknown
			}
			if _, ready := message.(*pgproto3.ReadyForQuery); ready || err != nil {
				c.history.end(op, got, nil)
				return
			}
		}
	}
}

func TestAClientThatSendsAheadLeavesAStoppingRouterUnnoticed(t *testing.T) {
	h := simulateBehind(t, 1, func(w *world) {
		w.startDoor()
		w.workload = func(c *client) {
			await := c.queueWrite(c.someKeys(2))
			for began := time.Now(); time.Since(began) < 3*time.Second; {
				next := c.queueWrite(c.someKeys(2))
				assert.NoError(t, c.conn.Frontend().Flush())
				await()
				await = next
			}
			await()
		}
	}, func(w *world, rng *rand.Rand) {
		time.Sleep(300 * time.Millisecond)
		stopRouter(w, rng)
	})
	require.Greater(t, h.count(succeeded), 100)
}

// halfClosed is a connection whose client closes its sending side after a Terminate.
type halfClosed struct {
	net.Conn
	ended bool
}

func (c *halfClosed) Read(into []byte) (int, error) {
	if c.ended {
		return 0, io.EOF
	}
	n, err := c.Conn.Read(into)
	c.ended = bytes.HasSuffix(into[:n], []byte("X\x00\x00\x00\x04"))
	return n, err
}

type halfClosing struct{ net.Listener }

func (l halfClosing) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return &halfClosed{Conn: conn}, err
}

func TestADoorPassesOnTheLastRequestsOfAClient(t *testing.T) {
	h := simulateBehind(t, 1, func(w *world) {
		w.startDoor()
		w.workload = func(c *client) {
			await := c.queueWrite(c.someKeys(1))
			c.conn.Frontend().Send(&pgproto3.Terminate{})
			assert.NoError(t, c.conn.Frontend().Flush())
			await()
			_, err := c.conn.Frontend().Receive()
			assert.Error(t, err, "the door then closes the connection")
			c.hangUp()
			c.conn = nil
		}
	}, func(*world, *rand.Rand) { time.Sleep(50 * time.Millisecond) })
	require.GreaterOrEqual(t, h.count(succeeded), clients)
}
