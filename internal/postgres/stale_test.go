package postgres_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"os"
	"runtime"
	"strconv"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"zoneproof/internal/node/ledger"
	"zoneproof/internal/node/scrub"
	"zoneproof/internal/postgres/relfile"
	"zoneproof/internal/wal"
)

// keptSeat is a seat with a ledger.
type keptSeat struct {
	*seat
	ledger *ledger.Keeper
	pins   *scrub.Pins
}

// testPins fit in what Linux lets any user lock.
const testPins = 256

// keep starts a new process's keeper, which lets every fault through once it has told of it.
func (s *seat) keep(fault func(error)) keptSeat {
	pins := scrub.NewPins(s.Data.Path, testPins, s.config.Log)
	kept := keptSeat{s, ledger.NewKeeper(s.Instance, s.config.Log, pins, func(err error) bool { fault(err); return false }), pins}
	kept.ledger.Open()
	s.t.Cleanup(kept.ledger.Close)
	return kept
}

func (s keptSeat) follow() {
	if end, err := s.Data.Position(); err == nil {
		s.ledger.Follow(end)
	}
}

func (s keptSeat) check() {
	if end, err := s.Data.Position(); err == nil {
		_, _ = s.ledger.Check(end) // it refuses nothing
	}
}

func (s keptSeat) scrub(catchUp func()) error {
	return s.scrubber(catchUp).Run(s.ctx)
}

// loseWrite runs statements, and then puts back a fork of a relation as it was.
func (s *seat) loseWrite(relation, fork string, statements ...string) {
	old := s.read(s.evict("public."+relation) + fork)
	for _, sql := range statements {
		s.value(sql)
	}
	s.overwrite(s.evict("public."+relation)+fork, 0, old)
}

func (s *seat) blank(block int64) {
	s.overwrite(s.evict("public.h"), block*relfile.PageBytes, make([]byte, relfile.PageBytes))
}

// alter changes a page of the table as bad memory would, before PostgreSQL gives it a checksum.
func (s *seat) alter(block int64, at int, by byte) {
	const checksumAt = 8
	path := s.evict("public.h")
	page := relfile.Page(s.read(path)[block*relfile.PageBytes:][:relfile.PageBytes])
	page[at] -= by
	binary.NativeEndian.PutUint16(page[checksumAt:], uint16(page.Checksum(uint32(block))))
	s.overwrite(path, block*relfile.PageBytes, page)
}

func TestLedgerFindsDamageThatNoChecksumShows(t *testing.T) {
	t.Parallel()
	for _, compression := range []string{"off", "pglz", "lz4", "zstd"} {
		t.Run(compression, func(t *testing.T) {
			t.Parallel()
			findDamage(t, map[string]string{"autovacuum": "off", "bgwriter_lru_maxpages": "0", "wal_compression": compression})
		})
	}
}

// findDamage harms a new table each time, with five pages of rows and an index. The scrub must find that, and the next statement's WAL must show it.
func findDamage(t *testing.T, settings map[string]string) {
	p, _ := newShard(t, 0, settings)
	const lowerAt, lastValueAt, otherRows = 12, relfile.PageBytes - 2, "had other rows"
	var faults []error
	s := p.keep(func(fault error) { faults = append(faults, fault) })
	for _, c := range []struct {
		name           string
		harm           func()
		scrubSays      string
		write, walSays string
	}{
		{
			"a lost write", func() { s.loseWrite("h", "", "DELETE FROM public.h WHERE k = 7", "CHECKPOINT") },
			"page 0 of", "DELETE FROM public.h WHERE k = 7", "older than its last change",
		},
		{
			"a lost write of an index", func() { s.loseWrite("h_pkey", "", "INSERT INTO public.h VALUES (0)", "CHECKPOINT") },
			"page 1 of", "INSERT INTO public.h VALUES (0)", "older than its last change",
		},
		{
			"a lost write between two checkpoints", func() {
				s.value("INSERT INTO public.h VALUES (1001)")
				s.loseWrite("h", "", "INSERT INTO public.h VALUES (1002)")
			},
			"", "INSERT INTO public.h VALUES (1003)", "given to another",
		},
		{
			"a lost update between two checkpoints", func() {
				s.value("SELECT k FROM public.h WHERE k = 6 FOR UPDATE")
				s.loseWrite("h", "", "UPDATE public.h SET n = 0 WHERE k = 7") // which moves the row to another page
			},
			"", "SET enable_indexscan = off; SET enable_bitmapscan = off; DELETE FROM public.h WHERE k = 7", "still had a row",
		},
		{"a row that is lost in memory", func() { s.alter(0, lowerAt, 4) }, "", "DELETE FROM public.h WHERE k = 7", otherRows},
		{"a value that changes in memory", func() { s.alter(4, lastValueAt, 1) }, "", "INSERT INTO public.h VALUES (0)", otherRows},
		{
			"a value that changes in a busy page, which a reader then logs", func() {
				s.value("COPY public.h (k) FROM PROGRAM 'seq 1001 1009'")
				s.value("UPDATE public.h SET n = 0 WHERE k > 1005; DELETE FROM public.h WHERE k = 999")
				s.value("VACUUM public.h")
				s.value("INSERT INTO public.h VALUES (0)")
				s.alter(4, lastValueAt, 1)
				s.value("CHECKPOINT")
			},
			"", "SELECT sum(n) FROM public.h", otherRows,
		},
		{
			"a value that changes in a page whose sum only a scrub knows", func() {
				s.value("INSERT INTO public.h VALUES (1001)")
				s.value("SELECT pg_logical_emit_message(false, 'test', '', true)")
				s.check()
				require.NoError(t, s.ledger.Save(math.MaxUint64))
				s.ledger.Close()
				s.ledger.Open()
				s.value("INSERT INTO public.h VALUES (1002)")
				s.value("CHECKPOINT")
				require.NoError(t, s.scrub(s.check))
				s.alter(4, lastValueAt, 1)
			},
			"", "INSERT INTO public.h VALUES (0)", otherRows,
		},
		{"a zeroed page", func() { s.blank(4) }, "page 4 of", "INSERT INTO public.h VALUES (0)", "taken for empty"},
		{"a zeroed page that is vacuumed", func() { s.blank(4) }, "page 4 of", "VACUUM (DISABLE_PAGE_SKIPPING) public.h", "cut off as empty"},
		{
			"a zeroed table that is vacuumed", func() { s.overwrite(s.evict("public.h"), 0, make([]byte, 5*relfile.PageBytes)) },
			"page 0 of", "VACUUM (DISABLE_PAGE_SKIPPING) public.h", "cut off as empty",
		},
		{
			"a file cut short", func() { require.NoError(t, os.Truncate(s.evict("public.h"), relfile.PageBytes+100)) },
			"page 1 of", "INSERT INTO public.h SELECT generate_series(2001, 2300)", "taken for empty",
		},
		{
			"an index cut short", func() { require.NoError(t, os.Truncate(s.evict("public.h_pkey"), 4*relfile.PageBytes)) },
			"page 4 of", "INSERT INTO public.h SELECT generate_series(-100, 0)", "taken for unused",
		},
		{
			"a lost write of a visibility map", func() { s.loseWrite("h", "_vm", "DELETE FROM public.h WHERE k = 7", "CHECKPOINT") },
			"all visible", "DELETE FROM public.h WHERE k = 900", "all visible",
		},
		{
			"a lost write of a sequence", func() {
				s.loseWrite("h_n_seq", "", "SELECT nextval('public.h_n_seq') FROM generate_series(1, 99)", "CHECKPOINT")
			},
			"page 0 of", "SELECT nextval('public.h_n_seq')", "older than its last change",
		},
	} {
		t.Log(c.name)
		s.value(`DROP TABLE IF EXISTS public.h; CREATE TABLE public.h (k int PRIMARY KEY, n serial); INSERT INTO public.h SELECT generate_series(1, 1000)`)
		s.value("VACUUM FREEZE public.h")
		s.value("CHECKPOINT")
		require.NoError(t, s.scrub(s.check))
		require.Empty(t, faults)

		c.harm()
		if err := s.scrub(s.check); c.scrubSays != "" {
			require.ErrorIs(t, err, scrub.ErrStale)
			require.ErrorContains(t, err, c.scrubSays)
		}
		s.value(c.write)
		s.value("SELECT pg_logical_emit_message(false, 'test', '', true)")
		s.check()
		require.NotEmpty(t, faults)
		require.ErrorContains(t, faults[0], c.walSays)
		faults = nil
	}
}

// The ledger was saved by an earlier process. One that is begun after the rows were written learns of their pages from the disk.
func TestScrubFindsDamageFromWhileTheSeatWasDown(t *testing.T) {
	t.Parallel()
	zero := func(s *seat, table string, _ int) { s.overwrite(table, 0, make([]byte, relfile.PageBytes)) }
	for name, c := range map[string]struct {
		harm      func(s *seat, table string, xid int)
		beganLate bool
	}{
		"a zeroed page":                        {harm: zero},
		"a zeroed page from before the ledger": {harm: zero, beganLate: true},
		"a missing file":                       {harm: func(s *seat, table string, _ int) { require.NoError(s.t, os.Remove(table)) }},
		"a lost commit": {harm: func(s *seat, _ string, xid int) {
			path := s.dataPath("pg_xact/0000")
			s.overwrite(path, int64(xid/4), []byte{s.read(path)[xid/4] &^ (3 << (xid % 4 * 2))})
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p, _ := newShard(t, 0, quiet)
			s := p.keep(func(fault error) { t.Error(fault) })
			if !c.beganLate {
				s.check()
			}
			table := p.dataPath(p.value("SELECT pg_relation_filepath('public.t')"))
			xid, err := strconv.Atoi(p.value("INSERT INTO public.t SELECT generate_series(1, 1000); SELECT pg_current_xact_id()"))
			require.NoError(t, err)
			p.value("CHECKPOINT")
			require.NoError(t, s.scrub(s.check))
			require.NoError(t, s.ledger.Save(math.MaxUint64))
			require.NoError(t, p.server.Stop(p.ctx))

			c.harm(p, table, xid)
			p.start()
			require.NoError(t, p.server.Ready(p.ctx))
			s = p.keep(func(fault error) { t.Error(fault) })
			require.ErrorIs(t, s.scrub(s.follow), scrub.ErrStale)
		})
	}
}

func TestCrashedPrimaryRefusesWALThatItNeverChecked(t *testing.T) {
	t.Parallel()
	p, _ := newShard(t, 0, quiet)
	s := p.keep(func(fault error) { t.Error(fault) })
	s.check()
	s.value("INSERT INTO public.t VALUES (1)")
	s.loseWrite("t", "", "DELETE FROM public.t", "CHECKPOINT")
	s.check()
	require.NoError(t, s.ledger.Save(math.MaxUint64))
	told := s.onDisk()
	s.value("DELETE FROM public.t")
	p.server.Kill()

	examine := func(told wal.Position) error { return p.keep(nil).ledger.Examine(told, p.onDisk()) }
	require.NoError(t, examine(p.onDisk()), "what other seats may have is never refused")
	require.ErrorIs(t, examine(told), ledger.ErrRefused)
	require.ErrorIs(t, examine(p.onDisk()), ledger.ErrRefused, "a refusal outlasts the process")
}

func TestCopyInheritsItsLeadersLedger(t *testing.T) {
	t.Parallel()
	p, _ := newShard(t, 0, quiet)
	leader := p.keep(func(fault error) { t.Error(fault) })
	leader.check()
	p.insert(1000)
	p.value("CHECKPOINT")
	require.NoError(t, leader.scrub(leader.check))
	require.NoError(t, leader.ledger.Save(math.MaxUint64))
	p.overwrite(p.dataPath(p.value("SELECT pg_relation_filepath('public.t')")), 0, make([]byte, relfile.PageBytes))

	r := newSeat(t, quiet)
	r.copyFrom(p)
	r.catchUp(p)
	replica := r.keep(nil)
	require.NoError(t, replica.scrub(replica.follow), "by itself, a copy knows no better")
	require.True(t, replica.ledger.State().Young)

	var sent bytes.Buffer
	require.NoError(t, leader.ledger.Export(&sent))
	reached := func(wal.Position) error { return nil }
	require.ErrorContains(t, replica.ledger.Inherit(r.ctx, bytes.NewReader(sent.Bytes()[:sent.Len()-1]), reached), "checksum")
	require.NoError(t, replica.ledger.Inherit(r.ctx, &sent, reached))
	require.ErrorIs(t, replica.scrub(replica.follow), scrub.ErrStale)
}

// The ledger knows of every other page, so the rest must be sown.
func TestAnUrgentScrubDoesNotPause(t *testing.T) {
	t.Parallel()
	p, _ := newShard(t, 0, quiet)
	s := p.keep(func(fault error) { t.Error(fault) })
	urgent := s.scrubber(s.check)
	urgent.BytesPerSecond, urgent.Urgent = 1, func() bool { return true }
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute) // at its pace, one page takes hours
	defer cancel()
	require.NoError(t, urgent.Run(ctx))
}

func TestFirstScrubReadsEachPageOnce(t *testing.T) {
	t.Parallel()
	p, _ := newShard(t, 0, quiet)
	const pages = 6000
	p.value(fmt.Sprintf("CREATE TABLE public.h WITH (fillfactor = 10) AS SELECT k, repeat('x', 500) FROM generate_series(1, %d) k", pages))
	p.value("VACUUM FREEZE public.h")
	p.value("CHECKPOINT")
	s := p.keep(func(fault error) { t.Error(fault) })
	s.check()
	s.value("UPDATE public.h SET k = k WHERE k % 2 = 0")
	s.value("CHECKPOINT")
	s.check()
	runtime.LockOSThread() // whose reads are counted
	defer runtime.UnlockOSThread()
	read := func() uint64 {
		tasks, err := procfs.NewFS("/proc/self/task")
		require.NoError(t, err)
		self, err := tasks.Proc(unix.Gettid())
		require.NoError(t, err)
		counts, err := self.IO()
		require.NoError(t, err)
		return counts.RChar
	}
	before := read()
	require.NoError(t, s.scrub(s.check))
	require.InEpsilon(t, pages*relfile.PageBytes, read()-before, 0.5)
	require.True(t, s.ledger.State().Seeded)

	for _, block := range []int64{pages - 2, pages - 1} {
		path := s.evict("public.h")
		sound := s.read(path)[block*relfile.PageBytes:]
		s.blank(block)
		require.ErrorIs(t, s.scrub(s.check), scrub.ErrStale)
		s.overwrite(path, block*relfile.PageBytes, sound)
	}
}
