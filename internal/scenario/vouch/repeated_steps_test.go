package vouch

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/changes"
)

// loseSteps is vouchPast for moves, which need all three seats.
func (c *cluster) loseSteps(rows string, lose func()) {
	saved := c.Replicas(0)[0].Name
	c.vouchPast(rows, func(c *cluster) {
		c.Start(saved)
		c.WaitWhole()
		lose()
		c.Kill(saved)
	})
}

func TestARepeatedStepSetsAsideARowWhoseUniqueValueIsTaken(t *testing.T) {
	t.Parallel()
	c, keys := fillTwoShards(t)
	c.await("CREATE TABLE IF NOT EXISTS passes (k bigint, seat int UNIQUE, PRIMARY KEY (k, seat))")
	c.await("SELECT zoneproof.shard_table('passes', 'k')")
	c.await("CREATE POLICY not_moves ON t USING (current_setting('application_name') <> 'zoneproof move')")
	c.await("ALTER TABLE t ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY")
	c.await(fmt.Sprintf("INSERT INTO passes VALUES (%d, 7)", keys[0]))
	c.loseSteps("public.passes", func() {
		c.await("DELETE FROM passes")
		c.await(fmt.Sprintf("INSERT INTO passes VALUES (%d, 6), (%[1]d, 7), (%[1]d, 8)", keys[1]))
		c.isolate(keys[1], 0)
	})
	hasSeats := fmt.Sprintf("SELECT 1 / (count(*) = %%d)::int FROM passes WHERE k = %d", keys[1])
	c.await(mending + fmt.Sprintf(hasSeats, 2))
	c.awaitAdvice(`displaced_rows.*: public\.passes`)
	require.NoError(t, c.beneath(c.Primary(0), fmt.Sprintf("SELECT 1 / (ARRAY(SELECT line FROM zoneproof.displaced_rows) = ARRAY['(%d,7)'])::int", keys[1])))

	c.await(mending + fmt.Sprintf("DELETE FROM passes WHERE k = %d", keys[0]))
	c.await(mending + fmt.Sprintf("INSERT INTO passes VALUES (%d, 7)", keys[1]))
	c.await("SELECT zoneproof.check_constraints('passes')")
	c.eventually(func() error { return c.beneath(c.Primary(0), "DELETE FROM zoneproof.displaced_rows") })
	c.awaitAdvice("^$")
	c.await(fmt.Sprintf(hasSeats, 3))
}

// firstDelete is that of a table in shard 0's stream.
func (c *cluster) firstDelete(table string) (change changes.Change) {
	conn, after := c.Connect(0), ""
	c.eventually(func() (err error) {
		for lines := "none yet"; lines != ""; {
			if err := conn.QueryRow(c.t.Context(), "SELECT * FROM zoneproof.changes(0, $1, 'moves')", after).Scan(&after, &lines, nil); err != nil {
				return err
			}
			for line := range strings.Lines(lines) {
				if strings.Contains(line, `"table":"`+table+`","op":"delete"`) {
					change, err = changes.Line(line).Decode()
					return err
				}
			}
		}
		return errors.New("the stream has no delete")
	})
	return change
}

// Seat 7 leaves shard 0 with one key, which gives it up, and comes back with another.
func TestARowThatWasGivenAwayDisplacesNoMovedRow(t *testing.T) {
	t.Parallel()
	for name, returns := range map[string]bool{"for good": false, "until a later step": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, keys := fillTwoShards(t)
			seller, buyer := keys[0], keys[1]
			c.await("CREATE TABLE IF NOT EXISTS passes (k bigint PRIMARY KEY, seat int UNIQUE)")
			c.await("SELECT zoneproof.shard_table('passes', 'k')")
			const buy = "INSERT INTO passes VALUES (%d, 7)"
			c.await(fmt.Sprintf(buy, seller))
			c.loseSteps("public.passes", func() {
				c.isolate(seller, 1)
				c.await(fmt.Sprintf("UPDATE passes SET seat = 1 WHERE k = %d", seller))
				c.await(fmt.Sprintf(buy, buyer))
				c.isolate(buyer, 0)
				if returns {
					c.isolate(seller, 0)
				}
			})
			c.await("SELECT zoneproof.check_constraints('passes')")
			require.NoError(t, c.verdict("SELECT 1 / (count(*) = 2 AND sum(seat) = 8)::int FROM passes"))
			require.NoError(t, c.beneath(c.Primary(0), "SELECT 1 / (count(*) = 0)::int FROM zoneproof.displaced_rows"))
			stale := c.firstDelete("public.passes")
			require.Zero(t, stale.Tenure, "a consumer must get it before the row's insert on shard 1")
			require.Equal(t, -1, stale.Moved.To)
		})
	}
}

// One key moves before prices become cents, or none does, and one afterwards.
func TestRepeatedDDLChangesNoMovedRowWrongly(t *testing.T) {
	t.Parallel()
	const toCents = "ALTER TABLE public.t ALTER price TYPE int USING price * 100"
	for name, straddles := range map[string]bool{"before the step": false, "between two steps": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, keys := fillTwoShards(t)
			c.await("ALTER TABLE t ADD IF NOT EXISTS price int DEFAULT 5")
			var other int64
			require.NoError(t, c.Connect(0).QueryRow(t.Context(), "SELECT max(k) FROM generate_series(1, 20) AS k WHERE zoneproof.shard_of(k) = 1").Scan(&other))
			c.loseSteps("public.t WHERE price = 5", func() {
				if straddles {
					c.isolate(other, 0)
				}
				c.await(toCents)
				c.isolate(keys[1], 0)
			})
			c.awaitWhy("so repeat the DDL that it has lost")
			c.repeatDDL(toCents)
			if straddles {
				c.awaitWhy("DDL may have changed public.t since")
				require.NoError(t, c.beneath(c.Primary(1), "UPDATE zoneproof.consignments SET version = (SELECT version FROM zoneproof.ddl)"))
				c.await(fmt.Sprintf("UPDATE t SET price = 500 WHERE k = %d AND price = 5", other))
			}
			require.NoError(t, c.verdict("SELECT 1 / (count(*) = 20)::int FROM t WHERE price = 500"))
		})
	}
}

// The source is away while the DDL is repeated, so that the step can't be repeated in its turn.
func TestARepeatedStepNoticesRenamedLabels(t *testing.T) {
	t.Parallel()
	const swap = `ALTER TYPE public.state RENAME VALUE 'held' TO 'lapsed'; ALTER TYPE public.state RENAME VALUE 'sold' TO 'held'`
	c, keys := fillTwoShards(t)
	c.await("DROP TYPE IF EXISTS state; CREATE TYPE state AS ENUM ('held', 'sold')")
	c.await("ALTER TABLE t ADD IF NOT EXISTS states state[] DEFAULT '{held}'")
	c.loseSteps("public.t WHERE states IS NOT NULL", func() {
		c.isolate(keys[1], 0)
		c.await(swap)
		c.Kill(nodesOf(1)...)
	})
	c.eventually(func() error { return c.beneath(c.Primary(0), "SELECT 1 / count(*) FROM zoneproof.map_doubts") })
	c.repeatDDL(swap)
	c.Start(nodesOf(1)...)
	c.awaitWhy("DDL may have changed public.t since")
}
