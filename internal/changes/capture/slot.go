package capture

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/changes/decode"
	"zoneproof/internal/chans"
	"zoneproof/internal/postgres"
	"zoneproof/internal/postgres/datadir"
	"zoneproof/internal/postgres/relfile"
	"zoneproof/internal/wal"
)

const (
	// An advance reads the WAL again from the start of the oldest open transaction.
	// The pause after it is this many times what it took. But the next must read what
	// is written meanwhile, so with no limit each would be longer than the last.
	advanceRest, longestRest = 20, 5 * time.Second
	// What a slot lags, the seat must read again when it takes over. Each advance
	// also reads a few megabytes twice, from the landmark before the last.
	advanceBytes = 16 << 20
	advanceEvery = 30 * time.Second
)

const inspectSQL = `SELECT confirmed_flush_lsn, catalog_xmin, pg_snapshot_xmax(pg_current_snapshot()),
	NOT EXISTS (SELECT FROM zoneproof.definitions WHERE number = 1 AND lsn < confirmed_flush_lsn), restart_lsn
	FROM pg_replication_slots
	WHERE slot_name = '` + postgres.Slot + `' AND invalidation_reason IS NULL AND confirmed_flush_lsn IS NOT NULL`

// slot is zero if there is none that can be used.
type slot struct {
	confirmed      wal.LSN
	restart        wal.LSN
	xmin           relfile.XID
	precedesTables bool
}

func (t *term) inspect(ctx context.Context) (s slot, _ error) {
	if t.isUnripe() {
		return s, nil
	}
	row, err := t.session.row(ctx, inspectSQL)
	if err != nil || row == nil {
		return s, err
	}
	var xmin uint32
	var next relfile.XID
	if _, err := fmt.Sscan(row[1]+" "+row[2], &xmin, &next); err != nil {
		return s, err
	}
	s.xmin, s.precedesTables = next.Widen(xmin), row[3] == "t"
	if s.restart, err = wal.ParseLSN(row[4]); err == nil {
		s.confirmed, err = wal.ParseLSN(row[0])
	}
	return s, err
}

func (t *term) reinspect(ctx context.Context) error {
	s, err := t.inspect(ctx)
	if err == nil {
		t.post(s)
	}
	return err
}

// post puts the slot on the board.
func (t *term) post(s slot) {
	t.board.update(func(v *view) {
		v.own.Epoch, v.own.Leads = t.duty.Status.Epoch, t.duty.Primary != nil
		v.own.Confirmed, v.own.Xmin, v.own.Restart = s.confirmed, s.xmin, s.restart
	})
}

// tellElection keeps the lead from a seat that could not continue the stream. Between terms its last word stands.
func (t *term) tellElection(ctx context.Context) {
	for told, streamless := false, false; ; {
		v, changed := t.board.read()
		if v.own.Epoch != 0 && (!told || streamless == v.own.canDecode()) {
			told, streamless = true, !v.own.canDecode()
			t.Seat.SetStreamless(streamless)
		}
		if !chans.Await(ctx, changed) {
			return
		}
	}
}

// keepSlot keeps a valid slot just behind the log. It is asleep while no seat has news.
func (t *term) keepSlot(ctx context.Context) error {
	// What peers hear must be the truth about the log, or a primary might give it up.
	if v, _ := t.board.read(); !v.own.hasLog() {
		if err := t.sync(); err != nil {
			return err
		}
	}
	for idle := false; ; {
		_, changed := t.board.read()
		rest, err := t.tendSlot(ctx)
		if err != nil || !chans.Sleep(ctx, rest) {
			return err
		}
		unused := time.AfterFunc(2*syncEvery, t.session.close) // its backend takes 3 MB
		select {
		case <-changed:
			idle = false
		case <-time.After(advanceEvery): // for one more look
			if idle = !idle; !idle {
				chans.Await(ctx, changed)
			}
		case <-ctx.Done():
		}
		unused.Stop()
	}
}

func (t *term) tendSlot(ctx context.Context) (rest time.Duration, _ error) {
	decoder := t.decoder.Load()
	if decoder == nil {
		if !t.slotUse.TryLock() {
			return 0, errReplanned
		}
		defer t.slotUse.Unlock()
	}
	if err := t.reinspect(ctx); err != nil {
		return 0, err
	}
	v, _ := t.board.read()
	confirmed, target := v.own.Confirmed, v.releasable()
	doubted := decoder == nil && t.doubts(v.own.Restart)
	switch {
	case confirmed == 0 && decoder == nil:
		return 0, cmp.Or(t.replaceSlot(ctx), errReplanned)
	case doubted:
		target = max(target, confirmed)
	case confirmed == 0 || target <= confirmed:
		return syncEvery / 4, nil
	case decoder != nil:
		return syncEvery / 2, decoder.Confirm(target)
	case !v.worthAdvancing(time.Since(t.advanced)):
		return syncEvery / 2, nil
	}
	if err := t.awaitReplay(ctx, target); err != nil {
		return 0, err
	}
	if t.advanced.IsZero() && t.Yield != nil {
		t.Yield(ctx)
	}
	started := time.Now()
	err := decode.AdvanceSlot(ctx, t.Postgres.Connect, target)
	if t.advanced = time.Now(); err == nil && doubted {
		t.fileless = v.own.Restart
	}
	return restAfter(time.Since(started)), t.judgeSlot(ctx, err)
}

// doubts says that only a walsender can tell whether the slot is sound, since one that has yet to move needs no file.
func (t *term) doubts(restart wal.LSN) bool {
	_, err := os.Stat(t.Postgres.Data.Path(datadir.RestartFile(restart)))
	return err != nil && restart != t.fileless
}

// judgeSlot takes a walsender's outcome, and leaves on the board what has become of the slot. It needs slotUse.
func (t *term) judgeSlot(ctx context.Context, outcome error) error {
	if errors.Is(outcome, decode.ErrUnsound) {
		t.Log.Warn("this seat will make a new slot for the change stream", "why", outcome)
		outcome = errors.Join(outcome, t.dropSlot(ctx))
	}
	return errors.Join(outcome, t.reinspect(ctx))
}

func restAfter(advance time.Duration) time.Duration {
	return min(max(syncEvery/2, advanceRest*advance), longestRest)
}

// worthAdvancing is for a slot that is not being read, where an advance takes a
// new walsender. It is in vain while an open transaction holds the primary's back. Under
// writes that always overlap, that one lets go of WAL but not of the catalogs' rows.
func (v view) worthAdvancing(since time.Duration) bool {
	chosen := v.choose(v.own.Flushed)
	source := v.peers[chosen.peer]
	return chosen.source == peerLog && (source.Restart > v.own.Restart || source.Xmin > v.own.Xmin) &&
		(v.releasable() > v.own.Confirmed+advanceBytes || since > advanceEvery)
}

// session is a connection of the node's own, opened when it is needed.
type session struct {
	connect decode.Connect
	mu      sync.Mutex
	conn    *pgconn.PgConn
}

func (s *session) use(ctx context.Context, do func(*pgconn.PgConn) error) (err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.conn == nil || s.conn.IsClosed() {
		if s.conn, err = s.connect(ctx, postgres.Superuser, nil); err != nil {
			return err
		}
	}
	return do(s.conn)
}

// row returns the first row of the last statement, or nil.
func (s *session) row(ctx context.Context, sql string) (row []string, _ error) {
	var results []*pgconn.Result
	err := s.use(ctx, func(conn *pgconn.PgConn) (err error) {
		results, err = conn.Exec(ctx, sql).ReadAll()
		return err
	})
	if err != nil || len(results[len(results)-1].Rows) == 0 {
		return nil, err
	}
	for _, value := range results[len(results)-1].Rows[0] {
		row = append(row, string(value))
	}
	return row, nil
}

func (s *session) close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.conn != nil {
		_ = s.conn.Close(context.Background()) // it has no transaction
	}
}
