package moves

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/dev"
	"zoneproof/internal/lab/dev/devtest"
	"zoneproof/internal/lab/knownbug"
	"zoneproof/internal/terse"
)

// oddities are what the text of a row or a definition doesn't carry. A key stands for one of shard 1's.
const oddities = `CREATE EXTENSION seg;
	CREATE DOMAIN week AS int DEFAULT 7;
	CREATE DOMAIN span AS week;
	ALTER DOMAIN span DROP DEFAULT;
	CREATE TABLE odd (k int, id int, band seg, about oid, lasts span, PRIMARY KEY (k, id));
	SELECT zoneproof.shard_table('odd', 'k');
	CREATE FUNCTION sign() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN new.about := tg_relid; RETURN new; END';
	CREATE TRIGGER sign BEFORE INSERT ON odd FOR EACH ROW EXECUTE FUNCTION sign();
	CREATE TABLE chores (k int, z int, a int, FOREIGN KEY (k, z) REFERENCES odd ON DELETE CASCADE, FOREIGN KEY (k, a) REFERENCES odd);
	SELECT zoneproof.shard_table('chores', 'k');
	INSERT INTO odd VALUES (%[1]s, 1, '1234567 .. 7654321');
	INSERT INTO chores VALUES (%[1]s, 1, 1);
	CREATE TABLE fare (zone int PRIMARY KEY, cents int);
	SELECT zoneproof.reference_table('fare');
	INSERT INTO fare VALUES (1, 10), (2, 20);
	CREATE FUNCTION fare(zone int) RETURNS int STABLE RETURN (SELECT max(cents) FROM fare WHERE zone = $1);
	CREATE TABLE months (k int, old int, UNIQUE (k, old)) PARTITION BY LIST (old);
	SELECT zoneproof.shard_table('months', 'k');
	ALTER TABLE months RENAME old TO month;
	CREATE TYPE letter AS ENUM (%[3]s);
	CREATE TABLE hashed (k int, letter letter) PARTITION BY HASH (letter);
	SELECT zoneproof.shard_table('hashed', 'k');
	CREATE TABLE hashed_0 PARTITION OF hashed FOR VALUES WITH (MODULUS 2, REMAINDER 0);
	CREATE TABLE hashed_1 PARTITION OF hashed FOR VALUES WITH (MODULUS 2, REMAINDER 1);
	INSERT INTO hashed SELECT %[2]s, unnest(ARRAY[%[3]s]::letter[]);
	CREATE FUNCTION rate() RETURNS int IMMUTABLE RETURN 1;
	CREATE TABLE filled (k int, form xml, rate int GENERATED ALWAYS AS (rate()) STORED);
	INSERT INTO filled VALUES (%[4]s, '<?xml version="1.0"?><a/>');
	CREATE OR REPLACE FUNCTION rate() RETURNS int IMMUTABLE RETURN 2`

func TestRowsAndDefinitionsMeanTheSameOnAnotherShard(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, dev.Options{Shards: 2, Routers: 2}).Steady()
	s := stageOn(t, c.Shared, 0)
	keys := s.keysOn(1)
	s.exec(oddities, keys[0], keys[1], "'"+strings.Join(strings.Split("abcdefghijklmnopqrstuvwxyz0123456789", ""), "','")+"'", keys[2])
	c.StartShard()
	require.NoError(t, s.join(2))
	s.finish(s.start("isolate('odd', %s, 2, %s)", keys[0], patient))
	t.Run("move-stops-at-an-enums-hash", func(t *testing.T) {
		s := stageOn(t, c.Shared, 0)
		move := s.await(s.start("isolate('hashed', %s, 2, %s)", keys[1], patient))
		knownbug.Expect(t, "move-stops-at-an-enums-hash", terse.Choose(move.Complete(), nil, errors.New(move.String())), "violates partition constraint")
	})
	s.exec("SELECT zoneproof.shard_table('filled', 'k')")
	for _, bug := range []struct{ entry, sql, symptom string }{
		{"shard-table-changes-stored-values", "SELECT rate = 1 OR form::text LIKE '<?xml%' FROM filled", "false"},
		{"move-rounds-seg-values", "SELECT seg_lower(band) = 1234567 FROM odd WHERE k = KEY", "false"},
		{"move-keeps-a-shards-oids", "SELECT about::regclass::text = 'odd' FROM odd WHERE k = KEY", "false"},
		{"added-shard-has-another-default", "INSERT INTO odd VALUES (KEY, 2) RETURNING lasts IS NULL", "false"},
		{"added-shard-has-another-function-body", "SELECT fare(id) = 10 FROM odd WHERE k = KEY AND id = 1", "false"},
		{"added-shard-orders-foreign-keys-by-name", "DELETE FROM odd WHERE k = KEY AND id = 1", "23503"},
		{"added-shard-refuses-partitions", "CREATE TABLE may PARTITION OF months FOR VALUES IN (5)", "55000"},
	} {
		t.Run(bug.entry, func(t *testing.T) {
			result := s.conn.PgConn().ExecParams(t.Context(), strings.ReplaceAll(bug.sql, "KEY", keys[0]), nil, nil, nil, nil).Read()
			if result.Err == nil && len(result.Rows) > 0 && string(result.Rows[0][0]) != "t" {
				result.Err = fmt.Errorf("this is false: %s", bug.sql)
			}
			knownbug.Expect(t, bug.entry, result.Err, bug.symptom)
		})
	}
}
