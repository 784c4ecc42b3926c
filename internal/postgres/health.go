package postgres

import (
	"context"
	"errors"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sys/unix"
)

// CheckFree fails if the file system says that PostgreSQL has less room than that. Like
// CheckWritable it may be called at any time, and fails only on proof.
func (i *Instance) CheckFree(bytes uint64) error { return i.ws.CheckFree(bytes) }

// CheckWritable makes a small file, and so finds what CheckFree cannot: a quota, a want
// of inodes, or a file system that has gone read-only.
func (i *Instance) CheckWritable() error {
	file, err := os.CreateTemp(i.ws.Path(runDir), "room")
	if err == nil {
		err = errors.Join(os.Remove(file.Name()), unix.Fallocate(int(file.Fd()), 0, 0, 64<<10), file.Close())
	}
	for _, refusal := range []unix.Errno{unix.ENOSPC, unix.EDQUOT, unix.EROFS, unix.EIO} {
		if errors.Is(err, refusal) {
			return fmt.Errorf("its disk is full or failing (%w): make room, or replace it", refusal)
		}
	}
	return nil
}

// symptoms are the signs of damage that sessions have met. Server.Damaged judges them.
type symptoms struct {
	// misread says that this run has failed to read its data.
	misread atomic.Bool
	// overrun has the numbers of the files whose end this run has read past, until they are judged.
	overrun sync.Map
	// refused says that some login has met a fault, which is yet to be judged.
	refused atomic.Bool
}

const ioError, dataCorrupted, indexCorrupted = "58030", "XX001", "XX002"

// relationFile finds a file's number in a message. That of a temporary table follows a prefix.
var relationFile = regexp.MustCompile(`base/\d+/(?:t\d+_)?(\d+)`)

// NoteError reports whether an error says that the disk did not give back the data, and if so makes this run Damaged. A client can raise
// any code, but not from these source files. It can have PostgreSQL read past the end of some files, though, so Damaged judges those.
func (s *symptoms) NoteError(code, file, routine, message string) bool {
	misread := file == "md.c" && (routine == "md_readv_report" || routine == "mdreadv") ||
		code == ioError && (file == "md.c" || file == "slru.c") ||
		code == dataCorrupted && file == "bufmgr.c" ||
		code == indexCorrupted && routine == "_bt_checkpage" ||
		routine == "XLogSendLogical" // a record that it cannot read
	if !misread {
		return false
	}
	if found := relationFile.FindStringSubmatch(message); found != nil && code == dataCorrupted && file == "md.c" {
		s.overrun.Store(found[1], nil)
	} else {
		s.misread.Store(true)
	}
	return true
}

// NoteFailure is NoteError for a session's error.
func (s *symptoms) NoteFailure(err error) {
	if failure, ok := errors.AsType[*pgconn.PgError](err); ok {
		s.NoteError(failure.Code, failure.File, failure.Routine, failure.Message)
	}
}

// countersFile keeps PostgreSQL's counters over a clean stop. Without it they count for one run.
const countersFile = dataDir + "/pg_stat/pgstat.stat"

// isCutShort is true of a file whose end no sound PostgreSQL reads past. That leaves out one that the failed transaction itself had made,
// one that has no WAL, and an SP-GiST index, which can remember pages from before a TRUNCATE. The scrub finds such an index if it is short.
const isCutShort = `SELECT EXISTS (SELECT FROM pg_class WHERE oid = pg_filenode_relation(0, %s) AND relpersistence = 'p'
	AND relam <> (SELECT oid FROM pg_am WHERE amname = 'spgist'))`

// judgeOverruns keeps the files that it can't judge yet.
func (s *Server) judgeOverruns(ctx context.Context) {
	for number := range s.instance.overrun.Range {
		row, err := s.monitor.row(ctx, fmt.Sprintf(isCutShort, number))
		failure, _ := errors.AsType[*pgconn.PgError](err)
		// The catalogs themselves may be what is short.
		if err == nil && string(row[0]) == "t" || failure != nil && failure.Code == dataCorrupted {
			s.instance.misread.Store(true)
		}
		if err != nil {
			return
		}
		s.instance.overrun.Delete(number)
	}
}

// passingRefusals are the classes of error with which a sound PostgreSQL refuses Superuser: a conflict with replay, a want of
// connections or memory, a lock, and a start or a stop.
var passingRefusals = []string{"40", "53", "55", "57"}

func isFaultyLogin(err error) bool {
	refusal, ok := errors.AsType[*pgconn.PgError](err)
	return ok && !slices.ContainsFunc(passingRefusals, func(class string) bool { return strings.HasPrefix(refusal.Code, class) })
}

// judgeLogins finds damage to the small files that only a new backend reads. A client's login may fail
// through its own fault, so that only prompts some of the node's own.
func (s *Server) judgeLogins(ctx context.Context) {
	const unprompted, believed, patience = 20, 3, time.Second
	if s.checks.Add(1)%unprompted != 0 && !s.instance.refused.Swap(false) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	conn, err := s.instance.Connect(ctx, Superuser, nil)
	if err == nil {
		_ = conn.Close(ctx)
		s.refusals.Store(0)
	} else if isFaultyLogin(err) && s.refusals.Add(1) == believed {
		s.instance.ws.Log().Error("PostgreSQL refuses new sessions", "err", err)
		s.instance.misread.Store(true)
	}
}

// Damaged reports whether a page could not be read in this run or has failed its checksum, or whether no session can start.
func (s *Server) Damaged(ctx context.Context) (bool, error) {
	row, err := s.monitor.row(ctx, `SELECT greatest(
		pg_stat_get_db_checksum_failures(0),
		pg_stat_get_db_checksum_failures((SELECT oid FROM pg_database WHERE datname = current_database()))
	) > 0`)
	s.instance.NoteFailure(err) // a bad page of the catalogs lets no session start
	s.judgeOverruns(ctx)
	s.judgeLogins(ctx)
	if s.instance.misread.Load() {
		return true, nil
	}
	return err == nil && string(row[0]) == "t", err
}
