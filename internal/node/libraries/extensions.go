package libraries

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/chans"
	"zoneproof/internal/postgres"
	"zoneproof/internal/wal"
)

const (
	extensionsInterval = time.Second
	// An idle seat looks once in so many intervals, since its replay may have been behind.
	idleIntervals = 30

	installedSQL = "SELECT concat(pg_postmaster_start_time(), (SELECT string_agg(extname || extversion, ' ' ORDER BY oid) FROM pg_extension))"
	// loadSQL loads the library of each compiled function, and finds its symbol there.
	loadSQL = "SELECT count(fmgr_c_validator(oid)) FROM pg_proc WHERE oid >= 16384 AND prolang = (SELECT oid FROM pg_language WHERE lanname = 'c')"
)

// Extensions finds out whether a seat can load the code of those that its data has. One goroutine at a time may Watch.
type Extensions struct {
	// loaded describes the last that it could load.
	loaded  string
	lacking atomic.Bool
}

// Lacking reports whether it could not.
func (e *Extensions) Lacking() bool { return e != nil && e.lacking.Load() }

// Watched is what Extensions needs of its seat.
type Watched struct {
	Server  Server
	Connect func(ctx context.Context, role string, params map[string]string) (*pgconn.PgConn, error)
	Durable func() wal.LSN
	// Note takes what the seat lacks, or nil, whenever that changes.
	Note func(lack error)
}

// Watch looks whenever there is new WAL, or something is lacking, until ctx ends.
func (e *Extensions) Watch(ctx context.Context, seat Watched) {
	for seen, idle := wal.LSN(0), 0; chans.Sleep(ctx, extensionsInterval); idle++ {
		if now := seat.Durable(); now != seen {
			seen, idle = now, 0
		}
		if idle%idleIntervals > 1 && !e.Lacking() {
			continue
		}
		row, err := seat.Server.Row(ctx, installedSQL)
		if err != nil || string(row[0]) == e.loaded && !e.Lacking() {
			continue
		}
		installed := string(row[0])
		switch lack, err := load(ctx, seat); {
		case err != nil: // the next look may tell
		case lack == nil:
			if e.loaded = installed; e.lacking.Swap(false) {
				seat.Note(nil)
			}
		case !e.lacking.Swap(true):
			seat.Note(lack)
		}
	}
}

// load uses a backend of its own, since one never unloads a library.
func load(ctx context.Context, seat Watched) (lack, err error) {
	conn, err := seat.Connect(ctx, postgres.Superuser, nil)
	if err != nil {
		return nil, err
	}
	defer func() { _ = conn.Close(ctx) }()
	err = conn.Exec(ctx, loadSQL).Close()
	loaders := []string{"internal_load_library", "load_external_function", "incompatible_module_error", "fetch_finfo_record"}
	if failure, ok := errors.AsType[*pgconn.PgError](err); ok && slices.Contains(loaders, failure.Routine) {
		return fmt.Errorf("it cannot load an extension that the database uses (%s): install that on its machine", failure.Message), nil
	}
	return nil, err
}
