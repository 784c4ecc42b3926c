package scenario

import (
	"fmt"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/dev"
	"zoneproof/internal/lab/knownbug"
	"zoneproof/internal/stop"
)

// In each of these, a router could miss how far a shard has drawn, or keep what it was told for too long.
func TestSerialsWhoseLevelIsMissed(t *testing.T) {
	s := newStage(t, dev.Options{Shards: 2})
	writer, setter := s.near(s.a, "SET zoneproof.idle_lock_timeout = 0"), s.near(s.a, "SET zoneproof.idle_lock_timeout = 0")
	run := func(c *client, statements ...string) {
		for _, sql := range statements {
			c.must(sql)
		}
	}
	create := func(table string) {
		run(writer, "CREATE TABLE "+table+" (k bigint, id bigserial)", "SELECT zoneproof.shard_table('"+table+"', 'k')")
	}
	drawMany := func(table string) string {
		return fmt.Sprintf("INSERT INTO %s SELECT %d FROM unnest(array_fill(0, '{100}'))", table, s.keyOn(0))
	}
	number := func(text string) int {
		id, err := strconv.Atoi(text)
		require.NoError(t, err)
		return id
	}
	drawElsewhere := func(table string) int {
		return number(writer.must(fmt.Sprintf("INSERT INTO %s VALUES (%d) RETURNING id", table, s.keyOn(1))))
	}

	create("migrated")
	run(writer, "BEGIN", "CREATE TABLE first ()", drawMany("migrated"), "CREATE TABLE second ()", "COMMIT")
	assert.Greater(t, drawElsewhere("migrated"), 199, "between two statements of DDL")

	create("seeded")
	run(writer, "BEGIN", "SELECT setval('migrated_id_seq', 500)", drawMany("seeded"), "SELECT setval('migrated_id_seq', 600)", "COMMIT")
	assert.Greater(t, drawElsewhere("seeded"), 199, "between two calls of setval")

	// What a transaction has heard counts for no later setting, even one that is given the same pair.
	run(writer, "BEGIN", "SAVEPOINT a", "SELECT setval('seeded_id_seq', 1)", drawMany("seeded"), "ROLLBACK TO a", "SELECT setval('seeded_id_seq', 1)")
	assert.Equal(t, 2, drawElsewhere("seeded"), "after a setval in the place of another")
	create("twice")
	run(writer, drawMany("twice"), "DROP TABLE twice")
	create("twice")
	assert.Equal(t, 2, drawElsewhere("twice"), "in a table in the place of another")
	writer.must("COMMIT")

	// An INSERT into several shards asks where their parts stand before it draws. A reset may come in between.
	for i, c := range []struct {
		reset string
		// waits says that it commits only once the INSERT waits for its lock.
		waits bool
	}{{"SELECT setval('%s_id_seq', 1)", false}, {"TRUNCATE %s RESTART IDENTITY", false}, {"TRUNCATE %s RESTART IDENTITY", true}} {
		table := fmt.Sprintf("raced%d", i)
		create(table)
		writer.must(drawMany(table))
		reached := s.StopAt(stop.AfterSurvey)
		inserting := writer.send(fmt.Sprintf("INSERT INTO %s VALUES (%d), (%d) RETURNING id", table, s.keyOn(0), s.keyOn(1)))
		release := reached()
		run(setter, "BEGIN", fmt.Sprintf(c.reset, table))
		if c.waits {
			release()
			s.awaitBeneath(s.Primary(0), "SELECT count(*) > 0 FROM pg_locks WHERE NOT granted AND waitstart < now() - interval '100 ms'", "t") // the spread of levels gives up sooner
		}
		setter.must("COMMIT")
		release()
		got := <-inserting
		require.NoError(t, got.err)
		assert.Less(t, number(got.value), 10, "the INSERT that met %+v", c)
		assert.Less(t, drawElsewhere(table), 10, "the row after %+v", c)
	}

	// The first setval only keeps the router from spreading the level, after which it would forget it.
	create("reset")
	const setval = "SELECT setval('reset_id_seq', 1)"
	run(setter, "BEGIN", setval)
	writer.must(drawMany("reset"))
	run(setter, setval, "ROLLBACK")
	assert.Less(t, drawElsewhere("reset"), 10, "after a setval that is rolled back")

	// A setval holds at once, so others' values rise from it while its transaction is open.
	create("open")
	run(setter, "BEGIN", "SELECT setval('open_id_seq', 1000)")
	writer.must(drawMany("open"))
	assert.Greater(t, drawElsewhere("open"), 1199, "beside an uncommitted setval")
	setter.must("ROLLBACK")

	create("lost")
	reached, old := s.StopAt(stop.BeforeReply), s.Primary(0)
	inserting := writer.send(drawMany("lost"))
	reached()
	s.Kill(old.Name)
	require.NoError(t, (<-inserting).err)
	assert.Greater(t, drawElsewhere("lost"), 199, "after a lost answer")
}

// Nobody who is left has heard of the draw, and nobody draws again.
func TestALevelOutlivesItsRouterAndItsPrimary(t *testing.T) {
	s := newStage(t, dev.Options{Shards: 2})
	s.must(`CREATE TABLE "Odd""name" (k bigint, id bigserial)`)
	s.must(`SELECT zoneproof.shard_table('"Odd""name"', 'k')`)
	draw := fmt.Sprintf(`INSERT INTO "Odd""name" SELECT %d FROM unnest(array_fill(0, '{100}'))`, s.keyOn(0))
	old := s.Primary(0)
	writer := s.near(old)
	reached := s.StopAt(stop.BeforeReply)
	inserting := writer.send(draw)
	reached()
	s.Kill(routerName(old.Zone))
	s.Kill(old.Name)
	require.Error(t, (<-inserting).err)
	s.await("the other shard's part has caught up", func() bool {
		return s.peek(s.Primary(1), `SELECT last_value >= 198 FROM public."Odd""name_id_seq"`).value == "t"
	})
}

// The COPY has drawn its key, and has yet to reach that key's shard.
func TestAPlannedFailoverFailsNoCopyThatHasDrawn(t *testing.T) {
	s := newStage(t, dev.Options{Shards: 2})
	writer, operator, sequences := s.near(s.a), s.near(s.b), s.beneath(s.p)
	writer.must("CREATE TABLE parcels (k bigserial, n int); SELECT zoneproof.shard_table('parcels', 'k')")
	writer.must(fmt.Sprintf("SELECT setval('parcels_k_seq', %d, false)", s.keyOn(1)))
	next, lift := s.StopAllAt(stop.BeforeRequest)
	copied := make(chan error, 1)
	go func() {
		_, err := writer.conn.CopyFrom(t.Context(), strings.NewReader("1\n"), "COPY parcels (n) FROM STDIN")
		copied <- err
	}()
	release := next()
	for ; sequences.must("SELECT is_called FROM public.parcels_k_seq") == "f"; release = next() {
		release()
	}
	s.Unsteady()
	operator.must("SELECT zoneproof.switchover(1)")
	lift()
	s.Steady()
	// The new primary dates a draw by the quickest of this router's writes, so one slow request must not be the only one.
	for other, i := s.near(s.a), 0; i < 20; i++ {
		other.must(addSQL(s.keyOn(1)))
	}
	release()
	knownbug.Expect(t, "key-drawn-before-the-tables-lock", <-copied, "failed over or restarted after its serials were drawn")
}
