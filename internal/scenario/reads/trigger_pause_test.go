package reads

import (
	"bytes"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/dev/devtest"
)

// pausedBeforeTriggers plays what a client may notice of that pause.
func pausedBeforeTriggers(s *stage) {
	const (
		all     = "UPDATE stock SET v = v + 1"
		paused  = "SELECT count(*) FROM pg_locks WHERE NOT granted AND locktype = 'advisory' AND objid::bigint > 0x40000000"
		changes = "SELECT (SELECT sum(v) FROM stock), (SELECT sum(v) FROM counts)"
	)
	s.table("stock", "counts")
	s.must(`CREATE FUNCTION count_change() RETURNS trigger LANGUAGE plpgsql AS $$
			BEGIN UPDATE counts SET v = v + 1 WHERE k = NEW.k; IF NEW.v < 0 THEN RAISE 'negative'; END IF; RETURN NULL; END $$`,
		"CREATE TRIGGER counted AFTER INSERT OR UPDATE ON stock FOR EACH ROW EXECUTE FUNCTION count_change()")
	scene := func(name string, play func(s *stage, c *client)) {
		s.scene(name, func(s *stage) {
			s.must("UPDATE stock SET v = 0", "UPDATE counts SET v = 0")
			play(s, s.connect(0, patient))
		})
	}
	// block has shard 0 pause, while shard 1 waits for a holder.
	block := func(s *stage, c *client) (holder *client, answer <-chan string) {
		holder = s.connect(1, patient, "BEGIN", "SELECT FROM stock WHERE k = K1 FOR UPDATE")
		answer = c.send(all)
		s.beneath(s.Primary(1)).awaitAnswer(waitsForRow, "1")
		s.beneath(s.Primary(0)).awaitAnswer(paused, "1") // it says so just before it waits
		return holder, answer
	}

	scene("its output is whole", func(s *stage, c *client) {
		const upsert = "INSERT INTO stock VALUES (K2), (K0), (K1) ON CONFLICT (k) DO UPDATE SET v = stock.v + 1"
		assert.Equal(s.t, "UPDATE 3", c.do(all))
		assert.Equal(s.t, "UPDATE 0", c.do(all+" WHERE false"))
		assert.Equal(s.t, "INSERT 0 3", c.do(upsert))
		assert.Equal(s.t, s.keys.Replace("K0 K1 K2"), c.do(all+" RETURNING k"))
		assert.Equal(s.t, s.keys.Replace("K2 K0 K1"), c.do(upsert+" RETURNING k"))
		assert.Equal(s.t, "3", c.rows(s.bind("", all+" RETURNING k"), execute("", 0)))
		assert.Equal(s.t, "3", c.rows(s.bind("", upsert+" RETURNING k"), execute("", 0)))
		assert.Equal(s.t, "18 18", c.do(changes))

		for _, options := range []string{"(HEADER)", "(FORMAT binary)"} {
			for _, where := range []string{" WHERE true", " WHERE k <> K0", " WHERE k <> K1", " WHERE v < 0"} {
				copied := func(query string) []byte {
					var data bytes.Buffer
					_, err := c.conn.CopyTo(s.t.Context(), &data, s.keys.Replace("COPY ("+query+") TO STDOUT "+options))
					require.NoError(s.t, err)
					return data.Bytes()
				}
				assert.Equal(s.t, copied("SELECT k FROM stock"+where), copied(all+where+" RETURNING k"), options+where)
			}
		}

		for _, sql := range []string{all + " WHERE v > 0 RETURNING missing", s.keys.Replace(upsert) + " RETURNING missing"} {
			var e *pgconn.PgError
			c.ask(sql)
			require.ErrorAs(s.t, c.err, &e)
			assert.EqualValues(s.t, strings.Index(sql, "missing")+1, e.Position, sql)
		}
	})

	scene("a savepoint undoes an error in either round", func(s *stage, c *client) {
		c.do("BEGIN", all, "SAVEPOINT s")
		for sql, code := range devtest.InOrder(map[string]string{"UPDATE stock SET v = 1 / (k - K2)::int + 1": "22012", "UPDATE stock SET v = -(k = K1)::int": over}) {
			assert.Equal(s.t, code, c.ask(sql))
			c.do("ROLLBACK TO s")
		}
		c.do(all, "COMMIT")
		assert.Equal(s.t, "6 6", c.do(changes))
	})

	scene("a cancel ends it", func(s *stage, c *client) {
		c.do("BEGIN", "SAVEPOINT s")
		holder, answer := block(s, c)
		require.NoError(s.t, c.conn.CancelRequest(s.t.Context()))
		assert.Equal(s.t, "57014", <-answer)
		holder.do("ROLLBACK")
		c.do("ROLLBACK TO s", all, "COMMIT")
		assert.Equal(s.t, "3 3", c.do(changes))
	})

	scene("a deadlock through it is found", func(s *stage, c *client) {
		holder, answer := block(s, c)
		locked := holder.ask("SELECT FROM stock WHERE k = K0 FOR UPDATE")
		holder.do("ROLLBACK")
		assert.Contains(s.t, []string{"40P01, UPDATE 3", "SELECT 1, 40P01"}, locked+", "+<-answer)
	})

	scene("nothing is applied if its latch is lost", func(s *stage, c *client) {
		c.do("BEGIN", "UPDATE counts SET v = 0") // or the statement would start over
		holder, answer := block(s, c)
		s.beneath(s.Primary(0)).do("SELECT pg_terminate_backend(pid, 60000) FROM pg_locks WHERE granted AND locktype = 'advisory' AND objid::bigint > 0x40000000 AND mode = 'ExclusiveLock'")
		holder.do("ROLLBACK")
		assert.Equal(s.t, notApplied, <-answer)
		assert.Equal(s.t, "0 0", c.do("COMMIT", changes))
	})
}
