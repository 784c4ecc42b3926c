package postgres

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/jackc/pgx/v5/pgproto3"
)

// A standby loses its logical slot when the primary prunes old rows of the catalogs
// that the slot still needs. PostgreSQL's cure is hot_standby_feedback, which would
// also keep every old version of a hot row, and which a new primary hears too late.
// So each seat keeps a physical slot, which holds no WAL and only the horizon of
// the catalogs that all three need. It takes effect with the seat's promotion.
//
// The horizon is on disk before PostgreSQL starts, and then only rises. Lowering it
// would be in vain, since each session prunes by the highest that it has seen. A
// crash takes it back to its last checkpoint, which only keeps more rows.
const horizonSlot = "zoneproof_horizon"

// XID is a transaction's id, with its count of wraparounds.
type XID uint64

// Widen returns the XID nearest to x that ends in the given 32 bits.
func (x XID) Widen(short uint32) XID { return x + XID(int32(short-uint32(x))) }

// HorizonPatience is how many transactions behind a slot is still protected while
// its seat cannot be asked.
const HorizonPatience XID = 2 << 20

// Patient is the horizon for a slot of which nothing is known, when another is at x.
func (x XID) Patient() XID {
	const reserved = 3 // each wraparound begins with ids that would clear a horizon
	x = max(x, HorizonPatience+reserved) - HorizonPatience
	if uint32(x) < reserved {
		return x - reserved
	}
	return x
}

// ensureHorizon gives one to data that has none, while PostgreSQL is stopped.
func (i *Instance) ensureHorizon() error {
	state, err := os.ReadFile(i.ws.Path(dataDir, statePath(horizonSlot)))
	if xmin, _, _ := slotState(state).holds(); xmin != 0 || err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	control, err := i.readControl()
	if err != nil {
		return err
	}
	return i.writeSlot(dataDir, horizonSlot, physicalState(horizonSlot, control.nextXID.Patient()))
}

// RaiseHorizon lets go of the catalogs' rows that no transaction from oldest on can
// see. PostgreSQL ignores a horizon that is lower than it has, or that it has not
// reached. No function sets one, so this plays a standby for a moment.
func (i *Instance) RaiseHorizon(ctx context.Context, oldest XID) error {
	conn, err := i.Connect(ctx, Superuser, map[string]string{"replication": "database"})
	if err != nil {
		return err
	}
	defer func() { _ = conn.Close(ctx) }()
	system, err := conn.Exec(ctx, "IDENTIFY_SYSTEM").ReadAll()
	if err != nil {
		return err
	}
	end := system[0].Rows[0][2]
	return Converse(ctx, conn, func(answer pgproto3.BackendMessage) bool {
		_, ready := answer.(*pgproto3.ReadyForQuery)
		return ready
	}, &pgproto3.Query{String: fmt.Sprintf("START_REPLICATION SLOT %s PHYSICAL %s", horizonSlot, end)}, feedback(oldest), &pgproto3.CopyDone{})
}

func feedback(catalogs XID) *pgproto3.CopyData {
	data := append([]byte{'h'}, make([]byte, 16)...) // a clock, and no horizon for users' tables
	return &pgproto3.CopyData{Data: binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(data, uint32(catalogs)), uint32(catalogs>>32))}
}
