package postgres

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgproto3"

	"zoneproof/internal/wal"
)

// pg_rewind fetches every segment of WAL that the primary keeps, which is a gigabyte
// where the rest is a few megabytes, and no option stops it. So the segments from before
// the fork are left out of the list that it asks for. It then removes them here, and
// links that were made beforehand bring them back.
const sharedDir = runDir + "/shared"

// historyOf returns the history of the primary that has a segment open.
func historyOf(ctx context.Context, source Source, openSegment string) (wal.History, error) {
	results, err := query(ctx, source, Database, "SELECT pg_catalog.pg_read_file('pg_wal/"+openSegment[:8]+".history')")
	if err != nil {
		return nil, err
	}
	return wal.ParseHistory(string(results[0].Rows[0][0]))
}

// sharedSegments lists this log's segments that end before the primary's parts from it.
// It finds none unless the primary descends from this log's last epoch.
func (r *rewind) sharedSegments(theirs wal.History, end wal.Position) (names []string) {
	at := slices.IndexFunc(theirs, func(fork wal.Position) bool { return fork.Epoch == end.Epoch })
	if at < 0 {
		return nil
	}
	fork := min(theirs[at].LSN, end.LSN)
	for next := fork - fork%wal.SegmentBytes; next > 0; next -= wal.SegmentBytes {
		name := wal.SegmentName(theirs.EpochAt(next-1, end.Epoch), next-1)
		if !r.ws.Exists(filepath.Join(walDir, name)) {
			break
		}
		names = append(names, name)
	}
	return names
}

// keeping calls rewind with a source that hides the segments, and puts them into its result.
func (r *rewind) keeping(segments []string, source Source, rewind func(Source) error) error {
	defer func() { _ = r.ws.Remove(sharedDir) }() // or the next Open does
	if err := errors.Join(r.ws.Remove(sharedDir), os.Mkdir(r.ws.Path(sharedDir), 0o700)); err != nil {
		return err
	}
	if err := r.linkAll(segments, walDir, sharedDir); err != nil {
		return err
	}
	err := rewind(func(ctx context.Context) (net.Conn, error) {
		conn, err := source(ctx)
		if err != nil {
			return nil, err
		}
		return hiding{conn, segments}, nil
	})
	if err != nil {
		return err
	}
	return r.linkAll(segments, sharedDir, filepath.Join(rewindingDir, "pg_wal"))
}

func (r *rewind) linkAll(names []string, from, to string) error {
	for _, name := range names {
		if err := os.Link(r.ws.Path(from, name), r.ws.Path(to, name)); err != nil && !errors.Is(err, fs.ErrExist) {
			return err
		}
	}
	return nil
}

// hiding narrows pg_rewind's query for the primary's files, which it writes in one piece.
type hiding struct {
	net.Conn
	segments []string
}

func (h hiding) Write(data []byte) (int, error) {
	const headerBytes = 5
	var list pgproto3.Query
	if len(data) < headerBytes || data[0] != 'Q' || !bytes.HasPrefix(data[headerBytes:], []byte("WITH RECURSIVE files ")) ||
		list.Decode(data[headerBytes:]) != nil {
		return h.Conn.Write(data)
	}
	list.String = fmt.Sprintf("SELECT * FROM (%s) AS listed (path) WHERE path <> ALL (SELECT 'pg_wal/' || unnest('{%s}'::text[]))",
		list.String, strings.Join(h.segments, ","))
	narrowed, err := list.Encode(nil)
	if err == nil {
		_, err = h.Conn.Write(narrowed)
	}
	return len(data), err
}
