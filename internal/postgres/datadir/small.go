package datadir

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"zoneproof/internal/postgres/workspace"
	"zoneproof/internal/wal"
)

// A running PostgreSQL seldom reads its small files again, so it may not know that one is damaged. But none starts on a copy of that.

func (d Dir) glob(pattern string) []string {
	paths, _ := fs.Glob(os.DirFS(d.Path("")), pattern) // only a bad pattern is an error
	return paths
}

// inEachDatabase gives the paths that a file should have.
func (d Dir) inEachDatabase(name string) (paths []string) {
	for _, folder := range d.glob("base/[0-9]*") {
		paths = append(paths, filepath.Join(folder, name))
	}
	return paths
}

// RenewConstants writes the files that copied or rewound data need not take from another seat. It syncs nothing.
func (d Dir) RenewConstants() error {
	err := d.ws.WriteFile(filepath.Join(d.name, "postgresql.auto.conf"), "")
	for _, path := range append(d.inEachDatabase("PG_VERSION"), "PG_VERSION") {
		err = errors.Join(err, d.ws.WriteFile(filepath.Join(d.name, path), workspace.MajorVersion+"\n"))
	}
	return err
}

// WriteHistories derives a log's history files from its last one: all that a seat keeps, and any others since an epoch. It syncs nothing.
func (d Dir) WriteHistories(log Log, since wal.Epoch) (err error) {
	for i, end := range log.History {
		if i > 0 && (end.Epoch >= since || len(log.History)-1-i <= keptTimelines) {
			err = errors.Join(err, d.ws.WriteFile(filepath.Join(d.walName(), wal.HistoryName(end.Epoch)), log.History[:i].Text()))
		}
	}
	return err
}

// SealedFiles lists the small files that have a checksum, and that PostgreSQL needs in order to start or to let anyone in.
func (d Dir) SealedFiles() []string {
	return slices.Concat(
		[]string{"global/pg_filenode.map"}, d.inEachDatabase("pg_filenode.map"),
		d.glob("pg_logical/replorigin_checkpoint"), d.glob(preparedDir+"/*"), d.glob(SlotPath("*")),
	)
}

// IsSealed says that one of those has the right checksum.
func IsSealed(path string, content []byte) bool {
	const sumBytes = 4
	if len(content) < 2*sumBytes {
		return false
	}
	covered, sum := content[:len(content)-sumBytes], content[len(content)-sumBytes:]
	if isSlot, _ := filepath.Match(SlotPath("*"), path); isSlot {
		covered, sum = content[slotVersionAt:], content[slotChecksumAt:]
	}
	return binary.NativeEndian.Uint32(sum) == crc32.Checksum(covered, crc32.MakeTable(crc32.Castagnoli))
}
