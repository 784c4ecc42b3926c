package capture

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"zoneproof/internal/changes"
	"zoneproof/internal/chans"
	"zoneproof/internal/link"
	"zoneproof/internal/owners"
)

const (
	maxRequestBytes = 4 << 10
	requestPatience = 10 * time.Second
)

// answer reads a request and serves it, until the other side goes. Whatever
// error ends that is sent as a refusal.
func answer(ctx context.Context, conn net.Conn, request any, serve func(context.Context, *outlet) error) error {
	out := &outlet{writer: bufio.NewWriterSize(conn, 16<<10)}
	_ = conn.SetReadDeadline(time.Now().Add(requestPatience)) // a closed connection fails the read too
	if err := json.NewDecoder(io.LimitReader(conn, maxRequestBytes)).Decode(request); err != nil {
		return out.refuse(errors.Join(changes.ErrRefused, err))
	}
	_ = conn.SetReadDeadline(time.Time{})

	ctx, cancel := context.WithCancel(ctx)
	var listening sync.WaitGroup
	defer listening.Wait()
	defer link.CloseWith(ctx, conn)()
	listening.Go(func() {
		defer cancel()
		_, _ = io.Copy(io.Discard, conn) // only its end matters
	})
	return out.refuse(serve(ctx, out))
}

// outlet writes blocks to one connection.
type outlet struct {
	// writingSince is in Unix nanoseconds, or zero between writes.
	writingSince atomic.Int64

	mu     sync.Mutex
	writer *bufio.Writer
	// tip is what heartbeats say.
	tip changes.Tip
}

func (o *outlet) write(do func() error) error {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.writingSince.Store(time.Now().UnixNano())
	defer o.writingSince.Store(0)
	return do()
}

// stalled is how long the reader has kept a write waiting.
func (o *outlet) stalled() time.Duration {
	if since := o.writingSince.Load(); since != 0 {
		return time.Since(time.Unix(0, since))
	}
	return 0
}

func (o *outlet) send(block changes.Block) error { return o.sendWith(block, nil) }

// sendWith is a sender.
func (o *outlet) sendWith(block changes.Block, rest *io.SectionReader) error {
	return o.write(func() error {
		if block.Kind() == changes.KindLines {
			o.tip = changes.Tip{Through: block.Tip().Through, Tenure: block.Tip().Tenure}
		}
		_, err := o.writer.Write(block)
		if err == nil && rest != nil {
			_, err = o.writer.ReadFrom(rest)
		}
		return err
	})
}

func (o *outlet) flush() error { return o.write(o.writer.Flush) }

// passed tells of a tenure that began before the consumer's position, as no block may on a quiet shard.
func (o *outlet) passed(tenure owners.Tenure) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.tip.Tenure = max(o.tip.Tenure, tenure)
}

// reached has heartbeats tell of a position.
func (o *outlet) reached(through changes.Position) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.tip.Through = through
}

// beat sends heartbeats until ctx ends or the returned function is called.
func (o *outlet) beat(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var beating sync.WaitGroup
	beating.Go(func() {
		for err := error(nil); err == nil && chans.Sleep(ctx, changes.Heartbeat); {
			err = o.write(func() error {
				_, err := o.writer.Write(changes.NewBlock(changes.KindLines, o.tip, nil))
				return errors.Join(err, o.writer.Flush())
			})
		}
	})
	return func() {
		cancel()
		beating.Wait()
	}
}

func (o *outlet) refuse(reason error) error {
	if reason == nil {
		return nil
	}
	return errors.Join(reason, o.send(changes.Refusal(reason)), o.flush())
}
