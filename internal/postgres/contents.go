package postgres

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/chans"
	"zoneproof/internal/postgres/relfile"
	"zoneproof/internal/wal"
)

// Contents is what every seat must hold alike, once it has the WAL that this one has.
type Contents struct {
	// Files are StatusFile, and then the first file of each table and index, all in order.
	Files []string
	// Every transaction from Oldest to just before Ended is over, and still has its status.
	Oldest, Ended relfile.XID
	// lastFile is the highest number of any file in the catalog.
	lastFile uint32
}

// listContents leaves out what the WAL doesn't cover: temporary and unlogged tables, an index that is still being built,
// and whatever a crash has left with no entry in the catalog. A path may be newer than its row, and is then left out too.
const listContents = `
	SELECT pg_snapshot_xmin(pg_current_snapshot()), (SELECT datfrozenxid FROM pg_database ORDER BY age(datfrozenxid) DESC LIMIT 1),
		(SELECT max(relfilenode) FROM pg_class);
	SELECT path FROM (
		SELECT oid, relfilenode FROM pg_class c
		WHERE relpersistence = 'p' AND NOT EXISTS (SELECT FROM pg_index WHERE indexrelid = c.oid AND NOT indisready)
		UNION SELECT 'pg_class'::regclass, 0
	) r, pg_relation_filepath(oid) path WHERE path ~ '^(base|global)/' AND (relfilenode = 0 OR path LIKE '%/' || relfilenode)`

// Contents takes no lock on a user's table.
func (i *Instance) Contents(ctx context.Context) (contents Contents, _ error) {
	results, err := i.queryThroughReplay(ctx, listContents)
	if err != nil {
		return Contents{}, err
	}
	ids := results[0].Rows[0]
	ended, err := strconv.ParseUint(string(ids[0]), 10, 64)
	oldest, malformed := strconv.ParseUint(string(ids[1]), 10, 32)
	last, missing := strconv.ParseUint(string(ids[2]), 10, 32)
	contents.Ended, contents.Oldest, contents.lastFile = relfile.XID(ended), relfile.XID(ended).Widen(uint32(oldest)), uint32(last)
	contents.Files = []string{relfile.StatusFile}
	for _, row := range results[1].Rows {
		contents.Files = append(contents.Files, string(row[0]))
	}
	slices.Sort(contents.Files)
	return contents, errors.Join(err, malformed, missing)
}

// MayLitter says that a file which is not among the contents may yet give its pages to a new table (see datadir.TidyFile).
func (i *Instance) MayLitter(contents Contents) bool {
	files, err := i.Data.Pages().Files()
	return err != nil || slices.ContainsFunc(files, func(file relfile.File) bool {
		if file.Number <= contents.lastFile {
			return false
		}
		first, err := i.Data.Pages().ReadPage(relfile.Place{File: file})
		return err != nil || first != nil
	})
}

// Flush returns a position, no lower than least, up to which the files have every change. On
// a primary that is past all the WAL so far. A standby waits for a checkpoint of its primary.
func (i *Instance) Flush(ctx context.Context, least wal.LSN) (wal.LSN, error) {
	for pause := 10 * time.Millisecond; ; pause = min(2*pause, time.Second) {
		if _, err := i.queryThroughReplay(ctx, "CHECKPOINT"); err != nil {
			return 0, err
		}
		if control, err := i.Data.Control(); err != nil || control.Redo >= least {
			return control.Redo, err
		}
		if !chans.Sleep(ctx, pause) {
			return 0, ctx.Err()
		}
	}
}

// queryThroughReplay has a session of its own, since the monitor's must stay free, and repeats what replay cancels.
func (i *Instance) queryThroughReplay(ctx context.Context, sql string) ([]*pgconn.Result, error) {
	for {
		if results, err := query(ctx, i.Dial, Database, sql); !isConflict(err) || !chans.Sleep(ctx, 100*time.Millisecond) {
			return results, err
		}
	}
}

// LoadStatuses has PostgreSQL read each page of pg_xact that is in use. It has buffers for all, so it reads none again while it runs.
func (i *Instance) LoadStatuses(ctx context.Context) error {
	_, err := i.queryThroughReplay(ctx, fmt.Sprintf(`
		SELECT count(pg_xact_status(greatest(next - back, 3)::text::xid8))
		FROM CAST(pg_snapshot_xmax(pg_current_snapshot())::text AS bigint) next,
			generate_series(1, (SELECT max(age(datfrozenxid))::bigint FROM pg_database) + %[1]d, %[1]d) back
		WHERE next > 3`, relfile.StatusesPerPage))
	return err
}

// IndexedFiles gives the first file of each index's table, by that of the index. It locks neither.
func (i *Instance) IndexedFiles(ctx context.Context) (map[string]string, error) {
	results, err := i.queryThroughReplay(ctx, "SELECT pg_relation_filepath(indexrelid), pg_relation_filepath(indrelid) FROM pg_index")
	if err != nil {
		return nil, err
	}
	files := map[string]string{}
	for _, row := range results[0].Rows {
		files[string(row[0])] = string(row[1])
	}
	return files, nil
}
