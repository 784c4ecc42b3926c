package capture

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"zoneproof/internal/changes"
	"zoneproof/internal/chans"
	"zoneproof/internal/link"
	"zoneproof/internal/wal"
)

// Purpose is that of a connection between two seats' logs.
const Purpose link.Purpose = "zoneproof-change-log/1"

// peerRequest asks for a seat's states, or else for its log.
type peerRequest struct {
	States bool
	After  changes.Position
	// Heartbeats are for one that follows a replica. A lost primary ends the term.
	Heartbeats bool
	// Era is the base of the last that the asker's log has. It would misplace the lines of another (rule 14). Earlier releases don't say.
	Era *wal.LSN
	// Notifications asks for those too. Earlier releases neither ask nor send any.
	Notifications bool
}

// ask yields the blocks with which a peer answers, until an error.
func (c *Capture) ask(ctx context.Context, peer int, request peerRequest, yield func(changes.Block) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	conn, err := c.Seat.DialPeer(ctx, peer, Purpose)
	if err != nil {
		return err
	}
	defer link.CloseWith(ctx, conn)()
	if err := json.NewEncoder(conn).Encode(request); err != nil {
		return err
	}
	reader := bufio.NewReader(conn)
	if request.Heartbeats {
		reader.Reset(changes.Impatient{Conn: conn})
	}
	return changes.ReadBlocks(reader, yield)
}

// watch keeps a peer's state on the board.
func (t *term) watch(ctx context.Context, peer int) {
	for pause := firstRetry; ; pause = min(2*pause, relaxedPace) {
		attempt, hangUp := context.WithCancel(ctx)
		t.hangUps[peer].Store(&hangUp)
		_ = t.ask(attempt, peer, peerRequest{States: true}, func(block changes.Block) error { // the seat reports a peer that is down
			var s state
			err := json.Unmarshal(block.Body(), &s)
			t.board.update(func(v *view) { v.peers[peer] = s })
			return err
		})
		hangUp()
		t.board.update(func(v *view) { v.peers[peer].Epoch, v.peers[peer].Consumers, v.peers[peer].Listeners = 0, 0, 0 })
		if !chans.Sleep(ctx, pause) {
			return
		}
	}
}

// LeaderLacksSlot reports whether the primary says that its slot can't continue the log. It needs no term, and waits only briefly.
func (c *Capture) LeaderLacksSlot(ctx context.Context) bool {
	const patience = 2 * time.Second
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	var lacks atomic.Bool
	var asking sync.WaitGroup
	for peer := range c.Seat.Peers() {
		asking.Go(func() {
			_ = c.ask(ctx, peer, peerRequest{States: true}, func(block changes.Block) error { // silence counts as no
				var s state
				if json.Unmarshal(block.Body(), &s) == nil && s.Epoch != 0 && s.Leads {
					lacks.Store(!s.canDecode())
					cancel()
				}
				return ctx.Err()
			})
		})
	}
	asking.Wait()
	return lacks.Load()
}

// copyLog follows a peer's log: from the tip of this one, or else in its place.
func (t *term) copyLog(ctx context.Context, peer int, replace bool) error {
	v, _ := t.board.read()
	tip, _ := t.log.Tip()
	request := peerRequest{After: tip.Through, Heartbeats: !v.peers[peer].Leads, Era: new(t.eras.Load().LastBase()), Notifications: true}
	if replace {
		request.After = changes.Position{}
	}
	notifies, lacking := false, changes.Position{}
	err := t.ask(ctx, peer, request, func(block changes.Block) error {
		t.fed.Store(true)
		switch through := block.Tip().Through; {
		case block.Kind() == changes.KindNotifications:
			if notifies = true; replace {
				lacking = through
				return nil
			}
			return t.copyNotifications(block)
		case replace && through != changes.Position{}:
			if replace = false; request.After.Before(tip.Through) {
				t.Log.Warn("no peer retains the changes that follow this seat's log, so it takes a peer's instead", "tip", tip.Through)
			}
			tip = block.Tip()
			defer t.log.ForgetNotifications(lacking)
			return t.reset(tip)
		case !replace && tip.Through.Before(through):
			if tip = block.Tip(); !notifies {
				t.log.ForgetNotifications(through)
			}
			return t.log.Append(block)
		}
		return nil
	})
	if netErr, ok := errors.AsType[net.Error](err); ok && netErr.Timeout() && request.Heartbeats && ctx.Err() == nil {
		(*t.hangUps[peer].Load())() // its last state is no longer to be trusted
	}
	return err
}

// ServePeer is the link.Handler for Purpose.
func (c *Capture) ServePeer(ctx context.Context, conn net.Conn, name string) error {
	peers := c.Seat.Peers()
	peer := slices.Index(peers[:], name)
	if peer < 0 {
		return fmt.Errorf("%s is not another seat of this shard", name)
	}
	var request peerRequest
	return answer(ctx, conn, &request, func(ctx context.Context, out *outlet) error {
		if request.States {
			return c.sendStates(ctx, out)
		}
		eras := c.eras.Load()
		if request.Era != nil && *request.Era != eras.LastBase() {
			return errors.New("only one of the two seats has learnt of a vouch")
		}
		if request.Heartbeats {
			defer out.beat(ctx)()
		}
		read, send := c.log.Read, c.within(eras, out.sendWith)
		if request.Notifications {
			read, send = c.log.ReadWithNotifications, c.admitting(send)
		}
		reader, err := read(request.After)
		if err != nil {
			return err
		}
		return c.sendLog(ctx, out, eras, send, reader, func(grown <-chan struct{}) error {
			if v, _ := c.board.read(); !v.awaited() && !v.listened() && v.peers[peer].canDecode() && !request.Heartbeats {
				chans.Sleep(ctx, relaxedPace)
			}
			chans.Await(ctx, grown)
			return ctx.Err()
		})
	})
}

func (c *Capture) sendStates(ctx context.Context, out *outlet) error {
	for sent, first := (state{}), true; ; first = false {
		v, changed := c.board.read()
		if first || v.own != sent {
			sent = v.own
			encoded, err := json.Marshal(sent)
			if err := errors.Join(err, out.send(changes.NewBlock(changes.KindState, changes.Tip{}, encoded)), out.flush()); err != nil {
				return err
			}
		}
		if !chans.Await(ctx, changed) {
			return nil
		}
	}
}
