package follow

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/dev"
	"zoneproof/internal/lab/dev/devtest"
	"zoneproof/internal/lab/knownbug"
	"zoneproof/internal/move"
	"zoneproof/internal/postgres/pgtest"
	"zoneproof/internal/terse"
)

// bothSides starts an empty cluster, and a source that has run a script.
func bothSides(t *testing.T, script string) (source, url string) {
	t.Parallel()
	url = devtest.Start(t, dev.Options{Shards: 2, Routers: 1}).Steady().URL(0)
	source = startStock(t).URL
	psql(t, source, script)
	return source, url
}

// cutOverAloud adds to an error all that the command has printed.
func (f Follow) cutOverAloud(t *testing.T) error {
	log, err := os.Create(filepath.Join(t.TempDir(), "log"))
	require.NoError(t, err)
	f.Progress = log
	if err := errors.Join(f.CutOver(t.Context()), log.Close()); err != nil {
		return fmt.Errorf("%s%w", file(t, log.Name()), err)
	}
	return nil
}

func TestBothSidesAnswerAlikeAfterACutOver(t *testing.T) {
	source, url := bothSides(t, `CREATE EXTENSION citext; ALTER DATABASE postgres SET TimeZone = 'Pacific/Auckland';
		CREATE FUNCTION fee() RETURNS int IMMUTABLE RETURN 1;
		CREATE TABLE bills (k int PRIMARY KEY, fee int GENERATED ALWAYS AS (fee()) STORED, form xml, payer citext);
		CREATE TABLE payers (payer citext PRIMARY KEY); CREATE VIEW paid AS SELECT k FROM bills JOIN payers USING (payer);
		INSERT INTO bills VALUES (1, DEFAULT, '<?xml version="1.0"?><bill/>', 'ADA'); INSERT INTO payers VALUES ('Ada');
		CREATE OR REPLACE FUNCTION fee() RETURNS int IMMUTABLE RETURN 2`)
	require.NoError(t, newFollow(t, source, url, "bills=k", "payers").CutOver(t.Context()))
	for _, c := range []struct{ bug, sql, wrong string }{
		{"follow-computes-stored-columns-anew", "SELECT fee FROM bills", "2"},
		{"follow-drops-xml-declarations", "SELECT form::text FROM bills", "<bill/>"},
		{"loaded-citext-view-heeds-case", "SELECT count(*) FROM paid", "0"},
		{"load-drops-the-databases-settings", "SHOW TimeZone", "UTC"},
	} {
		t.Run(c.bug, func(t *testing.T) {
			got := psql(t, url, c.sql)
			knownbug.Expect(t, c.bug, terse.Choose(got == psql(t, source, c.sql), nil, errors.New("it gives "+got)), "gives "+c.wrong)
		})
	}
	t.Run("import-passes-the-shutters", func(t *testing.T) {
		state := refusal(t, source, "ALTER TABLE bills DISABLE TRIGGER USER; INSERT INTO bills VALUES (2)")
		knownbug.Expect(t, "import-passes-the-shutters", terse.Choose(state == readOnly, nil, fmt.Errorf("the source says %q", state)), `says ""`)
	})
}

func TestAPolicysRoleMayComeAfterTheCopy(t *testing.T) {
	source, url := bothSides(t, "CREATE ROLE usher; CREATE TABLE doors (k int PRIMARY KEY); CREATE POLICY own ON doors TO usher USING (true)")
	f := newFollow(t, source, url, "doors=k").at(tableRead, func() { assert.NoError(t, execute(t.Context(), url, "CREATE ROLE usher")) })
	knownbug.Expect(t, "follow-needs-a-policys-role", f.cutOverAloud(t), `role "usher" does not exist`)
}

func TestForcedRowSecurityMovesBesideAForeignKey(t *testing.T) {
	source, url := bothSides(t, `CREATE TABLE shows (k int PRIMARY KEY); CREATE TABLE notes (k int PRIMARY KEY REFERENCES shows);
		ALTER TABLE notes ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY; INSERT INTO shows VALUES (1); INSERT INTO notes VALUES (1)`)
	knownbug.Expect(t, "follow-stops-at-forced-row-security", newFollow(t, source, url, "shows=k", "notes=k").cutOverAloud(t), "42501")
}

func TestAnUpdateBesideALargeValueIsFollowed(t *testing.T) {
	source, url := bothSides(t, "CREATE TABLE scans (k int PRIMARY KEY, seen bool, image bytea); INSERT INTO scans VALUES (1, false, repeat('a', 34000000)::bytea)")
	f := newFollow(t, source, url, "scans=k").at(compared, func() { psql(t, source, "UPDATE scans SET seen = true") })
	knownbug.Expect(t, "follow-stops-beside-a-large-value", f.CutOver(t.Context()), "54000")
}

func TestWhatPassesItsCheckCutsOver(t *testing.T) {
	source, url := bothSides(t, `CREATE TABLE shows (k int PRIMARY KEY); CREATE TABLE reviews (id int PRIMARY KEY, show int REFERENCES shows);
		INSERT INTO shows SELECT generate_series(1, 20); INSERT INTO reviews SELECT k, k FROM shows`)
	f := newFollow(t, source, url, "shows=k")
	require.NoError(t, f.Check(t.Context()))
	knownbug.Expect(t, "check-passes-what-cannot-cut-over", f.CutOver(t.Context()), "0A000")
}

func TestASourceThatWouldTakeTheFollowerForAStandbyIsRefused(t *testing.T) {
	source, url := bothSides(t, "CREATE TABLE shows (k int PRIMARY KEY); ALTER SYSTEM SET synchronous_standby_names = '*'; SELECT pg_reload_conf()")
	err := newFollow(t, source, url, "shows=k").Check(t.Context())
	if err == nil {
		err = errors.New("the check has passed")
	} else if strings.Contains(err.Error(), "synchronous_standby_names") {
		err = nil
	}
	knownbug.Expect(t, "follower-becomes-a-standby", err, "has passed")
}

func TestARefusedInsertStopsNoLoad(t *testing.T) {
	var script, keys []string
	for i := range 12 {
		script, keys = append(script, fmt.Sprintf("CREATE TABLE t%d (k int, id serial, PRIMARY KEY (k, id))", i)), append(keys, fmt.Sprintf("t%d=k", i))
	}
	source, url := bothSides(t, strings.Join(script, ";"))
	key := psql(t, url, "SELECT min(k) FROM generate_series(1, 50) k WHERE zoneproof.shard_of(k) = 0")
	var inserting sync.WaitGroup
	defer inserting.Wait()
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	for i := range keys {
		conn, err := pgconn.Connect(ctx, url)
		require.NoError(t, err)
		inserting.Go(func() {
			defer func() { _ = conn.Conn().Close() }()
			for ctx.Err() == nil && !conn.IsClosed() {
				_ = conn.Exec(ctx, fmt.Sprintf("INSERT INTO t%d VALUES (%s)", i, key)).Close() // each is refused
			}
		})
	}
	knownbug.Expect(t, "refused-insert-stops-follow", newFollow(t, source, url, keys...).stopAt(t, tableRead, Follow.Run), "0A000")
}

func TestTheCheckOfALoadDrawsNothing(t *testing.T) {
	_, url := bothSides(t, "")
	psql(t, url, "CREATE SEQUENCE numbers; CREATE TABLE bills (k int); INSERT INTO bills SELECT generate_series(1, 9)")
	script := move.Whole([]string{"ALTER TABLE public.bills ADD number int DEFAULT nextval('public.numbers');"})
	require.NoError(t, move.Load{URL: url, Dump: script, AcceptCollation: true, Progress: io.Discard}.Check(t.Context()))
	next := psql(t, url, "SELECT nextval('numbers')")
	knownbug.Expect(t, "check-of-a-load-commits", terse.Choose(next == "1\n", nil, errors.New("the next is "+next)), "is 10")
}

func TestADumpThatNamesOurDomainLoadsIntoPostgreSQL(t *testing.T) {
	target, url := bothSides(t, "")
	psql(t, url, "CREATE FUNCTION day(written text) RETURNS date STABLE RETURN written::zoneproof.timeless::date")
	var dump strings.Builder
	require.NoError(t, move.Dump{URL: url, NoRoles: true, Progress: io.Discard}.Run(t.Context(), &dump))
	load := exec.CommandContext(t.Context(), filepath.Join(pgtest.Bin(t), "psql"), "--no-psqlrc", "--set", "ON_ERROR_STOP=on", target)
	load.Stdin = strings.NewReader(dump.String())
	said, err := load.CombinedOutput()
	knownbug.Expect(t, "dump-names-our-schema", terse.Choose(err == nil, nil, errors.New(string(said))), `schema "zoneproof" does not exist`)
}
