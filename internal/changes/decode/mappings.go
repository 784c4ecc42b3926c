package decode

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"slices"
	"time"

	"zoneproof/internal/postgres"
	"zoneproof/internal/wal"
)

// mappingsEvery spares a run of DDL a session for each transaction.
const mappingsEvery = time.Second

// mappings proves that a walsender has its files in pg_logical/mappings (rule 15). A rewrite of a catalog leaves those for
// each transaction of DDL that is yet to be decoded. Without one, the walsender gives no error, and reads the rows that follow the DDL by the old columns.
type mappings struct {
	// logged are those that the WAL has written, as far as it was scanned.
	logged  []mapping
	scanned wal.LSN
	// whole is when they were last seen to be.
	whole time.Time
}

// mapping is a stretch of a file, with the SHA-256 of what the WAL put there.
type mapping struct {
	name, digest  string
	offset, bytes uint64
	// xid is the transaction that it is for, and began is where the rewrite did.
	xid   uint32
	began wal.LSN
}

func asMapping(record *wal.Record) (_ mapping, ok bool) {
	const operationMask, rewrite, headerBytes = 0x70, 0x00, 40
	if manager, operation := record.Kind(); manager != wal.ManagerHeap2 || operation&operationMask != rewrite {
		return mapping{}, false
	}
	_, main := record.Parse(nil)
	if len(main) < headerBytes {
		return mapping{}, false
	}
	native := binary.NativeEndian
	m := mapping{xid: native.Uint32(main), began: wal.LSN(native.Uint64(main[32:]))}
	digest := sha256.Sum256(main[headerBytes:])
	m.offset, m.bytes, m.digest = native.Uint64(main[16:]), uint64(len(main)-headerBytes), hex.EncodeToString(digest[:])
	m.name = fmt.Sprintf("map-%x-%x-%X_%X-%x-%x", native.Uint32(main[4:]), native.Uint32(main[8:]), uint32(m.began>>32), uint32(m.began), m.xid, record.XID())
	return m, true
}

// require comes after a transaction has defined a table at some place, and before any of its later rows is used.
func (m *mappings) require(ctx context.Context, config Config, xid uint32, at wal.LSN) error {
	if time.Since(m.whole) < mappingsEvery {
		return nil
	}
	conn, err := config.Connect(ctx, postgres.Superuser, nil)
	if err != nil {
		return err
	}
	defer func() { _ = conn.Close(ctx) }()
	var end wal.LSN
	if err := scanRow(ctx, conn, "SELECT "+walEndSQL, &end); err != nil {
		return err
	}
	err = config.WAL.scan(ctx, max(m.scanned, at), end, func(record *wal.Record) bool {
		if file, ok := asMapping(record); ok {
			m.logged = append(m.logged, file)
		}
		m.scanned = record.End
		return true
	})
	if err != nil {
		return err
	}
	// PostgreSQL removes the files of rewrites that the slot has passed, and no slot has passed this transaction.
	m.logged = slices.DeleteFunc(m.logged, func(file mapping) bool { return file.began < at || int32(file.xid-xid) < 0 })
	for _, file := range m.logged {
		var digest string
		const digestSQL = "SELECT encode(sha256(coalesce(pg_read_binary_file('pg_logical/mappings/%s', %d, %d, true), '')), 'hex')"
		if err := scanRow(ctx, conn, fmt.Sprintf(digestSQL, file.name, file.offset, file.bytes), &digest); err != nil {
			return err
		}
		if digest != file.digest {
			return fmt.Errorf("%w: pg_logical/mappings/%s lacks the %d bytes that the WAL put at %d", ErrUnsound, file.name, file.bytes, file.offset)
		}
	}
	m.whole = time.Now()
	return nil
}
