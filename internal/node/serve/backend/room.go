package backend

import (
	"context"
	"errors"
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

// share is one backend's part of the room that a pool has for large messages.
type share struct {
	room  *semaphore.Weighted
	bytes int64
}

func (s *share) reserve(ctx context.Context, size int) error {
	if size <= LargeBytes {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, roomWait)
	defer cancel()
	if s.room.Acquire(ctx, int64(size)) != nil {
		return ErrNoRoom
	}
	s.bytes = int64(size)
	return nil
}

func (s *share) release() {
	if s.bytes > 0 {
		s.room.Release(s.bytes)
		s.bytes = 0
	}
}
