package link_test

import (
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"zoneproof/internal/link"
)

// narrow takes a millisecond for each 16 KiB that is written.
type narrow struct{ net.Conn }

func (n narrow) Write(data []byte) (written int, err error) {
	for written < len(data) && err == nil {
		var some int
		some, err = n.Conn.Write(data[written:min(written+16<<10, len(data))])
		written += some
		time.Sleep(time.Millisecond)
	}
	return written, err
}

// The sender's pings wait behind its own messages, and the receiver has nothing to say.
func TestALinkThatIsFullIsNotSilent(t *testing.T) {
	for _, messages := range []int{1, 2000} {
		synctest.Test(t, func(t *testing.T) {
			near, far := net.Pipe()
			sender, receiver := link.New(narrow{near}), link.New(narrow{far})
			go drain(sender)
			go drain(receiver)
			sender.Watch()
			for range messages {
				sender.Send(1, make([]byte, 20<<20/messages))
			}
			time.Sleep(5 * time.Second)
			assert.NoError(t, sender.Err())
			assert.Greater(t, receiver.Received(), uint64(20<<20-messages))
			assert.Zero(t, receiver.RoundTrip(), "the wait behind bulk is not the network's")
			assert.NoError(t, sender.Close())
			assert.NoError(t, receiver.Close())
			time.Sleep(time.Second)
		})
	}
}

// laborious runs something in the middle of its encoding, which takes long for a large row.
type laborious func()

func (l laborious) Encode(data []byte, _ link.Version) []byte {
	l()
	return data
}

func TestPingsAreAnsweredWhileAMessageIsEncoded(t *testing.T) {
	near, far := net.Pipe()
	sender, watcher := link.New(near), link.New(far)
	defer sender.Fail(net.ErrClosed)
	go drain(sender)
	go drain(watcher)
	sender.Send(1, laborious(func() {
		watcher.Ping()
		assert.Eventually(t, func() bool { return watcher.Received() > 0 }, time.Minute, time.Millisecond)
	}))
}

func TestAReceiverThatIsBusyForAWhileBlamesNobody(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		busy, peer := link.New(near), link.New(far)
		go drain(peer)
		busy.Watch()
		peer.Watch()
		time.Sleep(3 * link.SilenceLimit)
		assert.NoError(t, busy.Err())
		assert.NoError(t, peer.Err())
		time.Sleep(5 * time.Second)
		assert.Error(t, busy.Err(), "by now it is stuck")
		assert.NoError(t, peer.Close())
	})
}
