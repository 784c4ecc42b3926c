package audit

import "slices"

// A payment moves an amount from a wallet to the till on the same shard. So even replicas,
// which need not agree between shards, must show balances that add up to nothing.

const walletsAndTills = "SELECT " + columns + " FROM wallets UNION ALL SELECT " + columns + " FROM tills"

var payments = []work{
	{"payment", inBlock(func(a *attempt) error {
		shard := a.random.IntN(len(a.anchors))
		add := func(table string, amount int64) func() error {
			return func() error {
				keys := a.placed[table][shard]
				return a.write(keys, "UPDATE "+table+" SET v = v + 1, writer = $2, balance = balance + $3 WHERE k = $1 RETURNING "+columns, keys[0], a.ID, amount)
			}
		}
		return inOrder(add("wallets", -1), add("tills", 1))
	})},
}

// replicaQueries each take several steps.
var replicaQueries = []work{
	{"replica sum of two tables", localSum("SELECT ((SELECT sum(balance) FROM wallets) + (SELECT sum(balance) FROM tills))::bigint")},
	{"replica sum of a join", localSum("SELECT (sum(w.balance + t.balance))::bigint FROM wallets w, tills t")},
	{"replica union of two tables", (*attempt).readWalletsAndTills},
	{"replica union in a block", func(a *attempt) error { return a.block("BEGIN READ ONLY", a.readWalletsAndTills) }},
	// The function would swallow a replica's refusal to write.
	{"write by a replica session's function", func(a *attempt) error {
		a.Writes = []int64{pick(a.random, a.counters["wallets"])}
		return a.exec("SELECT touch_or_ignore($1, $2)", a.Writes[0], a.ID)
	}},
}

func localSum(sql string) func(*attempt) error {
	return func(a *attempt) error {
		err := a.sum(sql)
		if err == nil {
			a.Results[0].Local = true
		}
		return err
	}
}

func (a *attempt) readWalletsAndTills() error {
	return a.read(slices.Concat(a.counters["wallets"], a.counters["tills"]), walletsAndTills+" ORDER BY balance, k")
}
