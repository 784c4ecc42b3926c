package scenario

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/dev"
)

// Nobody can settle a commit of many keys, since its decision waits for a lock.
func TestAnUnsettledImportHoldsUpOnlyItsTables(t *testing.T) {
	s := newStage(t, dev.Options{Shards: 2})
	key := s.keyOn(1)
	for table, definition := range map[string]string{"imported": "(k bigint PRIMARY KEY) PARTITION BY RANGE (k)", "audited": "(k bigint)", "child": "(k bigint)"} {
		s.must("CREATE TABLE " + table + definition)
		s.must("SELECT zoneproof.shard_table('" + table + "', 'k')")
	}
	s.must(`CREATE TABLE slice PARTITION OF imported DEFAULT; ALTER TABLE child ADD FOREIGN KEY (k) REFERENCES imported;
		CREATE VIEW seen AS TABLE audited;
		CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO audited VALUES (NEW.k); RETURN NULL; END $$;
		CREATE TRIGGER audit AFTER INSERT ON slice FOR EACH ROW EXECUTE FUNCTION audit();
		CREATE FUNCTION audits(key bigint) RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN RETURN (SELECT count(*) FROM audited WHERE k = key); END $$`)
	writer, lock := s.near(s.a, "BEGIN", "INSERT INTO slice SELECT generate_series(1, 100)"), s.beneath(s.p)
	lock.must("BEGIN; LOCK zoneproof.decisions IN SHARE MODE")
	committed := writer.send("COMMIT")
	s.awaitBeneath(s.p, "SELECT count(*) > 0"+deciders, "t")

	check := func(when string) {
		answers := map[string]<-chan answer{}
		for _, sql := range []string{
			"SELECT FROM slice WHERE k = %d", "SELECT FROM imported WHERE k = %d", "SELECT FROM audited WHERE k = %d",
			"SELECT FROM seen WHERE k = %d", "SELECT audits(%d)", "INSERT INTO child VALUES (%d)",
		} {
			answers[sql] = s.near(s.b).send(fmt.Sprintf(sql, key))
		}
		for sql, got := range answers {
			assert.Equal(t, notApplied, (<-got).code(), "%s: %s", when, sql)
		}
		bystander := s.near(s.b)
		for _, sql := range []string{addSQL(key), readSQL(key), "SELECT sum(n) FROM t", "UPDATE t SET n = 0 WHERE k IN (" + fmt.Sprint(key) + ")"} {
			require.NoError(t, bystander.do(sql).err, "%s: %s", when, sql)
		}
	}
	check("on the primary that prepared it")
	participant := s.Primary(1)
	s.Kill(participant.Name)
	s.awaitSuccessor(1, participant.Epoch, s.b)
	check("after a failover")
	lock.must("ROLLBACK")
	<-committed
}

func TestAnUnsettledImportHoldsUpOnlyItsKeys(t *testing.T) {
	const perWay = 40
	s := newStage(t, dev.Options{Shards: 2})
	// The keys are on shard 1. Three ways of writing them get a run each, and the last run is left alone.
	keys := strings.Fields(s.must(fmt.Sprintf(`SELECT string_agg(k::text, ' ') FROM (SELECT k FROM generate_series(1000, 2000) k
		WHERE zoneproof.shard_of(k::bigint) = 1 LIMIT %d) AS found`, 4*perWay)))
	writer, lock := s.near(s.a, "BEGIN", addSQL(s.keyOn(0))), s.beneath(s.p)
	for _, key := range keys[:perWay] {
		writer.must("INSERT INTO t VALUES (" + key + ")")
	}
	writer.must("INSERT INTO t VALUES (" + strings.Join(keys[perWay:2*perWay], "), (") + ")")
	_, err := writer.conn.CopyFrom(t.Context(), strings.NewReader(strings.Join(keys[2*perWay:3*perWay], "\n")), "COPY t (k) FROM STDIN")
	require.NoError(t, err)
	lock.must("BEGIN; LOCK zoneproof.decisions IN SHARE MODE")
	committed := writer.send("COMMIT")
	s.awaitBeneath(s.p, "SELECT count(*) > 0"+deciders, "t")

	require.Equal(t, notApplied, s.near(s.b).do("SELECT count(*) FROM t").code())
	reader := s.near(s.b)
	for i, key := range keys {
		if i%(perWay/2) != 0 {
			continue
		}
		got := reader.do("SELECT count(*) FROM t WHERE k = " + key)
		if i >= 3*perWay {
			require.NoError(t, got.err)
		} else {
			require.Equal(t, notApplied, got.code())
		}
	}
	lock.must("ROLLBACK")
	<-committed
}
