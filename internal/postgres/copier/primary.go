package copier

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"

	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sys/unix"

	"zoneproof/internal/postgres/datadir"
	"zoneproof/internal/postgres/relfile"
	"zoneproof/internal/postgres/verify"
	"zoneproof/internal/wal"
)

const (
	piecePages = 128
	pieceBytes = piecePages * relfile.PageBytes
	// historyBytes is enough for a million failovers.
	historyBytes = 64 << 20
)

// piece is up to pieceBytes of a file.
type piece struct {
	Path   string
	Offset int64
	// Bytes, unless zero, takes the place of pieceBytes.
	Bytes int64
}

var (
	pagedFile = regexp.MustCompile(`^((?:global|base/\d+)/\d+)(_fsm|_vm|_init)?(?:\.\d+)?$`)
	mainFork  = regexp.MustCompile(`^(?:global|base/\d+)/\d+(?:\.\d+)?$`)
	// unreadable matches what PostgreSQL says of a file that its disk doesn't give back.
	unreadable = regexp.MustCompile(`^could not (read file|open file "[^"]*" for reading: (Input/output error|Permission denied))`)
)

// place is that of its first page.
func (p piece) place() (_ relfile.Place, isPaged bool) {
	file, _ := relfile.ParseFile(p.Path)
	return relfile.Place{File: file, Index: uint32(p.Offset / relfile.PageBytes)}, pagedFile.MatchString(p.Path)
}

// write has the disk start on a whole piece at once. Whoever syncs the file meets any error of that.
func (p piece) write(dir datadir.Dir, content []byte) error {
	file, err := os.OpenFile(dir.Path(p.Path), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	if _, err = file.WriteAt(content, p.Offset); len(content) == pieceBytes {
		_ = unix.SyncFileRange(int(file.Fd()), p.Offset, pieceBytes, unix.SYNC_FILE_RANGE_WRITE)
	}
	return errors.Join(err, file.Close())
}

// entry is a file of the primary's.
type entry struct {
	path  string
	bytes int64
}

func totalBytes(files []entry) (total int64) {
	for _, file := range files {
		total += file.bytes
	}
	return total
}

func mainForks(files []entry) []entry {
	return slices.DeleteFunc(slices.Clone(files), func(file entry) bool { return file.bytes == 0 || !mainFork.MatchString(file.path) })
}

// primary is a superuser's session. It needs nothing that an earlier release lacks.
type primary struct{ *pgconn.PgConn }

// files returns a way to read one whole.
func (p primary) files(ctx context.Context) func(path string) ([]byte, error) {
	return func(path string) ([]byte, error) { return verify.FetchFile(ctx, p.PgConn, path) }
}

// positions reads one row of LSNs.
func (p primary) positions(ctx context.Context, sql string) (found []wal.LSN, _ error) {
	result := p.ExecParams(ctx, sql, nil, nil, nil, nil).Read()
	if result.Err != nil {
		return nil, result.Err
	}
	for _, text := range result.Rows[0] {
		lsn, err := wal.ParseLSN(string(text))
		if err != nil {
			return nil, err
		}
		found = append(found, lsn)
	}
	return found, nil
}

// control outlasts a write of the file.
func (p primary) control(ctx context.Context) (content []byte, parsed datadir.Control, err error) {
	parsed, err = datadir.ReadControl(datadir.ControlFile, func(path string) ([]byte, error) {
		content, err = verify.FetchFile(ctx, p.PgConn, path)
		return content, err
	})
	if errors.Is(err, datadir.ErrDamagedControl) {
		err = errors.Join(verify.ErrDamagedSource, err)
	}
	return content, parsed, err
}

// log ends with what is flushed.
func (p primary) log(ctx context.Context) (log datadir.Log, err error) {
	if _, log.Control, err = p.control(ctx); err != nil {
		return log, err
	}
	result := p.ExecParams(ctx, "SELECT pg_walfile_name(pg_current_wal_lsn()), pg_current_wal_flush_lsn()", nil, nil, nil, nil).Read()
	if result.Err != nil {
		return log, result.Err
	}
	log.End, _ = wal.ParseSegmentName(string(result.Rows[0][0]))
	if log.End.LSN, err = wal.ParseLSN(string(result.Rows[0][1])); err != nil {
		return log, err
	}
	err = p.read(ctx, []piece{{Path: walFolder + wal.HistoryName(log.End.Epoch), Bytes: historyBytes}}, func(at piece, text []byte, _ int) error {
		history, err := wal.ParseHistory(string(text))
		if err != nil || len(history) == 0 {
			return fmt.Errorf("%w: %s", verify.ErrDamagedSource, at.Path)
		}
		history = append(history, log.End)
		log.History = history
		return nil
	})
	return log, err
}

// checkpoint returns the log after one. That begins a new segment, which has none of the damage that may be the reason for a copy.
func (p primary) checkpoint(ctx context.Context) (datadir.Log, error) {
	if err := p.Exec(ctx, "SELECT pg_switch_wal(); CHECKPOINT").Close(); err != nil {
		return datadir.Log{}, err
	}
	return p.log(ctx)
}

// settledLog has a checkpoint of the primary's own epoch. Until its first, a promoted
// replica may hold old changes only in its buffers, and may log a change with no image.
func (p primary) settledLog(ctx context.Context) (datadir.Log, error) {
	log, err := p.log(ctx)
	if err != nil || log.Checkpoint.Epoch == log.End.Epoch {
		return log, err
	}
	return p.checkpoint(ctx)
}

// listSQL leaves out what PostgreSQL's own base backups do, and the WAL.
const listSQL = `WITH RECURSIVE tree (path, is_folder, bytes) AS (
	SELECT '.', true, 0::bigint
	UNION ALL
	SELECT path || '/' || name, isdir, size
	FROM (SELECT path FROM tree WHERE is_folder AND path !~ '^./pg_(wal|replslot|dynshmem|notify|serial|snapshots|subtrans|stat_tmp)$' OFFSET 0) AS folders,
		pg_ls_dir(path, true, false) AS name, pg_stat_file(path || '/' || name, true)
	WHERE size IS NOT NULL AND name !~ '^(pgsql_tmp|pg_internal[.]init|t[0-9]+_[0-9]|postmaster[.]|autoprewarm[.]|backup_label$|pg_control$)'
) SELECT substr(path, 3), is_folder, bytes FROM tree WHERE path <> '.' ORDER BY path COLLATE "C"`

func (p primary) list(ctx context.Context) (folders []string, files []entry, _ error) {
	result := p.ExecParams(ctx, listSQL, nil, nil, nil, nil).Read()
	unlogged := map[string]bool{}
	for _, row := range result.Rows {
		path := string(row[0])
		bytes, err := strconv.ParseInt(string(row[2]), 10, 64)
		switch parts := pagedFile.FindStringSubmatch(path); {
		case err != nil || !filepath.IsLocal(path):
			return nil, nil, fmt.Errorf("the primary lists %q, which is no file of a database", row)
		case string(row[1]) == "t":
			folders = append(folders, path)
			continue
		case parts != nil && parts[2] == "_init":
			unlogged[parts[1]] = true
		}
		files = append(files, entry{path, bytes})
	}
	return folders, slices.DeleteFunc(files, func(file entry) bool {
		parts := pagedFile.FindStringSubmatch(file.path)
		return parts != nil && unlogged[parts[1]] && parts[2] != "_init"
	}), result.Err
}

// read asks for many pieces in one round trip.
func (p primary) read(ctx context.Context, pieces []piece, take taker) error {
	const most = 512
	for some := range slices.Chunk(pieces, most) {
		var batch pgconn.Batch
		for _, at := range some {
			params := [][]byte{[]byte(at.Path), strconv.AppendInt(nil, at.Offset, 10), strconv.AppendInt(nil, cmp.Or(at.Bytes, pieceBytes), 10)}
			batch.ExecParams("SELECT pg_read_binary_file($1, $2, $3, true)", params, nil, nil, []int16{1})
		}
		results := p.ExecBatch(ctx, &batch)
		for i := 0; results.NextResult(); i++ {
			for rows := results.ResultReader(); rows.NextRow(); {
				if err := take(some[i], rows.Values()[0], len(rows.Values()[0])); err != nil {
					return errors.Join(err, results.Close())
				}
			}
		}
		err := results.Close()
		if failure, ok := errors.AsType[*pgconn.PgError](err); ok && unreadable.MatchString(failure.Message) {
			return errors.Join(verify.ErrDamagedSource, err)
		} else if err != nil {
			return err
		}
	}
	return nil
}
