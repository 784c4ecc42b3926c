package backend

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"zoneproof/internal/wire"
)

const (
	// LargeBytes is the size past which a message needs room. It has that until
	// the next one is read.
	LargeBytes = 1 << 20
	roomBytes  = 2 * wire.MaxMessageBytes
	roomWait   = 2 * time.Second
)

// ErrNoRoom says that PostgreSQL began a large message while too many others were on their way.
var ErrNoRoom = errors.New("the shard is sending too many large rows")

// room is a pool's memory for large messages.
type room struct {
	bytes   *semaphore.Weighted
	waiters atomic.Int64
}

func (r *room) await(ctx context.Context, bytes int64) bool {
	ctx, cancel := context.WithTimeout(ctx, roomWait)
	defer cancel()
	r.waiters.Add(1)
	defer r.waiters.Add(-1)
	return r.bytes.Acquire(ctx, bytes) == nil
}

// RoomIsWanted reports whether a backend waits for room for a large message.
func (p *Pool) RoomIsWanted() bool { return p.room.waiters.Load() > 0 }

// HoldsRoom reports whether the last message read was large. Any goroutine may call it.
func (c *Conn) HoldsRoom() bool { return c.share.bytes.Load() > 0 }

// share is one backend's part of the room that a pool has for large messages.
type share struct {
	room  *room
	bytes atomic.Int64
}

func (s *share) reserve(ctx context.Context, size int) error {
	if size <= LargeBytes {
		return nil
	}
	if !s.room.bytes.TryAcquire(int64(size)) && !s.room.await(ctx, int64(size)) {
		return ErrNoRoom
	}
	s.bytes.Store(int64(size))
	return nil
}

func (s *share) release() {
	if s.bytes.Load() > 0 {
		s.room.bytes.Release(s.bytes.Swap(0))
	}
}
