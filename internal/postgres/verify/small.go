package verify

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"zoneproof/internal/postgres/datadir"
)

// SmallFiles checks those of copied or rewound data that have a checksum.
func SmallFiles(ctx context.Context, source Source, dir datadir.Dir) error {
	for _, path := range dir.SealedFiles() {
		ours, err := os.ReadFile(dir.Path(path))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		if !datadir.IsSealed(path, ours) {
			return blame(ctx, source, path, ours)
		}
	}
	return nil
}

// blame reads a bad file again, since the primary may have been writing it.
func blame(ctx context.Context, source Source, path string, ours []byte) error {
	conn, err := source.Connect(ctx)
	if err != nil {
		return err
	}
	defer func() { _ = conn.Close(ctx) }()
	// Only a checkpoint writes such a file in place, and this outlasts the one that may be at it.
	if err := conn.Exec(ctx, "CHECKPOINT").Close(); err != nil {
		return err
	}
	theirs, err := FetchFile(ctx, conn, path)
	if err == nil && bytes.Equal(ours, theirs) && (ours == nil) == (theirs == nil) {
		return fmt.Errorf("%w: %s", ErrDamagedSource, path)
	}
	return errors.Join(fmt.Errorf("%s did not come whole", path), err)
}
