package capture

import (
	"context"
	"fmt"
	"io"
	"net"
	"strings"
	"time"

	"zoneproof/internal/changes"
	"zoneproof/internal/chans"
)

// notificationsLast is the least time for which a seat serves a notification, and half the most.
const notificationsLast = 5 * time.Minute

// listeners are a [decode.Listeners].
type listeners struct{ *term }

func (l listeners) Any() bool {
	v, _ := l.board.read()
	return v.listened()
}

func (l listeners) Lose(through changes.Position) { l.log.ForgetNotifications(through) }

// Notify first waits until queries see the transactions, since a commit is in the WAL just before that.
func (l listeners) Notify(ctx context.Context, lines []byte, transactions []string) error {
	for shown := len(transactions) == 0; !shown; {
		row, err := l.session.row(ctx, "SELECT bool_and(pg_visible_in_snapshot(id, pg_current_snapshot())) FROM unnest('{"+
			strings.Join(transactions, ",")+"}'::xid8[]) AS id")
		if err != nil {
			return err
		}
		if shown = row[0] == "t"; !shown && !chans.Sleep(ctx, time.Millisecond) {
			return ctx.Err()
		}
	}
	return l.log.Notify(lines)
}

// ageNotifications bounds how far back a listener can have a seat read.
func (c *Capture) ageNotifications(ctx context.Context) {
	for tip, _ := c.log.Tip(); chans.Sleep(ctx, notificationsLast); tip, _ = c.log.Tip() {
		c.log.ForgetNotifications(tip.Through)
	}
}

// ServeListener is the link.Handler for changes.NotificationsPurpose. It doesn't wait for two seats to have the log on disk.
func (c *Capture) ServeListener(ctx context.Context, conn net.Conn, _ string) error {
	var request changes.Request
	return answer(ctx, conn, &request, func(ctx context.Context, out *outlet) error {
		c.board.update(func(v *view) { v.own.Listeners++ })
		defer c.board.update(func(v *view) { v.own.Listeners-- })
		out.tip.Through = request.After
		defer out.beat(ctx)()
		now, _ := c.Seat.Current()
		t := c.term.Load()
		if t == nil || !sameTerm(t.duty, now) {
			return errNotLive
		}
		if request.Snapshot {
			return t.sendPresent(ctx, out)
		}
		after, err := t.locate(ctx, request.After)
		if err != nil {
			return err
		}
		out.reached(after)
		reader, err := c.log.ReadWithNotifications(after)
		if err != nil {
			return err
		}
		eras := c.eras.Load()
		return c.sendLog(ctx, out, eras, c.within(eras, c.notifying(out, after)), reader, c.awaitLines(ctx, after))
	})
}

// notifying sends the notifications that follow a position. Of other blocks, heartbeats tell how far they reach.
func (c *Capture) notifying(out *outlet, after changes.Position) sender {
	return func(block changes.Block, _ *io.SectionReader) error {
		if after.Before(c.log.NotifiedAfter()) {
			return fmt.Errorf("%w: this seat may lack notifications that follow it", changes.ErrGone)
		}
		if block.Kind() != changes.KindNotifications {
			if through := block.Tip().Through.BeforeCommit(); after.Before(through) {
				after = through
				out.reached(through)
			}
			return nil
		}
		var lines []byte
		if lines, after = changes.NotificationsAfter(block.Body(), after); lines == nil {
			return nil
		}
		return out.send(changes.NewBlock(changes.KindLines, changes.Tip{Through: after}, lines))
	}
}

// admitting tells a peer which notifications the log may lack, in an empty block of them: first, and whenever that changes.
func (c *Capture) admitting(send sender) sender {
	var told *changes.Position
	return func(block changes.Block, rest *io.SectionReader) error {
		if after := c.log.NotifiedAfter(); told == nil || *told != after {
			told = &after
			if err := send(changes.NewBlock(changes.KindNotifications, changes.Tip{Through: after}, nil), nil); err != nil {
				return err
			}
		}
		return send(block, rest)
	}
}

// copyNotifications takes a peer's block of them. That peer may lack some which this log has.
func (c *Capture) copyNotifications(block changes.Block) error {
	if len(block.Body()) > 0 {
		return c.log.Notify(block.Body())
	}
	if tip, _ := c.log.Tip(); tip.Through.Before(block.Tip().Through) {
		c.log.ForgetNotifications(block.Tip().Through)
	}
	return nil
}
