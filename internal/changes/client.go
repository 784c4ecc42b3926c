package changes

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"time"

	"zoneproof/internal/link"
)

// Purpose is that of a consumer's connection to a node.
const Purpose link.Purpose = "zoneproof-changes/1"

const (
	// Heartbeat is the longest that a node leaves a consumer without a batch.
	Heartbeat = 200 * time.Millisecond
	// A node that misses this many heartbeats is taken for lost.
	silence = 4 * Heartbeat
)

var (
	// ErrGone says that this seat no longer retains all that follows the position.
	// Seats trim their logs separately, so another may have a little more.
	ErrGone = errors.New("the position is no longer retained")
	// ErrElsewhere says that this seat cannot serve the request now.
	ErrElsewhere = errors.New("ask another seat")
	// ErrRefused says that no seat would serve the request.
	ErrRefused = errors.New("the request was refused")
)

// Request says where a stream starts.
type Request struct {
	// After is the last position that the consumer has. Zero means the oldest
	// that is retained.
	After Position `json:"after"`
	// Snapshot asks for the stored rows instead, and then for what follows them.
	// Only the primary serves it. It waits for the writes that are open.
	Snapshot bool `json:"snapshot,omitempty"`
}

// Stream takes over a connection to a node, and delivers batches until an error.
// A batch is valid during the call, which may block for as long as it likes
// except inside a snapshot. Any error but deliver's, ctx's, ErrGone and ErrRefused
// means that the stream should go on at another seat, after the last Through; or
// if that is InSnapshot, with a new snapshot.
func Stream(ctx context.Context, conn net.Conn, request Request, deliver func(Batch) error) error {
	defer link.CloseWith(ctx, conn)()
	if err := json.NewEncoder(conn).Encode(request); err != nil {
		return fmt.Errorf("ask for changes: %w", err)
	}
	reader := bufio.NewReaderSize(impatient{conn}, 64<<10)
	var block Block
	for {
		var err error
		if block, err = ReadBlock(reader, block); err != nil {
			if ctx.Err() != nil {
				return ctx.Err()
			}
			return fmt.Errorf("read changes: %w", err)
		}
		if err = block.Err(); err == nil {
			err = deliver(block.Batch())
		}
		if err != nil {
			return err
		}
	}
}

// impatient fails a read that gets nothing for too long.
type impatient struct{ net.Conn }

func (c impatient) Read(p []byte) (int, error) {
	if err := c.SetReadDeadline(time.Now().Add(silence)); err != nil {
		return 0, err
	}
	return c.Conn.Read(p)
}

var refusals = map[Kind]error{KindGone: ErrGone, KindElsewhere: ErrElsewhere, KindRefused: ErrRefused}

// Err is the refusal that a block holds, if any.
func (b Block) Err() error {
	if err := refusals[b.Kind()]; err != nil {
		return fmt.Errorf("%w: %s", err, b.Body())
	}
	return nil
}
