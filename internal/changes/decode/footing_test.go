package decode_test

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/changes"
	"zoneproof/internal/changes/decode"
	"zoneproof/internal/postgres"
	"zoneproof/internal/postgres/datadir"
	"zoneproof/internal/postgres/pgtest"
)

func (s *shard) landmark() { pgtest.Query(s.t, s.node, "SELECT pg_log_standby_snapshot()") }

func (s *shard) advance() error {
	s.awaitIdleSlot()
	defer s.awaitIdleSlot()
	return decode.AdvanceSlot(s.t.Context(), s.Connect, s.tip.Through.Resume())
}

func TestASlotThatHasLostItsFileDecodesNothing(t *testing.T) {
	for name, c := range map[string]struct {
		spoil func(path string) error
		// laterFile gives the slot another, from the midst of the job.
		laterFile, staysOpen bool
	}{
		"it would skip the job":           {spoil: os.Remove},
		"it would send half of the job":   {spoil: os.Remove, laterFile: true},
		"it would first wait for the job": {spoil: os.Remove, staysOpen: true},
		"the file is empty":               {spoil: func(path string) error { return os.Truncate(path, 0) }},
	} {
		t.Run(name, func(t *testing.T) {
			s := startShard(t)
			s.commit(ddl("CREATE TABLE t (k int PRIMARY KEY)"))
			// The job's transaction is open at the landmark, and writes only after it.
			job := s.Conn(t, postgres.Superuser)
			pgtest.Query(t, job, "BEGIN; SELECT pg_current_xact_id()")
			marked := s.flushed()
			const ofSlot = " FROM pg_replication_slots WHERE plugin = 'pgoutput'"
			for s.lsn("SELECT restart_lsn"+ofSlot) < marked {
				s.landmark()
				s.read()
				s.awaitIdleSlot()
				pgtest.Query(t, s.node, fmt.Sprintf("SELECT pg_replication_slot_advance(slot_name, '%s')%s", s.tip.Through.Resume(), ofSlot))
			}
			pgtest.Query(t, job, "INSERT INTO public.t VALUES (1)")
			if c.laterFile {
				s.landmark()
			}
			s.read()
			restart := s.lsn("SELECT restart_lsn" + ofSlot)
			if !c.staysOpen {
				pgtest.Query(t, job, "INSERT INTO public.t VALUES (2); COMMIT")
				require.Len(t, parse(t, text(s.decode(s.tip, s.flushed()))), 2)
			}

			require.NoError(t, c.spoil(s.Data.Path(datadir.RestartFile(restart))))
			require.ErrorIs(t, s.decodeTo(s.tip, s.flushed(), func(block changes.Block) { t.Errorf("it went on to %s", block.Tip().Through) }), decode.ErrUnsound)
			pgtest.Query(t, s.node, "SELECT pg_terminate_backend(active_pid)"+ofSlot)
			pgtest.Query(t, job, "ROLLBACK")
			require.ErrorIs(t, s.advance(), decode.ErrUnsound)
		})
	}
}

func TestNoTableBecomesACatalog(t *testing.T) {
	s := startShard(t)
	s.commit(ddl("CREATE TABLE t (k int PRIMARY KEY) WITH (user_catalog_table = off, fillfactor = 50)"), ddl("CREATE TABLE p (k int) PARTITION BY LIST (k)"))
	for _, statement := range []ddl{
		"ALTER TABLE t SET (user_catalog_table)",
		"ALTER TABLE t SET (USER_CATALOG_TABLE = 'ON')",
		"CREATE TABLE u (k int) WITH (user_catalog_table = 1)",
		"CREATE TABLE leaf PARTITION OF p DEFAULT WITH (user_catalog_table = on)",
	} {
		require.ErrorContains(t, s.try(statement), "cannot have the option", statement)
	}
	pgtest.Query(t, s.node, "UPDATE pg_class SET reloptions = '{user_catalog_table=true}' WHERE relname = 't'")
	s.commit(ddl("COMMENT ON TABLE t IS 'an earlier release set it'"), ddl("ALTER TABLE t RESET (user_catalog_table)"))
}
