package postgres_test

import (
	"cmp"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/postgres"
	"zoneproof/internal/postgres/copier"
	"zoneproof/internal/postgres/pgtest"
	"zoneproof/internal/postgres/relfile"
)

// rebuilds are the ways in which a stopped former primary gets data that can follow, while it keeps pages of its own.
var rebuilds = map[string]func(former, primary *seat){
	"rewind": rewind,
	"copy":   copyReusing,
	"copy after a rewind whose replay was killed": func(former, primary *seat) {
		rewind(former, primary)
		former.start()
		former.server.Kill()
		copyReusing(former, primary)
	},
}

func rewind(former, primary *seat) {
	require.NoError(former.t, former.Rewind(former.ctx, primary.Dial))
}

func copyReusing(former, primary *seat) {
	require.NoError(former.t, former.copyWith(former.ctx, primary, copier.Options{Reuse: true}, &giver{seat: primary}))
	require.NoError(former.t, former.Adopt())
}

// trace is something that a primary leaves in a page with no WAL, once it is cut off.
type trace struct {
	// shared runs before the last checkpoint of the epoch before, and apart on the primary that is cut off.
	shared, apart []string
	// instead runs on the next primary.
	instead string
	// The rebuilt seat must lead with this answer.
	query, answer string
}

const byIndex = "SET enable_seqscan = off; SET enable_bitmapscan = off;"

func killedEntry(method, column, condition, answer string) trace {
	query := byIndex + "SELECT count(pad) FROM public.t WHERE " + condition
	return trace{
		shared: []string{
			fmt.Sprintf("CREATE INDEX ON public.t USING %s (%s)", method, column), "INSERT INTO public.t SELECT generate_series(1, 1000), ''",
		},
		apart: []string{"DELETE FROM public.t WHERE k % 100 = 7", query},
		query: query, answer: answer,
	}
}

func finishedApart(finish, otherwise, answer string) trace {
	const count = "SELECT count(*) FROM public.t"
	return trace{
		shared:  []string{"INSERT INTO public.t VALUES (1), (2), (3)", "BEGIN; DELETE FROM public.t WHERE k = 1; PREPARE TRANSACTION 'p'"},
		apart:   []string{finish + " PREPARED 'p'", count},
		instead: otherwise + " PREPARED 'p'",
		query:   count, answer: answer,
	}
}

const fillPoints = "INSERT INTO public.g SELECT point(n * 7919 %% 1009, n * 104729 %% 997) FROM generate_series(1, %d) n;"

var traces = map[string]trace{
	"a B-tree's killed entry":     killedEntry("btree", "k", "k = 7", "1"),
	"a hash index's killed entry": killedEntry("hash", "k", "k = 7", "1"),
	"a GiST index's killed entry": killedEntry("gist", "point(k, k)", "point(k, k) <@ box '(1,1),(1000,1000)'", "1000"),
	"a prepared commit's hint":    finishedApart("COMMIT", "ROLLBACK", "3"),
	"a prepared rollback's hint":  finishedApart("ROLLBACK", "COMMIT", "2"),
	"an SP-GiST index's last pages": {
		shared: []string{"CREATE TABLE public.g (p point); CREATE INDEX ON public.g USING spgist (p)", fmt.Sprintf(fillPoints, 1000)},
		apart:  []string{fmt.Sprintf(fillPoints, 20_000)},
		query:  fmt.Sprintf(fillPoints, 5000) + "SELECT count(*) FROM public.g", answer: "6000",
	},
}

// A promoted replica's buffers are dirty from before the last checkpoint, and a hint on a dirty page logs no image.
func TestRebuiltSeatKeepsNoTraceOfALostHistory(t *testing.T) {
	t.Parallel()
	for name, trace := range traces {
		for way, rebuild := range rebuilds {
			t.Run(name+"/"+way, func(t *testing.T) {
				t.Parallel()
				primary, replicas := newShard(t, 1, quiet)
				former := replicas[0]
				primary.value("ANALYZE") // a checkpoint begins with the catalogs, and is slow to get past them
				for _, sql := range trace.shared {
					primary.value(sql)
				}
				require.NoError(t, primary.server.Stop(primary.ctx))
				former.eventually(func() bool { return former.position() == primary.onDisk() })
				former.promote(3)
				session := former.session(postgres.Superuser)
				for _, sql := range trace.apart {
					pgtest.Query(t, session, sql)
				}
				require.NoError(t, former.server.Stop(former.ctx))
				primary.start()
				primary.promote(4)
				primary.value(cmp.Or(trace.instead, "SELECT 1"))

				rebuild(former, primary)
				former.start()
				former.catchUp(primary)
				former.promote(5)
				require.Equal(t, trace.answer, former.value(trace.query))
			})
		}
	}
}

// The promoted replica has the table's rows only in its buffers, and they are older than the copy's WAL.
func TestCopyThatGoesOnUnderANewPrimaryTakesNoStalePage(t *testing.T) {
	t.Parallel()
	first, replicas := newShard(t, 1, map[string]string{"autovacuum": "off", "shared_buffers": "64MB", "bgwriter_lru_maxpages": "0", "checkpoint_timeout": "1d"})
	second := replicas[0]
	first.value("ALTER TABLE public.t SET (fillfactor = 10)")
	first.insert(15_000)
	first.value("CREATE TABLE public.late AS SELECT generate_series(1, 100)")
	s := newSeat(t, quiet)
	s.cutCopy(first)
	second.await(first)
	first.server.Kill()
	second.promote(3)

	require.NoError(t, s.copy(s.ctx, second.Dial))
	s.requireSameAs(second)
	require.Equal(t, "100", s.value("SELECT count(*) FROM public.late"))
}

// A former primary's index is longer than the WAL has it, and its first page names the extra pages. No summary ever lists that page.
func TestIncrementalBackupOfAnotherSeatLeavesNoIndexThatNamesAMissingPage(t *testing.T) {
	t.Parallel()
	primary, replicas := newShard(t, 2, map[string]string{"summarize_wal": "on", "autovacuum": "off"})
	checkpointAfter := func(sql string) {
		primary.value(sql)
		primary.value("CHECKPOINT")
		replicas[0].await(primary)
		replicas[1].await(primary)
	}
	checkpointAfter("CREATE TABLE public.g (p point); CREATE INDEX i ON public.g USING spgist (p);" + fmt.Sprintf(fillPoints, 20_000))
	longer := primary.read(primary.dataPath(primary.value("SELECT pg_relation_filepath('public.i')")))
	checkpointAfter("TRUNCATE public.g;" + fmt.Sprintf(fillPoints, 1000))
	var full, next base
	reader := full.begin(replicas[0])
	replicas[0].overwrite(replicas[0].dataPath(primary.value("SELECT pg_relation_filepath('public.i')")), 0, longer[:relfile.PageBytes])
	require.NoError(t, full.read(replicas[0], reader))

	checkpointAfter("INSERT INTO public.t VALUES (1)")
	reader = next.begin(replicas[1])
	var err error
	reader.Changes, err = replicas[1].Changes(primary.ctx, 2, full.start, next.start)
	require.NoError(t, err)
	require.NotNil(t, reader.Changes)
	require.NoError(t, next.read(replicas[1], reader))
	restored := recoverBases(primary, replicas[1].position(), &full, &next)
	require.Equal(t, "6000", pgtest.Value(t, restored, fmt.Sprintf(fillPoints, 5000)+"SELECT count(*) FROM public.g"))
}
