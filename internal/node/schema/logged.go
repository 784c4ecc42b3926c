package schema

import (
	"encoding/binary"
	"slices"

	"github.com/jackc/pgx/v5/pgtype"

	"zoneproof/internal/wal"
)

// ReadLogged follows draws from the sequences with these OIDs. LoggedBy reads its one value.
func (k Key) ReadLogged(sequences []uint32) Call {
	oids := newArray(pgtype.Int8OID, len(sequences))
	for _, oid := range sequences {
		oids.addInts(int64(oid))
	}
	return Call{SQL: "SELECT zoneproof.read_logged($1, $2)", Params: [][]byte{k.secret, oids}}
}

// LoggedBy reports whether the WAL up to a position covers all the values that so many sequences have given.
func LoggedBy(value []byte, sequences int, upTo wal.LSN) bool {
	const positionBytes = 8
	if len(value) != sequences*positionBytes {
		return false
	}
	for header := range slices.Chunk(value, positionBytes) {
		at := wal.LSN(binary.NativeEndian.Uint32(header))<<32 | wal.LSN(binary.NativeEndian.Uint32(header[4:]))
		if at == 0 || at > upTo {
			return false
		}
	}
	return true
}
