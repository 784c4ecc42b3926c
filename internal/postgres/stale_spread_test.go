package postgres_test

import (
	"errors"
	"math"
	"os"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/knownbug"
	"zoneproof/internal/node/scrub"
	"zoneproof/internal/postgres/relfile"
	"zoneproof/internal/terse"
)

const plainIndexScans = "SET enable_seqscan = off; SET enable_bitmapscan = off; SET enable_indexonlyscan = off; "

// checkAll flushes the WAL first.
func (s keptSeat) checkAll() {
	s.value("SELECT pg_logical_emit_message(false, 'test', '', true)")
	s.check()
}

func (s keptSeat) scrubber(catchUp func()) scrub.Scrub {
	return scrub.Scrub{Postgres: s.Instance, Ledger: s.ledger, CatchUp: catchUp, BytesPerSecond: math.MaxInt32}
}

func TestEntriesThatAStalePageKillsAreRefused(t *testing.T) {
	t.Parallel()
	p, _ := newShard(t, 0, quiet)
	var faults []error
	s := p.keep(func(fault error) { faults = append(faults, fault) })
	s.check()
	for index, condition := range map[string]string{"(k)": "k = 7", "(kind)": "kind = 1", "USING hash (k)": "k = 7", "USING gist (p)": "p ~= '(7,7)'"} {
		fill := func() {
			s.value(`DROP TABLE IF EXISTS public.h; CREATE TABLE public.h AS SELECT k, k / 4 AS kind, point(k, k) p FROM generate_series(1, 1000) k;
				CREATE INDEX ON public.h ` + index)
			s.value("VACUUM public.h")
			s.value("CHECKPOINT")
			s.checkAll()
		}
		read := plainIndexScans + "SELECT count(*) FROM public.h WHERE " + condition

		// The pages are gone from a sound disk too, by the time that a late check comes to these.
		for _, removal := range []string{"VACUUM public.h", "TRUNCATE public.h", "DROP TABLE public.h"} {
			fill()
			s.value("DELETE FROM public.h WHERE k BETWEEN 900 AND 903")
			s.value(plainIndexScans + "SELECT FROM public.h WHERE k = 900 AND kind = 225 AND p ~= '(900,900)'")
			s.checkAll() // which learns the index's table
			s.value("DELETE FROM public.h")
			s.value("CHECKPOINT")
			s.value(read)
			s.value(removal)
			s.value("CHECKPOINT")
			s.checkAll()
			require.Empty(t, faults, "%s, %s", index, removal)
		}

		fill()
		s.blank(0)
		require.Equal(t, "0", s.value(read))
		s.checkAll()
		require.Len(t, faults, 1, index)
		require.ErrorContains(t, faults[0], "taken for dead")
		faults = nil
	}
}

// The old page has a dead pointer, whose place a row has since taken.
func TestEntriesThatAVacuumDeletesForAnOldPageAreRefused(t *testing.T) {
	t.Parallel()
	p, _ := newShard(t, 0, quiet)
	var faults []error
	s := p.keep(func(fault error) { faults = append(faults, fault) })
	s.value("CHECKPOINT") // so that the promotion's is over
	s.check()
	s.value("CREATE TABLE public.h (k int PRIMARY KEY); INSERT INTO public.h VALUES (1), (2)")
	s.value("DELETE FROM public.h WHERE k = 1")
	s.value("VACUUM (FREEZE, INDEX_CLEANUP off) public.h")
	old := s.read(s.evict("public.h"))
	s.value("VACUUM (INDEX_CLEANUP on) public.h")
	require.Equal(t, "(0,1)", s.value("INSERT INTO public.h VALUES (7) RETURNING ctid"))
	s.value("CHECKPOINT")
	s.checkAll()
	require.Empty(t, faults)
	index := func() relfile.Page { return s.read(s.evict("public.h_pkey"))[relfile.PageBytes:] }
	before := index().LSN()

	s.overwrite(s.evict("public.h"), 0, old)
	s.value("VACUUM (INDEX_CLEANUP on) public.h")
	deletion, err := s.Data.Position()
	require.NoError(t, err)
	deletion.LSN = index().LSN()
	require.Greater(t, deletion.LSN, before)
	_, err = s.ledger.Check(deletion)
	require.NoError(t, err)
	passed := len(faults) == 0
	s.checkAll()
	require.NotEmpty(t, faults, "the vacuum's later change of the table shows the old page")
	knownbug.Limit(t, "stale-page-kills-index-entries", terse.Choose(passed, errors.New("the entry's deletion may go to the replicas"), nil), "deletion may go")
}

// usesUpTransactions takes more of them than PostgreSQL by default keeps the outcomes of in memory.
const usesUpTransactions = `DO $$ BEGIN FOR i IN 1..600000 LOOP
	BEGIN PERFORM pg_logical_emit_message(true, '', ''); RAISE 'undo'; EXCEPTION WHEN raise_exception THEN END;
	IF i % 5000 = 0 THEN COMMIT; END IF; END LOOP; END $$`

func TestVacuumKeepsRowsWhoseCommitTheDiskHasLost(t *testing.T) {
	t.Parallel()
	p, _ := newShard(t, 0, quiet)
	s := p.keep(func(fault error) { t.Error(fault) })
	s.value("CREATE TABLE public.later (k int)")
	s.value("CHECKPOINT")
	path := p.dataPath("pg_xact/0000")
	older := s.read(path)[:relfile.PageBytes]
	s.value("INSERT INTO public.t SELECT generate_series(1, 40); INSERT INTO public.later SELECT generate_series(1, 40)")
	s.value(usesUpTransactions)
	s.value("CHECKPOINT")
	sound := s.read(path)[:relfile.PageBytes]
	requireKept := func(table string) {
		s.overwrite(path, 0, older)
		s.value("VACUUM " + table)
		require.Equal(t, "40", s.value("SELECT count(*) FROM "+table))
		require.ErrorIs(t, s.scrubber(s.check).RunOnStatuses(s.ctx), scrub.ErrStale)
		s.overwrite(path, 0, sound)
	}
	s.check()
	require.NoError(t, s.scrub(s.check), "which tells a new ledger of those commits")
	requireKept("public.t")

	// A new run of PostgreSQL has had no reason of its own to read that page.
	require.NoError(t, p.server.Stop(p.ctx))
	p.start()
	p.promote(p.onDisk().Epoch + 1)
	require.NoError(t, s.scrubber(s.check).RunOnStatuses(s.ctx))
	requireKept("public.later")
}

func TestALostCommitIsFoundBehindALaterOne(t *testing.T) {
	t.Parallel()
	p, _ := newShard(t, 0, quiet)
	s := p.keep(func(fault error) { t.Error(fault) })
	s.value("CHECKPOINT")
	s.check()
	require.NoError(t, s.scrub(s.check))
	path := p.dataPath("pg_xact/0000")
	page := s.read(path)[:relfile.PageBytes]
	s.value("INSERT INTO public.t VALUES (1)")
	s.value("CHECKPOINT")
	s.checkAll()
	s.overwrite(path, 0, page)
	require.ErrorIs(t, s.scrubber(s.check).RunOnStatuses(s.ctx), scrub.ErrStale)

	// This is what PostgreSQL writes as a checkpoint begins, if it has read the older page at its start.
	later, err := strconv.Atoi(s.value("INSERT INTO public.t VALUES (2) RETURNING xmin"))
	require.NoError(t, err)
	s.checkAll()
	page[later/4] |= 1 << (later % 4 * 2)
	s.overwrite(path, 0, page)
	err = s.scrubber(s.check).RunOnStatuses(s.ctx)
	if !errors.Is(err, scrub.ErrStale) {
		require.NoError(t, err)
	}
	knownbug.Limit(t, "vacuum-spreads-a-lost-commit", terse.Choose(err == nil, errors.New("the scrub passes"), nil), "scrub passes")
}

func TestBaseBackupTakesNothingStale(t *testing.T) {
	t.Parallel()
	p, replicas := newShard(t, 1, quiet)
	s := replicas[0].keep(nil)
	s.follow()
	p.value("CREATE TABLE public.h AS SELECT generate_series(1, 30000) k")
	p.value("CHECKPOINT")
	s.await(p)
	take := func() error {
		var b base
		reader := b.begin(s.seat)
		b.vet = s.scrubber(s.follow).RunOnPart
		return b.read(s.seat, reader)
	}
	require.NoError(t, take())
	table, statuses := s.dataPath(p.value("SELECT pg_relation_filepath('public.h')")), s.dataPath("pg_xact/0000")
	rows, commits := s.read(table), s.read(statuses)
	for says, harm := range map[string]func(){
		"page 70 of":  func() { s.overwrite(table, 70*relfile.PageBytes, make([]byte, relfile.PageBytes)) },
		"page 100 of": func() { require.NoError(t, os.Truncate(table, 100*relfile.PageBytes)) },
		"0000 lacks":  func() { s.overwrite(statuses, 0, make([]byte, relfile.PageBytes)) },
	} {
		harm()
		require.ErrorContains(t, take(), says, says)
		s.overwrite(table, 0, rows)
		s.overwrite(statuses, 0, commits)
	}
	require.NoError(t, take())
	require.NoError(t, os.Remove(table))
	require.ErrorContains(t, take(), "page 0 of")
}

func TestALedgerIsStillYoungAfterARestart(t *testing.T) {
	t.Parallel()
	p, _ := newShard(t, 0, quiet)
	first := p.keep(nil)
	first.follow()
	require.NoError(t, first.ledger.Save(math.MaxUint64))
	next := p.keep(nil)
	next.follow()
	require.True(t, next.ledger.State().Young, "or it would never ask for its leader's")
}
