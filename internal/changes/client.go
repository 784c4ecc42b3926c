package changes

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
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
	// Moves says that the consumer allows for rows that move between shards. Any other is refused from the shard's first step on.
	Moves bool `json:"moves,omitempty"`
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
	err := ReadBlocks(bufio.NewReaderSize(Impatient{conn}, 64<<10), func(b Block) error { return deliver(b.Batch()) })
	if errors.Is(err, net.ErrClosed) && ctx.Err() != nil {
		return ctx.Err()
	}
	return err
}

// ReadBlocks yields a node's blocks until an error, which may be its refusal.
func ReadBlocks(r io.Reader, yield func(Block) error) error {
	var block Block
	for {
		var err error
		if block, err = ReadBlock(r, block); err != nil {
			return fmt.Errorf("read changes: %w", err)
		}
		if refusal := refusals[block.Kind()]; refusal != nil {
			return fmt.Errorf("%w: %s", refusal, block.Body())
		}
		if err := yield(block); err != nil {
			return err
		}
	}
}

// Impatient fails a read when the node has missed several heartbeats.
type Impatient struct{ net.Conn }

func (c Impatient) Read(p []byte) (int, error) {
	if err := c.SetReadDeadline(time.Now().Add(silence)); err != nil {
		return 0, err
	}
	return c.Conn.Read(p)
}

var refusals = map[Kind]error{KindGone: ErrGone, KindElsewhere: ErrElsewhere, KindRefused: ErrRefused}

// Refusal is the block that ends a stream for a reason. Any reason but ErrGone and
// ErrRefused arrives as ErrElsewhere.
func Refusal(reason error) Block {
	for kind, refusal := range refusals {
		if errors.Is(reason, refusal) {
			return NewBlock(kind, Tip{}, []byte(strings.Replace(reason.Error(), refusal.Error()+": ", "", 1)))
		}
	}
	return NewBlock(KindElsewhere, Tip{}, []byte(reason.Error()))
}
