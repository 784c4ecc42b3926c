package serve

import (
	"context"
	"maps"
	"slices"
	"strconv"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/chans"
	"zoneproof/internal/node/duty"
	"zoneproof/internal/node/schema"
	"zoneproof/internal/node/transfer"
	"zoneproof/internal/wire"
)

// A listing of blocks is followed by a rest of listingRest times its length, up to longestListingRest.
// A crowd's searches would otherwise keep a core busy.
const listingRest, longestListingRest = 4, 100 * time.Millisecond

// lockWaits tells who waits for whose locks.
type lockWaits struct {
	server   *Server
	listings chans.Rounds[struct{}, []wire.Block]
	// rested is when the next may begin. It belongs to the one that is under way.
	rested time.Time
}

// noteWaiting marks a stream as a part of a transaction that is waiting, here or elsewhere.
func (p *peer) noteWaiting(waits *wire.Waiting) {
	p.server.prepared.Renew(p.conn, waits)
	st := p.stream(waits.Stream)
	if st == nil {
		return
	}
	st.mu.Lock()
	defer st.mu.Unlock()
	if st.waiter = waits.Waiter; st.idle.pid != 0 {
		st.idle.since = time.Now()
	}
}

// blocks lists the waits between named streams. All the calls that arrive during one listing share the
// next. It needs no gate: all that can follow from it is a rollback.
func (w *lockWaits) blocks(ctx context.Context) ([]wire.Block, error) {
	return w.listings.Ask(ctx, struct{}{}, func(context.Context) ([]wire.Block, error) {
		time.Sleep(time.Until(w.rested))
		began := time.Now()
		now, _ := w.server.config.Seat.Current()
		blocks, err := w.listBlocks(now)
		w.rested = time.Now().Add(min(listingRest*time.Since(began), longestListingRest))
		return blocks, err
	})
}

func (w *lockWaits) listBlocks(d *duty.Duty) (blocks []wire.Block, err error) {
	blockers, err := w.readBlockers(d)
	if err != nil {
		return nil, err
	}
	prepared, err := w.preparedBlockers(d, blockers)
	named := w.namedBackends()
	for pid, waiter := range named {
		seen := map[int]bool{pid: true}
		for pending := []int{pid}; len(pending) > 0; pending = pending[1:] {
			for _, by := range prepared[pending[0]] {
				blocks = append(blocks, wire.Block{Blocked: waiter.Name, By: by})
			}
			for _, blocker := range blockers[pending[0]] {
				if by, ok := named[blocker]; ok && !seen[blocker] {
					blocks = append(blocks, wire.Block{Blocked: waiter.Name, By: by})
				} else if !seen[blocker] {
					pending = append(pending, blocker)
				}
				seen[blocker] = true
			}
		}
	}
	return blocks, err
}

// preparedBlockers has the waiting transactions whose prepared parts block each backend.
func (w *lockWaits) preparedBlockers(d *duty.Duty, blockers map[int][]int) (map[int][]wire.Waiter, error) {
	const preparedPID = 0 // as pg_blocking_pids gives it
	waiters := w.server.prepared.Waiters()
	if len(waiters) == 0 || !slices.Contains(slices.Concat(slices.Collect(maps.Values(blockers))...), preparedPID) {
		return nil, nil
	}
	parts, err := withOwn(w.server.own, d, schema.ListPreparedBlockers)
	found := map[int][]wire.Waiter{}
	for pid, gids := range parts {
		for _, gid := range gids {
			if waiter, ok := waiters[gid]; ok {
				found[pid] = append(found[pid], waiter)
			}
		}
	}
	return found, err
}

func (w *lockWaits) namedBackends() map[int]wire.Waiter {
	named := map[int]wire.Waiter{}
	for _, st := range w.server.streams() {
		st.mu.Lock()
		if pid := st.backendPID(); pid != 0 && st.waiter.Name != 0 {
			named[pid] = st.waiter
		}
		st.mu.Unlock()
	}
	return named
}

func (w *lockWaits) readBlockers(d *duty.Duty) (map[int][]int, error) {
	return withOwn(w.server.own, d, listWaits)
}

// listWaits has the backends that block each one that waits for a lock. No client must end for a move, which itself gives way.
func listWaits(ctx context.Context, conn *pgconn.PgConn) (map[int][]int, error) {
	result := conn.ExecParams(ctx, `
		SELECT pid, pg_catalog.unnest(pg_catalog.pg_blocking_pids(pid)) FROM pg_catalog.pg_locks WHERE NOT granted
			AND NOT EXISTS (SELECT FROM pg_catalog.pg_stat_get_activity(pid) WHERE application_name = '`+transfer.Application+`' AND usesysid = CURRENT_USER::regrole)`,
		nil, nil, nil, nil).Read()
	blockers := map[int][]int{}
	for _, row := range result.Rows {
		waiter, _ := strconv.Atoi(string(row[0])) // PostgreSQL printed both
		blocker, _ := strconv.Atoi(string(row[1]))
		blockers[waiter] = append(blockers[waiter], blocker)
	}
	return blockers, result.Err
}
