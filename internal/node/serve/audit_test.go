package serve_test

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/wire"
)

func TestACheckoutPaysNothingForTheAuditOfScans(t *testing.T) {
	n := startShop(t, 1)
	n.ddl("CREATE TABLE seats (k int PRIMARY KEY)", "SELECT zoneproof.shard_table('seats', 'k')",
		"CREATE FUNCTION buy(key int) RETURNS void LANGUAGE plpgsql AS 'BEGIN DELETE FROM seats WHERE k = key; END'",
		"CREATE FUNCTION enqueue() RETURNS void LANGUAGE plpgsql AS 'BEGIN UPDATE t SET n = n + 1; END'")
	n.awaitJudge()
	// It counts the statements that a transaction sends to its backend, and those of them that are the audit's.
	count := func(steps ...[]wire.Step) (all, audits int) {
		n.must(steps...) // which leaves the backend with this client's settings and plans
		n.value("SELECT zoneproof.pg_stat_statements_reset(0::oid)")
		n.must(steps...)
		ran := func(pattern string) int {
			calls, err := strconv.Atoi(n.value("SELECT coalesce(sum(calls), 0) FROM zoneproof.pg_stat_statements WHERE userid = 'app'::regrole AND query ~ '" + pattern + "'"))
			require.NoError(t, err)
			return calls
		}
		return ran(""), ran("audit|traced")
	}
	unkeyed := func(steps []wire.Step) []wire.Step { return flagged(wire.NoShardedRows, steps) }

	all, _ := count(order(), sell())
	assert.Equal(t, 3, all, "a tame checkout has its two statements and the seal")
	all, _ = count(unkeyed(order()), unkeyed(sell()))
	assert.Equal(t, 3, all, "and so has a tame transaction with no key")
	_, audits := count(write("SELECT buy(1)"), unkeyed(query("SELECT n FROM t")))
	assert.Zero(t, audits, "a keyed function, beside a plain read")
	_, audits = count(unkeyed(write("SELECT enqueue()")))
	assert.Equal(t, 2, audits)

	n.begin().send(wire.Commit, unkeyed(write("SELECT buy(1)"))).expectError("0A000")
}
