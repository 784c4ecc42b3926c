package capture

import (
	"context"
	"encoding/json"
	"time"

	"zoneproof/internal/chans"
)

// A new slot needs three rounds. Later ones grow rare, since something other than a writer is then in its way.
const firstRound, slowestRound = time.Second, time.Minute

// endBlockersSQL counts the backends that it has ended, and lists the parts that only a router can end.
const endBlockersSQL = `SELECT count(pg_terminate_backend(pid, 1000)),
	to_json(ARRAY(SELECT gid FROM pg_prepared_xacts WHERE prepared < now() - interval '1 second')) ` + longWriters

// onLastSlot says that just one seat in reach has a slot, while another is making its own.
func (v view) onLastSlot() bool {
	made, making := 0, 0
	for _, seat := range []state{v.own, v.peers[0], v.peers[1]} {
		switch {
		case seat.Epoch == 0 || seat.Epoch != v.own.Epoch:
		case seat.Confirmed == 0:
			making++
		default:
			made++
		}
	}
	return made == 1 && making > 0
}

// hasten ends the write transactions that keep a second seat from making its slot. For as long as
// they stayed open, a single fault would stop the stream (rule 15).
func (t *term) hasten(ctx context.Context) error {
	for pause, endangered := firstRound, false; ctx.Err() == nil; {
		v, changed := t.board.read()
		if !v.onLastSlot() {
			pause, endangered = firstRound, false
			chans.Await(ctx, changed)
			continue
		}
		if endangered {
			if err := t.endBlockers(ctx); err != nil {
				return err
			}
		}
		chans.Sleep(ctx, pause)
		pause, endangered = min(pause+pause/4, slowestRound), true
	}
	return nil
}

func (t *term) endBlockers(ctx context.Context) error {
	row, err := t.session.row(ctx, endBlockersSQL)
	var parts []string
	if err == nil {
		err = json.Unmarshal([]byte(row[1]), &parts)
	}
	if err != nil {
		return err
	}
	ended := row[0] != "0"
	for _, part := range parts {
		ended = t.Disown != nil && t.Disown(part) || ended
	}
	if ended {
		t.Log.Warn("ended the long write transactions, so that a second seat can make the change stream's slot")
	}
	return t.landmark(ctx)
}
