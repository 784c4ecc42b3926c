package postgres

import (
	"context"
	"errors"
	"path/filepath"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/postgres/datadir"
	"zoneproof/internal/postgres/verify"
	"zoneproof/internal/postgres/workspace"
	"zoneproof/internal/wal"
)

// A new slot waits for the open writes, however long they take. So a standby that has lost its own takes the primary's (rule 15).
// That is as sound as a copy's. While the twin stands, the primary writes no record that removes a catalog's row which the slot
// needs. The standby is stopped before the twin goes, so it replays any such record with the slot in place, and invalidates that.

// Loan is the primary's slot, of which that keeps all the parts until Close.
type Loan struct{ inheritance }

// Borrow fails if the primary has no slot that a standby can take.
func (s Source) Borrow(ctx context.Context) (*Loan, error) {
	conn, err := connect(ctx, s, Database, Superuser, nil)
	if err != nil {
		return nil, err
	}
	loan := &Loan{inheritance{conn: conn, states: map[string][]byte{}}}
	if err = loan.pin(ctx); err == nil {
		err = checkTwin(ctx, conn)
	}
	if err != nil {
		loan.Close(ctx)
		return nil, err
	}
	return loan, nil
}

// checkTwin also refuses a slot that needs the files which tell of a rewritten catalog. The standby may have dropped its own.
func checkTwin(ctx context.Context, conn *pgconn.PgConn) error {
	sound, err := conn.Exec(ctx, "SELECT"+ofTwin+" AND invalidation_reason IS NULL AND NOT EXISTS (SELECT FROM pg_ls_logicalmapdir())").ReadAll()
	if err == nil && len(sound[0].Rows) == 0 {
		return errNoSlot
	}
	return err
}

// Confirmed is how far the standby must have replayed before it takes the slot.
func (l *Loan) Confirmed() wal.LSN { return datadir.SlotState(l.states[Slot]).Confirmed() }

// Close lets the primary free what the slot holds.
func (l *Loan) Close(ctx context.Context) { _ = l.conn.Close(ctx) } // the twin ends with its session, however that ends

// TakeSlot puts a borrowed slot into stopped data, which has replayed the primary's WAL up to a position.
func (i *Instance) TakeSlot(ctx context.Context, loan *Loan, replayed wal.LSN) error {
	if loan.Confirmed() == 0 || loan.Confirmed() > replayed {
		return errors.New("the primary's slot is not in this seat's WAL")
	}
	err := loan.eachMissing(wal.Dir(i.Data.WALDir()), replayed-1, func(name string) error {
		path := filepath.Join("pg_wal", name)
		segment, err := readSegment(ctx, loan.conn, path)
		if err != nil {
			return err
		}
		return i.Data.WriteFile(path, segment)
	})
	if err != nil {
		return err
	}
	state := datadir.SlotState(loan.states[Slot])
	_, restart, _ := state.Holds()
	restartFile, err := verify.FetchFile(ctx, loan.conn, datadir.RestartFile(restart)) // a decoder proves that it can do without
	if err := errors.Join(err, checkTwin(ctx, loan.conn)); err != nil {
		return err
	}
	if err := (rebuild{ws: i.ws, dir: dataDir}).putSlot(state, restartFile); err != nil {
		return err
	}
	flag := filepath.Join(dataDir, UnripeFile)
	return errors.Join(i.ws.Remove(flag), workspace.Sync(i.ws.Path(filepath.Dir(flag))))
}
