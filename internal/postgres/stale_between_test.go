package postgres_test

import (
	"errors"
	"fmt"
	"math"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"zoneproof/internal/lab/knownbug"
	"zoneproof/internal/node/scrub"
	"zoneproof/internal/postgres"
	"zoneproof/internal/postgres/pgtest"
	"zoneproof/internal/postgres/relfile"
	"zoneproof/internal/terse"
)

// leavesCache has the kernel write a file out and drop what it can, as it does when memory is short.
func (s *seat) leavesCache(path string, block int) bool {
	file, err := os.Open(path)
	require.NoError(s.t, err)
	defer func() { require.NoError(s.t, file.Close()) }()
	require.NoError(s.t, file.Sync())
	require.NoError(s.t, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
	return !s.isCached(path, block)
}

func (s *seat) isCached(path string, block int) bool {
	file, err := os.Open(path)
	require.NoError(s.t, err)
	defer func() { require.NoError(s.t, file.Close()) }()
	_, err = unix.Preadv2(int(file.Fd()), [][]byte{{0}}, int64(block)*relfile.PageBytes, unix.RWF_NOWAIT)
	return !errors.Is(err, unix.EAGAIN)
}

// lockOf says whether this process surely has a page of a file locked, and whether it may have.
func (s *seat) lockOf(path string, block int) (surely, maybe bool) {
	var info unix.Stat_t
	require.NoError(s.t, unix.Stat(path, &info))
	isThePage, resident, size := false, "", 0
	for line := range strings.Lines(string(s.read("/proc/self/smaps"))) {
		if fields := strings.Fields(line); fields[0] == "VmFlags:" {
			if isThePage && strings.Contains(line, " lo ") {
				surely, maybe = surely || resident == fmt.Sprint(size>>10), maybe || resident != "0"
			}
			isThePage = false
		} else if len(fields) > 5 && fields[4] == fmt.Sprint(info.Ino) { // pages that follow each other may share a mapping
			var start, end, offset int
			_, err := fmt.Sscanf(fields[0]+" "+fields[2], "%x-%x %x", &start, &end, &offset)
			require.NoError(s.t, err)
			size = end - start
			isThePage = offset <= block*relfile.PageBytes && (block+1)*relfile.PageBytes <= offset+size
		} else if fields[0] == "Rss:" {
			resident = fields[1]
		}
	}
	return surely, maybe
}

func (s *seat) awaitLock(path string, block int, wanted bool) {
	s.t.Helper()
	require.Eventually(s.t, func() bool {
		surely, maybe := s.lockOf(path, block)
		return surely == wanted && maybe == wanted
	}, time.Minute, 10*time.Millisecond)
}

func (s keptSeat) runPins() {
	var running sync.WaitGroup
	running.Go(func() { s.pins.Run(s.t.Context()) })
	s.t.Cleanup(running.Wait)
}

func (s keptSeat) flushAndCheck() {
	s.value("SELECT pg_logical_emit_message(false, 'test', '', true)")
	s.check()
}

// A disk's older version of a page shows only once the kernel has dropped its own.
func TestWriteThatIsLostBetweenCheckpointsIsNeverReadBack(t *testing.T) {
	t.Parallel()
	p, _ := newShard(t, 0, quiet)
	s := p.keep(func(fault error) { t.Error(fault) })
	s.runPins()
	s.value("CREATE TABLE public.h (k int PRIMARY KEY, n serial); INSERT INTO public.h VALUES (1)")
	for _, c := range []struct {
		relation          string
		block             int
		write, read, want string
	}{
		{"h_pkey", 1, "INSERT INTO public.h VALUES (7)", "WITH i AS (INSERT INTO public.h VALUES (7) ON CONFLICT DO NOTHING RETURNING k) SELECT count(*) FROM i", "0"},
		{"h_n_seq", 0, "SELECT nextval('public.h_n_seq') FROM generate_series(1, 99)", "SELECT nextval('public.h_n_seq') > 99", "t"},
		{"h", 0, "BEGIN; SELECT k FROM public.h FOR UPDATE; PREPARE TRANSACTION 'lock'", "SELECT count(*) FROM (SELECT FROM public.h FOR UPDATE SKIP LOCKED) s", "0"},
	} {
		path := s.evict("public." + c.relation)
		old := s.read(path)
		s.value(c.write)
		s.flushAndCheck()
		s.awaitLock(path, c.block, true)
		if s.leavesCache(s.evict("public."+c.relation), c.block) {
			s.overwrite(path, 0, old)
		}
		require.Equal(t, c.want, s.value(c.read), c.relation)
	}
	s.pins.Release(math.MaxUint64)
	s.awaitLock(s.evict("public.h_pkey"), 1, false)
}

func TestManyPinsAreFreedOnceTheDiskHasTheirPages(t *testing.T) {
	t.Parallel()
	p, _ := newShard(t, 0, quiet)
	s := p.keep(func(fault error) { t.Error(fault) })
	s.runPins()
	s.value("CREATE TABLE public.h (k text) WITH (fillfactor = 10)")
	written, unwritten := s.evict("public.h"), s.evict("public.t")
	s.flushAndCheck()
	s.pins.Release(math.MaxUint64)

	s.value(fmt.Sprintf("INSERT INTO public.t VALUES (1); INSERT INTO public.h SELECT repeat('x', 900) FROM generate_series(0, %d)", testPins/2))
	s.evict("public.h")
	s.value("INSERT INTO public.h VALUES (repeat('x', 900))")
	s.flushAndCheck()
	s.awaitLock(written, testPins/2+1, true)
	s.awaitLock(written, 0, false)
	locked, _ := s.lockOf(unwritten, 0)
	require.True(t, locked)
}

func TestScrubFindsALostWriteOfMultixacts(t *testing.T) {
	t.Parallel()
	p, _ := newShard(t, 0, quiet)
	s := p.keep(func(fault error) { t.Error(fault) })
	s.check()
	s.value("CREATE TABLE public.h AS SELECT 1 k")
	lockAndUpdate := "BEGIN; SELECT k FROM public.h FOR KEY SHARE; SAVEPOINT a; UPDATE public.h SET k = 2; COMMIT"
	const offsets, members = "pg_multixact/offsets/0000", "pg_multixact/members/0000"
	findsLoss := func(write func(), files ...string) {
		t.Helper()
		s.value("CHECKPOINT")
		old := map[string][]byte{}
		for _, name := range files {
			old[name] = p.read(p.dataPath(name))
		}
		write()
		s.value("CHECKPOINT")
		require.NoError(t, s.scrub(s.check))
		require.NoError(t, s.ledger.Save(math.MaxUint64))
		s = p.keep(func(fault error) { t.Error(fault) })
		for name, stale := range old {
			sound := p.read(p.dataPath(name))
			p.overwrite(p.dataPath(name), 0, stale)
			err := s.scrub(s.check)
			require.ErrorIs(t, err, scrub.ErrStale)
			require.ErrorContains(t, err, name)
			p.overwrite(p.dataPath(name), 0, sound)
		}
	}
	findsLoss(func() { s.value(lockAndUpdate) }, offsets, members)
	findsLoss(func() { s.value(strings.Repeat(lockAndUpdate+";", 2100)) }, offsets, members) // which fill more than a page of each

	// A vacuum makes a multixact of those lockers that are still running. Its first record has the page's image, and its second doesn't.
	for _, hasImage := range []bool{true, false} {
		first := s.connect(postgres.Superuser, nil)
		pgtest.Query(t, first, "BEGIN; SELECT k FROM public.h FOR KEY SHARE")
		for _, name := range []string{"'a'", "'b'"} {
			s.value("BEGIN; SELECT k FROM public.h FOR KEY SHARE; PREPARE TRANSACTION " + name)
		}
		pgtest.Query(t, first, "COMMIT")
		findsLoss(func() {
			if !hasImage {
				s.value("INSERT INTO public.h VALUES (3)")
			}
			s.value("VACUUM FREEZE public.h")
		}, members) // its offset was written with the multixact before it
		s.value("COMMIT PREPARED 'a'")
		s.value("COMMIT PREPARED 'b'")
	}
}

// Its pins are not run, as if the node could lock no more memory.
func TestWriteThatIsLostInAPageWithNoPinIsFound(t *testing.T) {
	t.Parallel()
	p, _ := newShard(t, 0, quiet)
	s := p.keep(func(fault error) { t.Error(fault) })
	s.value("CHECKPOINT") // so that the promotion's is over
	s.check()
	s.value("CREATE TABLE public.h (k int PRIMARY KEY); INSERT INTO public.h VALUES (1)")
	path := s.evict("public.h_pkey")
	old := s.read(path)
	s.value("INSERT INTO public.h VALUES (7)")
	s.flushAndCheck()
	s.overwrite(s.evict("public.h_pkey"), 0, old)
	s.value("INSERT INTO public.h VALUES (7) ON CONFLICT DO NOTHING")
	s.value("CHECKPOINT")
	s.flushAndCheck()
	unseen := s.scrub(s.check) == nil && s.value("SELECT count(*) FROM public.h WHERE k + 0 = 7") == "2"
	knownbug.Limit(t, "lost-writes-that-no-ledger-sees", terse.Choose(unseen, errors.New("a key is stored twice, and the scrub passes"), nil), "stored twice")
}
