package serve

import (
	"context"
	"strconv"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/chans"
	"zoneproof/internal/pulse"
	"zoneproof/internal/waits"
)

// PostgreSQL tells nobody of a short wait for a lock, so those are sampled.
const (
	lockInterval = 200 * time.Millisecond
	// No sample is taken unless some statement has run for this long.
	slowEnough = 2 * time.Millisecond
)

// sampleLocks marks each stream that it finds waiting for a lock.
func (w *lockWaits) sampleLocks(ctx context.Context) {
	for ticks := pulse.NewTicker(ctx, lockInterval).C; chans.Await(ctx, ticks); {
		for st, began := range w.findLocked() {
			st.mu.Lock()
			if st.running != nil && st.locked == 0 && st.sent <= began+waits.Moment(slowEnough) {
				st.locked = max(began, st.sent)
			}
			st.mu.Unlock()
		}
	}
}

// countLock ends a marked wait with its statement. A wait that is shorter than the
// interval stands for the others like it that fell between samples. The caller holds mu.
func (st *stream) countLock() {
	if st.locked != 0 {
		took := max(time.Duration(waits.Now()-st.locked), slowEnough)
		st.server.meters.lock.Add(took, uint64(max((lockInterval+took/2)/took, 1)))
		st.locked = 0
	}
}

// findLocked returns the streams that wait for a lock now, and when each began to.
func (w *lockWaits) findLocked() map[*stream]waits.Moment {
	now, _ := w.server.config.Seat.Current()
	if now.Primary == nil || w.server.meters.postgres.Open() == 0 {
		return nil
	}
	running, slow := map[int]*stream{}, false
	for _, st := range w.server.streams() {
		st.mu.Lock()
		if st.running != nil {
			running[st.running.PID()] = st
			slow = slow || time.Duration(waits.Now()-st.sent) >= slowEnough
		}
		st.mu.Unlock()
	}
	if !slow {
		return nil
	}
	locked, err := withOwn(w.server.own, now, func(ctx context.Context, conn *pgconn.PgConn) (map[*stream]waits.Moment, error) {
		result := conn.ExecParams(ctx, `
			SELECT pid, pg_catalog.date_part('epoch', pg_catalog.clock_timestamp() - waitstart)
			FROM pg_catalog.pg_locks WHERE waitstart IS NOT NULL`, nil, nil, nil, nil).Read()
		locked := map[*stream]waits.Moment{}
		for _, row := range result.Rows {
			pid, _ := strconv.Atoi(string(row[0])) // PostgreSQL printed both
			seconds, _ := strconv.ParseFloat(string(row[1]), 64)
			if st := running[pid]; st != nil {
				locked[st] = waits.Now() - waits.Moment(seconds*float64(time.Second))
			}
		}
		return locked, result.Err
	})
	if err != nil {
		w.server.config.Log.Debug("cannot sample the waits for locks", "err", err)
	}
	return locked
}
