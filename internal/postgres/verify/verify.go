// Package verify decides whether data may be trusted: a copy or a rewind before it takes the place
// of any, and a seat's own after a crash. It mends a copy's pages where that is provably right.
package verify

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
	"zoneproof/internal/postgres/datadir"
	"zoneproof/internal/postgres/quarantine"
	"zoneproof/internal/postgres/relfile"
	"zoneproof/internal/postgres/workspace"
	"zoneproof/internal/wal"
)

// Verifier belongs to one workspace. Its methods are called one at a time, but for Ahead.
type Verifier struct {
	ws         *workspace.Workspace
	data       datadir.Dir
	quarantine quarantine.Store
	// corrupt are the bad pages of the last Copy.
	corrupt []relfile.Place
}

// New reads nothing yet.
func New(ws *workspace.Workspace) *Verifier {
	return &Verifier{ws: ws, data: datadir.In(ws, datadir.Live), quarantine: quarantine.In(ws)}
}

// Source is the primary from which the data came.
type Source interface {
	Connect(context.Context) (*pgconn.PgConn, error)
}

// Verdict is what is known of a copy.
type Verdict struct {
	// System identifies the founding from which the data descends.
	System uint64
	// Corrupt and Mended count the primary's bad pages, by whether they are bad in the copy too.
	Corrupt, Mended int
}

// Copy checks and mends a copy, but for so many pages at the start of each file, which are sound and not blank.
// It remembers the pages that are still bad.
func (v *Verifier) Copy(ctx context.Context, source Source, fresh datadir.Dir, sound map[string]uint32) (verdict Verdict, err error) {
	verdict, v.corrupt, err = v.check(ctx, source, fresh, sound)
	return verdict, err
}

func (v *Verifier) check(ctx context.Context, source Source, fresh datadir.Dir, sound map[string]uint32) (verdict Verdict, corrupt []relfile.Place, _ error) {
	control, err := fresh.Control()
	if err != nil {
		return verdict, nil, errors.Join(ErrDamagedSource, err)
	}
	verdict.System = control.System
	// A hole is a blank page before a written one. PostgreSQL takes it for unused, as it may well be.
	var holes, blank []relfile.Place
	suspects, err := fresh.Pages().FindPages(ctx, sound, func(at relfile.Place, p relfile.Page) bool {
		if at.Index == sound[at.Path] {
			blank = nil
		}
		if p.IsNew() && wal.IsBlank(p) {
			blank = append(blank, at)
		} else {
			holes, blank = append(holes, blank...), nil
		}
		return !p.IsSoundAt(at)
	})
	if err != nil {
		return verdict, nil, err
	}
	bad, err := v.confirm(ctx, source, fresh, suspects)
	if err == nil && len(bad)+len(holes) > 0 {
		corrupt, verdict.Mended, err = v.mend(ctx, source, fresh, bad, holes)
	}
	if verdict.Corrupt = len(corrupt); verdict.Corrupt+verdict.Mended > 0 {
		v.ws.Log().Warn("the primary has corrupt pages", "mended", verdict.Mended, "left", verdict.Corrupt, "first", append(bad, holes...)[0].Path)
	}
	return verdict, corrupt, err
}

// Rewound checks the pages that pg_rewind has fetched, by path. It reads any other file whole, if that was written since its WriteTime.
func (v *Verifier) Rewound(ctx context.Context, source Source, rewound datadir.Dir, before map[relfile.File]time.Time, fetched map[string][]uint32) error {
	after, err := rewound.Pages().WriteTimes()
	if err != nil {
		return err
	}
	maps.DeleteFunc(after, func(file relfile.File, written time.Time) bool { return written.Equal(before[file]) })
	var suspects []relfile.Place
	for file := range after {
		for _, index := range fetched[file.Path] {
			delete(after, file)
			at := relfile.Place{File: file, Index: index}
			if page, err := rewound.Pages().ReadPage(at); err != nil {
				return err
			} else if page != nil && !page.IsSoundAt(at) {
				suspects = append(suspects, at)
			}
		}
	}
	others, err := rewound.Pages().FindPagesIn(ctx, slices.Collect(maps.Keys(after)), func(at relfile.Place, p relfile.Page) bool { return !p.IsSoundAt(at) })
	if err != nil {
		return err
	}
	bad, err := v.confirm(ctx, source, rewound, append(suspects, others...))
	if err == nil && len(bad) > 0 {
		err = fmt.Errorf("%w: in %s", ErrDamagedSource, bad[0].Path)
	}
	return err
}

// confirm returns the suspects that are bad on the primary. The others were being
// written as they were copied, and the WAL has each of those whole.
func (v *Verifier) confirm(ctx context.Context, source Source, dir datadir.Dir, suspects []relfile.Place) (bad []relfile.Place, _ error) {
	if len(suspects) == 0 {
		return nil, nil
	}
	began, err := dir.BackupStart()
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
		case len(theirs) < relfile.PageBytes: // the WAL drops it
		case !theirs.IsSoundAt(at):
			bad = append(bad, at)
		case theirs.LSN() <= began: // the WAL lacks it, so it was misread
			if err := workspace.Overwrite(dir.Path(at.Path), at.Offset(), theirs); err != nil {
				return nil, err
			}
		}
	}
	return bad, nil
}

// fetchPage reads a page of the primary's disk, and again if a write may have torn that reading.
func fetchPage(ctx context.Context, conn *pgconn.PgConn, at relfile.Place) (p relfile.Page, _ error) {
	const attempts = 3
	sql := fmt.Sprintf("SELECT pg_read_binary_file(%s, %d, %d, true)", pgsql.Literal(at.Path), at.Offset(), relfile.PageBytes)
	for range attempts {
		result := conn.ExecParams(ctx, sql, nil, nil, nil, []int16{1}).Read()
		if result.Err != nil {
			return nil, result.Err
		}
		if p = result.Rows[0][0]; p.IsSoundAt(at) {
			break
		}
	}
	return p, nil
}

// corruptFile lists the pages that were bad in adopted copies, so that a restart
// doesn't make such data pass for verified. A line counts only while its page is bad.
const corruptFile = "corrupt"

// NoteCorrupt comes before the last Copy is adopted.
func (v *Verifier) NoteCorrupt() error {
	if len(v.corrupt) == 0 {
		return nil
	}
	var text strings.Builder
	for _, at := range v.corrupt {
		fmt.Fprintln(&text, at.Path, at.Index)
	}
	return v.ws.WriteDurably(corruptFile, text.String())
}

// isStillCorrupt reads those pages again.
func (v *Verifier) isStillCorrupt() (bool, error) {
	text, err := os.ReadFile(v.ws.Path(corruptFile))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	for line := range strings.Lines(string(text)) {
		var at relfile.Place
		var listed bool
		_, err := fmt.Sscan(line, &at.Path, &at.Index)
		if at.File, listed = relfile.ParseFile(at.Path); err != nil || !listed {
			continue
		}
		if p, err := v.data.Pages().ReadPage(at); err != nil || p != nil && !p.IsSoundAt(at) {
			return true, nil //nolint:nilerr // a page that can't be read is no better
		}
	}
	return false, v.ws.Remove(corruptFile)
}

// ErrDamagedSource says that a Copy met a corrupt or unreadable page or small file. The primary may not know of it.
var ErrDamagedSource = errors.New("a page or file of the primary's data is corrupt or unreadable")

// FetchFile returns a file of the primary's data, or nil if there is none.
// FetchFile reads a file of the primary's data directory.
func FetchFile(ctx context.Context, conn *pgconn.PgConn, path string) ([]byte, error) {
	result := conn.ExecParams(ctx, "SELECT pg_read_binary_file($1, true)", [][]byte{[]byte(path)}, nil, nil, []int16{1}).Read()
	if result.Err != nil {
		return nil, result.Err
	}
	return result.Rows[0][0], nil
}
