package frontend

import (
	"crypto/rand"
	"crypto/subtle"
	"encoding/binary"
	"math"
	mathrand "math/rand/v2"
	"sync"
	"sync/atomic"

	"github.com/jackc/pgx/v5/pgproto3"

	"zoneproof/internal/router/activity"
)

// The lengths of a cancel key's secret in protocols 3.0 and 3.2.
const shortSecretBytes, longSecretBytes = 4, 32

// processBytes is the length of the process ID that comes before the secret.
const processBytes = 4

// A process ID, modulo routerSlots, is the index of its router.
const routerSlots = activity.RouterSlots

// cancelKeys finds a session by the process ID that it was given.
type cancelKeys struct{ sessions sync.Map }

type cancelKey struct {
	secret []byte
	client *Client
}

// register queues the client's key for it, and returns what revokes the key.
func (k *cancelKeys) register(c *Client, router int) (revoke func()) {
	key := &cancelKey{secret: make([]byte, shortSecretBytes), client: c}
	if c.minor >= newestMinor {
		key.secret = make([]byte, longSecretBytes)
	}
	_, _ = rand.Read(key.secret) // it never fails
	for {
		process := (1+(firstProcess+processes.Add(1))%(math.MaxInt32/routerSlots))*routerSlots + uint32(router%routerSlots)
		if _, taken := k.sessions.LoadOrStore(process, key); !taken {
			c.PID = process
			k.announce(c, key.secret)
			return func() { k.sessions.Delete(process) }
		}
	}
}

// Pids come in turn, since a node takes one that it has seen lately for the same session.
var (
	firstProcess = mathrand.Uint32()
	processes    atomic.Uint32
)

// announce tells a door too. A client keeps its first key, however often its session moves.
func (k *cancelKeys) announce(c *Client, secret []byte) {
	if c.Lane != nil {
		request := append(binary.BigEndian.AppendUint32(nil, c.PID), secret...)
		c.Lane.Welcome(c.Role, request, func() { k.cancel(request) })
	}
	if c.Lane == nil || !c.Lane.TakesOver() {
		c.Send(&pgproto3.BackendKeyData{ProcessID: c.PID, SecretKey: secret})
	}
}

// cancel acts on the body of a CancelRequest, and says whether the key is known.
func (k *cancelKeys) cancel(request []byte) bool {
	if len(request) < processBytes {
		return false
	}
	found, _ := k.sessions.Load(binary.BigEndian.Uint32(request))
	key, ok := found.(*cancelKey)
	if !ok || subtle.ConstantTimeCompare(key.secret, request[processBytes:]) != 1 {
		return false
	}
	if cancel := key.client.onCancel.Load(); cancel != nil {
		(*cancel)()
	}
	return true
}
