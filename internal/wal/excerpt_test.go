package wal_test

import (
	"encoding/binary"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/postgres/pgtest"
	"zoneproof/internal/wal"
)

// records visits those that some statements write, through excerpts that are as short as can be.
func (w *writer) records(visit func(*wal.Record), statements ...string) {
	from := w.emit(0)
	for _, sql := range statements {
		w.run(sql)
	}
	scanner, err := wal.NewScanner(from.PageStart())
	require.NoError(w.t, err)
	scanner.KeepRows = true
	for at, to := from, w.emit(0); at < to; {
		data, end, err := w.dir().Excerpt(w.epoch, at, at+1, func(*wal.Record) {})
		require.NoError(w.t, err)
		require.NoError(w.t, scanner.Feed(data[scanner.At()-at.PageStart():], func(record *wal.Record) {
			if record.End > from {
				visit(record)
			}
		}))
		at = end
	}
}

func TestOutcomesHaveTheirNamesWhateverElseTheyList(t *testing.T) {
	t.Parallel()
	w := newWriter(t, nil)
	const busy = "BEGIN; CREATE TABLE public.t%d (a text); SAVEPOINT s; INSERT INTO public.t%[1]d VALUES (''); TRUNCATE public.t%[1]d; DROP TABLE public.t%[1]d; PREPARE TRANSACTION 'g%[1]d'"
	var got []wal.Outcome
	began := time.Now().Truncate(time.Microsecond)
	w.records(func(record *wal.Record) {
		if outcome, ok := record.Outcome(); ok {
			require.WithinRange(t, outcome.Time, began, time.Now())
			got = append(got, wal.Outcome{Step: outcome.Step, GID: outcome.GID})
		}
	}, fmt.Sprintf(busy, 1), "SELECT pg_switch_wal()", fmt.Sprintf(busy, 2), "COMMIT PREPARED 'g1'", "ROLLBACK PREPARED 'g2'", "CREATE TABLE public.t ()")
	require.Equal(t, []wal.Outcome{
		{Step: wal.Prepare, GID: "g1"}, {Step: wal.Prepare, GID: "g2"}, {Step: wal.Commit, GID: "g1"}, {Step: wal.Rollback, GID: "g2"}, {Step: wal.Commit},
	}, got)
}

func TestRowsAreReadWithOrWithoutAnImageOfTheirPage(t *testing.T) {
	t.Parallel()
	for _, compression := range []string{"off", "pglz"} {
		w := newWriter(t, map[string]string{"wal_compression": compression})
		w.run("CREATE TABLE public.t (key bigint PRIMARY KEY, other text); CREATE SEQUENCE public.s")
		names := map[string]string{}
		for _, name := range []string{"t", "s"} {
			names[pgtest.Value(t, w.conn, "SELECT pg_relation_filenode('public."+name+"')")] = name
		}
		var got []string
		w.records(func(record *wal.Record) {
			if row, ok := record.Row(); ok {
				got = append(got, fmt.Sprintln(names[fmt.Sprint(row.File)], row.Sequence, binary.NativeEndian.Uint64(row.Columns)))
			}
		}, "INSERT INTO public.t VALUES (1, NULL)", "CHECKPOINT", "BEGIN; SAVEPOINT s; INSERT INTO public.t VALUES (2, 'x') ON CONFLICT DO NOTHING; COMMIT",
			"DELETE FROM public.t WHERE key = 1", "CHECKPOINT", "DELETE FROM public.t", "SELECT setval('public.s', 77)",
			// A page's first change after a vacuum names its visibility map too.
			"INSERT INTO public.t VALUES (3)", "VACUUM FREEZE public.t", "INSERT INTO public.t VALUES (4)", "VACUUM FREEZE public.t", "CHECKPOINT", "DELETE FROM public.t WHERE key = 3")
		require.Equal(t, []string{
			"t false 1\n", "t false 2\n", "t false 1\n", "t false 2\n", "s true 77\n", "t false 3\n", "t false 4\n", "t false 3\n",
		}, got)
	}
}
