package verify

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"zoneproof/internal/postgres/datadir"
	"zoneproof/internal/postgres/relfile"
	"zoneproof/internal/stop"
	"zoneproof/internal/wal"
)

// A page is ahead if it has a change from beyond the end of the log. PostgreSQL flushes the WAL before
// it writes a page of a table that is in use, so there such a page proves that the disk has lost WAL.
// But CLUSTER and CREATE INDEX fill a new file first, and any crash can leave that one ahead.

// aheadPrefix and a number name an empty file, in doubted data whose file of that number was ahead.
const aheadPrefix = "global/pgsql_tmp.ahead."

// mayBeAfter allows for the coarse clock with which a file system stamps its files.
func mayBeAfter(written, since time.Time) bool {
	grain := 20 * time.Millisecond
	if written.Nanosecond() == 0 {
		grain = 2 * time.Second
	}
	return written.Add(grain).After(since)
}

func (v *Verifier) filesWritten(since time.Time) (files []relfile.File, _ error) {
	times, err := v.data.Pages().WriteTimes()
	for file, written := range times {
		if mayBeAfter(written, since) {
			files = append(files, file)
		}
	}
	return files, err
}

// findAhead returns those of some files that have a page ahead of end, and those that can't be read.
func (v *Verifier) findAhead(ctx context.Context, end wal.LSN, files []relfile.File, readers int) (ahead, misread []relfile.File, _ error) {
	stop.Within(ctx, stop.BeforeInspection)
	var reading errgroup.Group
	reading.SetLimit(readers)
	found, failures := make([]bool, len(files)), make([]error, len(files))
	for i, file := range files {
		reading.Go(func() error {
			failures[i] = v.data.Pages().EachPage(file, func(at relfile.Place, p relfile.Page) bool {
				found[i] = p.LSN() > end && p.IsSoundAt(at) && !p.IsSpareOfHash()
				return !found[i] && ctx.Err() == nil
			})
			return ctx.Err()
		})
	}
	if err := reading.Wait(); err != nil {
		return nil, nil, err
	}
	for i, file := range files {
		switch {
		case found[i]:
			ahead = append(ahead, file)
		case relfile.IsMisread(failures[i]):
			misread = append(misread, file)
		case failures[i] != nil:
			return nil, nil, failures[i]
		}
	}
	return ahead, misread, nil
}

// quarantineNewFiles removes those of some files that were made since the last checkpoint, and returns the others.
// Unsure says that it could not tell for some.
//
// A checkpoint writes the row in pg_class of every older file, and replay makes a newer one again, as far as the
// log knows it. If the log has lost even its number, another table will get that, and must not find these pages.
func (v *Verifier) quarantineNewFiles(suspects []relfile.File) (old []relfile.File, unsure bool, _ error) {
	all, err := v.data.Pages().Files()
	if err != nil {
		return nil, false, err
	}
	byFolder := map[string][]relfile.File{}
	for _, file := range suspects {
		byFolder[filepath.Dir(file.Path)] = append(byFolder[filepath.Dir(file.Path)], file)
	}
	for folder, files := range byFolder {
		listed, whole := v.data.Pages().ListedFiles(folder)
		unsure = unsure || !whole
		isNew := map[uint32]bool{}
		for _, file := range files {
			if isNew[file.Number] = whole && !listed[file.Number]; !isNew[file.Number] {
				old = append(old, file)
			}
		}
		var names []string
		for _, file := range all {
			if isNew[file.Number] && filepath.Dir(file.Path) == folder {
				names = append(names, filepath.Base(file.Path))
			}
		}
		if len(names) > 0 {
			v.ws.Log().Info("setting aside new files that the WAL does not cover", "files", names)
			if _, err := v.quarantine.AddFiles(filepath.Join(datadir.Live, folder), names); err != nil {
				return nil, false, err
			}
		}
	}
	return old, unsure, nil
}

func (v *Verifier) noteAhead(files []relfile.File) error {
	for _, file := range files {
		if err := v.ws.WriteDurably(filepath.Join(datadir.Live, fmt.Sprint(aheadPrefix, file.Number)), ""); err != nil {
			return err
		}
	}
	return nil
}

// Ahead gives the numbers of the files that a Survey has found ahead.
func (v *Verifier) Ahead() (numbers []string, _ error) {
	entries, err := os.ReadDir(v.data.Path(filepath.Dir(aheadPrefix)))
	for _, entry := range entries {
		if number, ok := strings.CutPrefix(entry.Name(), filepath.Base(aheadPrefix)); ok {
			numbers = append(numbers, number)
		}
	}
	return numbers, err
}
