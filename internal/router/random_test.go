package router_test

import (
	"flag"
	"math/rand/v2"
	"strings"
)

var seeds = flag.Uint64("seeds", 20, "how many random scripts to compare with PostgreSQL")

// randomStatements use KEY for any of the four keys.
var randomStatements = []string{
	"BEGIN", "BEGIN", "BEGIN", "COMMIT", "ROLLBACK", "COMMIT AND CHAIN", "ROLLBACK AND CHAIN", "BEGIN READ ONLY", "SET TRANSACTION READ ONLY",
	"SAVEPOINT a", "SAVEPOINT a", "SAVEPOINT b", "ROLLBACK TO a", "ROLLBACK TO a", "ROLLBACK TO b", "RELEASE a", "RELEASE b",
	"INSERT INTO t (k) VALUES (KEY)", "UPDATE t SET n = n + 1 WHERE k = KEY", "UPDATE t SET n = n + 1 WHERE k = KEY RETURNING n",
	"DELETE FROM t WHERE k = KEY", "SELECT n, current_setting('app.x') FROM t WHERE k = KEY", "SELECT k, n, current_setting('app.x') FROM t",
	"UPDATE t SET n = n * 2 % 101", "INSERT INTO late VALUES (KEY, 1)", "DELETE FROM late", "SET CONSTRAINTS ALL IMMEDIATE",
	"SELECT 1", "SELECT 1/0", "SET app.x = 'KEY'", "SET LOCAL app.x = KEY", "RESET app.x", "SHOW app.x", "SET application_name = KEY", "RESET ALL",
}

// randomScript mixes statements, shards and protocols.
func randomScript(seed uint64) []round {
	random := rand.New(rand.NewPCG(seed, 0))
	pick := func(choices ...string) string { return choices[random.IntN(len(choices))] }
	statement := func() string {
		return strings.ReplaceAll(pick(randomStatements...), "KEY", pick("KA", "KB", "KC", "KD"))
	}
	message := func() round {
		name := pick("p", "q")
		switch random.IntN(12) {
		case 0:
			return parse(name, statement())
		case 1:
			return append(bind("", name), execute("", 0)...)
		case 2:
			return closeName('S', name)
		case 3:
			return flush
		}
		return run(statement())
	}

	var script []round
	for range 40 {
		var sqls []string
		var messages []round
		for range 1 + random.IntN(3) {
			sqls, messages = append(sqls, statement()), append(messages, message())
		}
		if random.IntN(2) == 0 {
			script = append(script, query(strings.Join(sqls, "; ")))
		} else {
			script = append(script, synced(messages...))
		}
	}
	return script
}
