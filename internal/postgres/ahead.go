package postgres

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"zoneproof/internal/wal"
)

// A page is ahead if it has a change from beyond the end of the log. PostgreSQL flushes the WAL before
// it writes a page of a table that is in use, so there such a page proves that the disk has lost WAL.
// But CLUSTER and CREATE INDEX fill a new file first, and any crash can leave that one ahead.

// aheadPrefix and a number name an empty file, in doubted data whose file of that number was ahead.
const aheadPrefix = "global/pgsql_tmp.ahead."

// withoutVacuum keeps autovacuum from putting doubted pages in the WAL. It ignores "off" to prevent a wraparound.
var withoutVacuum = []string{"--autovacuum=off", "--autovacuum_freeze_max_age=2000000000", "--autovacuum_multixact_freeze_max_age=2000000000"}

// NoteLogged says that the seat's mark covers all the WAL that this primary had made by some time.
// After a crash, a file that was last written before then can't be ahead.
func (s *Server) NoteLogged(by time.Time) { s.logged.Store(by.UnixNano()) }

// loggedBy is that time for the last run, or long ago if that is unknown.
func (i *Instance) loggedBy() time.Time {
	if i.server == nil {
		return time.Time{}
	}
	return time.Unix(0, i.server.logged.Load())
}

// mayBeAfter allows for the coarse clock with which a file system stamps its files.
func mayBeAfter(written, since time.Time) bool {
	grain := 20 * time.Millisecond
	if written.Nanosecond() == 0 {
		grain = 2 * time.Second
	}
	return written.Add(grain).After(since)
}

func (i *Instance) filesWritten(since time.Time) (files []relationFile, _ error) {
	times, err := i.writeTimes(dataDir)
	for file, written := range times {
		if mayBeAfter(written, since) {
			files = append(files, file)
		}
	}
	return files, err
}

// findAhead returns those of some files that have a page ahead of end, and those that can't be read.
func (i *Instance) findAhead(ctx context.Context, end wal.LSN, files []relationFile) (ahead, misread []relationFile, _ error) {
	for _, file := range files {
		found := false
		err := i.eachPage(dataDir, file, func(at place, p page) bool {
			found = p.lsn() > end && p.isSound(at) && !p.isSpareOfHash()
			return !found
		})
		switch {
		case found:
			ahead = append(ahead, file)
		case isMisread(err):
			misread = append(misread, file)
		case err != nil:
			return nil, nil, err
		}
		if ctx.Err() != nil {
			return nil, nil, ctx.Err()
		}
	}
	return ahead, misread, nil
}

// isSpareOfHash recognizes the empty page with which a hash index grows, also before its WAL is flushed.
func (p page) isSpareOfHash() bool {
	const specialBytes, hashMark = 16, 0xFF80
	return p.field(pageSpecialAt) == pageBytes-specialBytes && p.field(pageBytes-2) == hashMark && p.field(pageBytes-4) == 0
}

// setNewFilesAside removes those of some files that were made since the last checkpoint, and returns the others.
// Unsure says that it could not tell for some.
//
// A checkpoint writes the row in pg_class of every older file, and replay makes a newer one again, as far as the
// log knows it. If the log has lost even its number, another table will get that, and must not find these pages.
func (i *Instance) setNewFilesAside(suspects []relationFile) (old []relationFile, unsure bool, _ error) {
	all, err := i.relationFiles(dataDir)
	if err != nil {
		return nil, false, err
	}
	byFolder := map[string][]relationFile{}
	for _, file := range suspects {
		byFolder[filepath.Dir(file.path)] = append(byFolder[filepath.Dir(file.path)], file)
	}
	for folder, files := range byFolder {
		listed, whole := i.listedFiles(folder)
		unsure = unsure || !whole
		isNew := map[uint32]bool{}
		for _, file := range files {
			if isNew[file.number] = whole && !listed[file.number]; !isNew[file.number] {
				old = append(old, file)
			}
		}
		var names []string
		for _, file := range all {
			if isNew[file.number] && filepath.Dir(file.path) == folder {
				names = append(names, filepath.Base(file.path))
			}
		}
		if len(names) > 0 {
			i.ws.log.Info("setting aside new files that the WAL does not cover", "files", names)
			if _, err := i.setFilesAside(filepath.Join(dataDir, folder), names); err != nil {
				return nil, false, err
			}
		}
	}
	return old, unsure, nil
}

func (i *Instance) noteAhead(files []relationFile) error {
	for _, file := range files {
		if err := i.writeDurably(filepath.Join(dataDir, fmt.Sprint(aheadPrefix, file.number)), ""); err != nil {
			return err
		}
	}
	return nil
}

// Ahead names a table or an index in use that was ahead of this data's log, if there is one.
// It could show a change that never committed. A build that the crash has ended doesn't count.
func (s *Server) Ahead(ctx context.Context) (string, error) {
	entries, err := os.ReadDir(s.instance.ws.Path(dataDir, filepath.Dir(aheadPrefix)))
	var numbers []string
	for _, entry := range entries {
		if number, ok := strings.CutPrefix(entry.Name(), filepath.Base(aheadPrefix)); ok {
			numbers = append(numbers, number)
		}
	}
	if err != nil || len(numbers) == 0 {
		return "", err
	}
	conn, err := s.instance.Connect(ctx, Superuser, nil)
	if err != nil {
		return "", err
	}
	defer func() { _ = conn.Close(ctx) }()
	result := conn.ExecParams(ctx, `SELECT oid::regclass FROM pg_class
		WHERE pg_relation_filenode(oid) = ANY ($1) AND relpersistence = 'p'
			AND NOT EXISTS (SELECT FROM pg_index WHERE indexrelid = pg_class.oid AND NOT indisready)
		ORDER BY relkind <> 'r', oid`, [][]byte{[]byte("{" + strings.Join(numbers, ",") + "}")}, nil, nil, nil).Read()
	if result.Err != nil {
		return "", fmt.Errorf("look for tables that are ahead of the log: %w", result.Err)
	}
	if len(result.Rows) == 0 {
		return "", nil
	}
	return string(result.Rows[0][0]), nil
}
