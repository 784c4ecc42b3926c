package postgres

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/pgsql"
	"zoneproof/internal/wal"
)

// pg_basebackup checks no page whose header looks new or recently changed, and noise looks
// like either. So a copy is read again here, before it may take the place of any data.

// Verdict is what is known of a copy.
type Verdict struct {
	// System identifies the founding from which the data descends.
	System uint64
	// Corrupt and Mended count the primary's bad pages, by whether they are bad in the copy too.
	Corrupt, Mended int
}

// verify checks and mends the copy in buildingDir. It returns the pages that are still bad.
func (i *Instance) verify(ctx context.Context, source Source) (verdict Verdict, corrupt []place, _ error) {
	control, err := i.readControlIn(buildingDir)
	if err != nil {
		return verdict, nil, errors.Join(ErrDamagedSource, err)
	}
	verdict.System = control.system
	// A hole is a blank page before a written one. PostgreSQL takes it for unused, as it may well be.
	var holes, blank []place
	suspects, err := i.findPages(ctx, buildingDir, func(at place, p page) bool {
		if at.index == 0 {
			blank = nil
		}
		if p.field(pageUpperAt) == 0 && wal.IsBlank(p) {
			blank = append(blank, at)
		} else {
			holes, blank = append(holes, blank...), nil
		}
		return !p.isSound(at)
	})
	if err != nil {
		return verdict, nil, err
	}
	bad, err := i.confirm(ctx, source, buildingDir, suspects)
	if err == nil && len(bad)+len(holes) > 0 {
		corrupt, verdict.Mended, err = i.mend(ctx, source, bad, holes)
	}
	if verdict.Corrupt = len(corrupt); verdict.Corrupt+verdict.Mended > 0 {
		i.ws.log.Warn("the primary has corrupt pages", "mended", verdict.Mended, "left", verdict.Corrupt, "first", append(bad, holes...)[0].path)
	}
	return verdict, corrupt, err
}

// writeTimes says when each file of pages in a data directory was last written.
func (i *Instance) writeTimes(dir string) (map[relationFile]time.Time, error) {
	files, err := i.relationFiles(dir)
	times := map[relationFile]time.Time{}
	for _, file := range files {
		info, err := os.Stat(i.ws.Path(dir, file.path))
		if err != nil {
			return nil, err
		}
		times[file] = info.ModTime()
	}
	return times, err
}

// verifyRewound checks the files that pg_rewind has written since their writeTimes. It fetches pages unseen.
func (i *Instance) verifyRewound(ctx context.Context, source Source, before map[relationFile]time.Time) error {
	after, err := i.writeTimes(rewindingDir)
	if err != nil {
		return err
	}
	maps.DeleteFunc(after, func(file relationFile, written time.Time) bool { return written.Equal(before[file]) })
	suspects, err := i.findPagesIn(ctx, rewindingDir, slices.Collect(maps.Keys(after)), func(at place, p page) bool { return !p.isSound(at) })
	if err != nil {
		return err
	}
	bad, err := i.confirm(ctx, source, rewindingDir, suspects)
	if err == nil && len(bad) > 0 {
		err = fmt.Errorf("%w: in %s", ErrDamagedSource, bad[0].path)
	}
	return err
}

// confirm returns the suspects that are bad on the primary. The others were being
// written as they were copied, and the WAL has each of those whole.
func (i *Instance) confirm(ctx context.Context, source Source, dir string, suspects []place) (bad []place, _ error) {
	if len(suspects) == 0 {
		return nil, nil
	}
	began, err := i.backupLocation(dir, "START WAL LOCATION")
	if err != nil {
		return nil, err
	}
	conn, err := source.Connect(ctx)
	if err != nil {
		return nil, err
	}
	defer func() { _ = conn.Close(ctx) }()
	for _, at := range suspects {
		theirs, err := fetchPage(ctx, conn, at)
		switch {
		case err != nil:
			return nil, err
		case len(theirs) < pageBytes: // the WAL drops it
		case !theirs.isSound(at):
			bad = append(bad, at)
		case theirs.lsn() <= began: // the WAL lacks it, so it was misread
			if err := overwrite(i.ws.Path(dir, at.path), at.offset(), theirs); err != nil {
				return nil, err
			}
		}
	}
	return bad, nil
}

// fetchPage reads a page of the primary's disk, and again if a write may have torn that reading.
func fetchPage(ctx context.Context, conn *pgconn.PgConn, at place) (p page, _ error) {
	const attempts = 3
	sql := fmt.Sprintf("SELECT pg_read_binary_file(%s, %d, %d, true)", pgsql.Literal(at.path), at.offset(), pageBytes)
	for range attempts {
		result := conn.ExecParams(ctx, sql, nil, nil, nil, []int16{1}).Read()
		if result.Err != nil {
			return nil, result.Err
		}
		if p = result.Rows[0][0]; p.isSound(at) {
			break
		}
	}
	return p, nil
}

// backupLocation reads a field of the label of copied or rewound data.
func (i *Instance) backupLocation(dir, field string) (wal.LSN, error) {
	label, err := os.ReadFile(i.ws.Path(dir, backupLabel))
	if err != nil {
		return 0, err
	}
	_, rest, _ := strings.Cut(string(label), field+": ")
	return wal.ParseLSN(rest)
}

// corruptFile lists the pages that were bad in adopted copies, so that a restart
// doesn't make such data pass for verified. A line counts only while its page is bad.
const corruptFile = "corrupt"

func (i *Instance) noteCorrupt(pages []place) error {
	if len(pages) == 0 {
		return nil
	}
	var text strings.Builder
	for _, at := range pages {
		fmt.Fprintln(&text, at.path, at.index)
	}
	return i.writeDurably(corruptFile, text.String())
}

// isStillCorrupt reads those pages again.
func (i *Instance) isStillCorrupt() (bool, error) {
	text, err := os.ReadFile(i.ws.Path(corruptFile))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	for line := range strings.Lines(string(text)) {
		var at place
		var listed bool
		_, err := fmt.Sscan(line, &at.path, &at.index)
		if at.relationFile, listed = parseRelationFile(at.path); err != nil || !listed {
			continue
		}
		if p, err := i.readPage(dataDir, at); err != nil || p != nil && !p.isSound(at) {
			return true, nil //nolint:nilerr // a page that can't be read is no better
		}
	}
	return false, i.remove(corruptFile)
}
