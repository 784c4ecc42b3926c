package decode

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"zoneproof/internal/changes"
	"zoneproof/internal/chans"
	"zoneproof/internal/postgres/relfile"
	"zoneproof/internal/wal"
)

// A snapshot must see exactly the commits before some position. PostgreSQL's own may not, since a commit is in the WAL a moment
// before it shows, and a later one may pass it. So the node reads the WAL, and adds those that were passed to the snapshot.
//
// A new slot's snapshot would do too. But it has no room for the rollbacks of a busy shard, and waits on clients' locks.

const slowestLook = 200 * time.Millisecond

// moment is a snapshot that a session has exported.
type moment struct {
	name       string
	xmin, xmax relfile.XID
	// file has the lines in which PostgreSQL keeps it.
	file []string
	// running and children list the transactions and subtransactions before xmax that it doesn't see.
	running, children []uint32
}

func (m *moment) path() string { return "pg_snapshots/" + m.name }

func (m *moment) sees(c *commit) bool {
	return m.xmax.Widen(c.xids[0]) < m.xmax && !slices.Contains(m.running, c.xids[0])
}

// add makes it see a commit.
func (m *moment) add(c *commit) {
	for _, xid := range c.xids {
		for last := m.xmax.Widen(xid); m.xmax <= last; m.xmax++ {
			m.running = append(m.running, uint32(m.xmax)) // a subtransaction may stand there too
		}
		same := func(other uint32) bool { return other == xid }
		m.running, m.children = slices.DeleteFunc(m.running, same), slices.DeleteFunc(m.children, same)
	}
}

// text keeps the form that the file had, since that differs between PostgreSQL's minor releases.
func (m *moment) text() string {
	var lines []string
	list := func(count, item string, xids []uint32) {
		lines = append(lines, fmt.Sprint(count, ":", len(xids)))
		for _, xid := range xids {
			lines = append(lines, fmt.Sprint(item, ":", xid))
		}
	}
	for _, line := range m.file {
		switch name, _, _ := strings.Cut(line, ":"); name {
		case "xip", "sxp":
		case "xmax":
			lines = append(lines, fmt.Sprint(name, ":", uint32(m.xmax)))
		case "xcnt":
			list(name, "xip", m.running)
		case "sxcnt":
			list(name, "sxp", m.children)
		default:
			lines = append(lines, line)
		}
	}
	return strings.Join(lines, "\n")
}

// findMoment leaves a snapshot exported, and returns the commits before s.Through that it doesn't see.
func (s *Snapshot) findMoment(ctx context.Context, log WAL) (m moment, passed []*commit, _ error) {
	// The commit of any transaction after this one lies in the WAL that is read.
	var first relfile.XID
	read, err := s.mark(ctx)
	if err == nil {
		err = scanRow(ctx, s.conn, "SELECT pg_current_xact_id()", &first)
	}
	var unseen []*commit
	var lastSeen wal.LSN
	for pause := time.Millisecond; err == nil; pause = min(2*pause, slowestLook) {
		if m, err = s.export(ctx); err != nil {
			break
		}
		from := read
		if read, err = s.mark(ctx); err != nil {
			break
		}
		if unseen, err = log.appendCommits(ctx, unseen, from, read); err != nil {
			break
		}
		for _, c := range unseen {
			if m.sees(c) {
				lastSeen = max(lastSeen, c.start)
			}
		}
		if unseen = slices.DeleteFunc(unseen, m.sees); m.xmin > first {
			break
		}
		_, err = query(ctx, s.present, "ROLLBACK")
		chans.Sleep(ctx, pause)
	}
	if next := slices.IndexFunc(unseen, func(c *commit) bool { return c.start > lastSeen }); next >= 0 {
		read, unseen = unseen[next].start, unseen[:next]
	}
	s.Through = changes.Reached(read)
	return m, unseen, err
}

// mark flushes a record, and returns its end.
func (s *Snapshot) mark(ctx context.Context) (end wal.LSN, err error) {
	err = scanRow(ctx, s.conn, "SELECT pg_logical_emit_message(false, 'zoneproof.snapshot', '', true) - '0/0'", &end)
	return end, err
}

func (s *Snapshot) export(ctx context.Context) (m moment, _ error) {
	err := scanRow(ctx, s.present, `BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY;
		SELECT pg_export_snapshot(), pg_snapshot_xmin(s), pg_snapshot_xmax(s) FROM pg_current_snapshot() AS s`, &m.name, &m.xmin, &m.xmax)
	if err != nil {
		return m, err
	}
	rows, err := query(ctx, s.present, "SELECT pg_read_file('"+m.path()+"')")
	if err != nil {
		return m, err
	}
	m.file = strings.Fields(string(rows[0][0]))
	for _, line := range m.file {
		var xid uint32
		if _, err := fmt.Sscanf(line, "xip:%d", &xid); err == nil {
			m.running = append(m.running, xid)
		} else if _, err := fmt.Sscanf(line, "sxp:%d", &xid); err == nil {
			m.children = append(m.children, xid)
		}
	}
	return m, nil
}

// amend adds commits to an exported snapshot, by rewriting its file.
func (s *Snapshot) amend(ctx context.Context, m moment, passed []*commit) error {
	for _, c := range passed {
		if err := s.awaitShown(ctx, m.xmax.Widen(c.xids[0])); err != nil {
			return err
		}
		m.add(c)
	}
	_, err := query(ctx, s.conn, fmt.Sprintf(`DO $$ BEGIN EXECUTE format('COPY (SELECT string_to_table(%%L, chr(10))) TO %%L',
		'%s', current_setting('data_directory') || '/%s'); END $$`, m.text(), m.path()))
	return err
}

// awaitShown comes before any row is read. A scan that found a row of a commit which pg_xact
// has yet to get would take its transaction for aborted, and mark that in the page for good.
func (s *Snapshot) awaitShown(ctx context.Context, xid relfile.XID) error {
	for {
		if rows, err := query(ctx, s.conn, fmt.Sprintf("SELECT WHERE pg_visible_in_snapshot('%d', pg_current_snapshot())", xid)); err != nil || len(rows) > 0 {
			return err
		}
		chans.Sleep(ctx, time.Millisecond)
	}
}
