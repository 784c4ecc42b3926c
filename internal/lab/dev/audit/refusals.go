package audit

import (
	"errors"

	"github.com/jackc/pgx/v5/pgconn"
)

var refusals = []work{
	{"second row of a key", refused(codeDuplicate, func(a *attempt) error {
		return a.exec("INSERT INTO posters VALUES ($1, 0, $2, 0)", pick(a.random, a.counters["posters"]), a.ID)
	})},
	{"event at no venue", refused(codeNoParent, func(a *attempt) error {
		return a.exec("INSERT INTO events VALUES ($1, 0, $2, 0, -1)", pick(a.random, a.anchors), a.ID)
	})},
	{"malformed token", refused(codeBadValue, func(a *attempt) error { return a.exec("SET zoneproof.token = 'nonsense'") })},
	{"second shard under REPEATABLE READ", onTwoShards("REPEATABLE READ")},
	{"second shard under SERIALIZABLE", onTwoShards("SERIALIZABLE")},
	{"statement that outlasts its timeout", refused(codeCanceled, func(a *attempt) error {
		return a.block("BEGIN; SET LOCAL statement_timeout = 100", func() error { return a.exec("SELECT pg_sleep(60) FROM wallets") })
	})},
}

// refused requires the work to fail with this code, and to leave its connection usable.
func refused(code string, run func(*attempt) error) func(*attempt) error {
	return func(a *attempt) error {
		return a.mustFail(code, func() error {
			err := run(a)
			refusal, ok := errors.AsType[*pgconn.PgError](err)
			switch {
			case !ok || refusal.Code != code:
			case refusal.Severity != "ERROR" || code == codeUnsupported && refusal.Hint == "":
				return wrongAnswer("%v, with the hint %q", refusal, refusal.Hint)
			case a.conn.PgConn().TxStatus() != 'I':
				return inOrder(func() error { return a.exec("ROLLBACK") }, func() error { return err })
			}
			return err
		})
	}
}

// onTwoShards uses the keys of wallets, which never move.
func onTwoShards(level string) func(*attempt) error {
	return func(a *attempt) error {
		if len(a.anchors) == 1 {
			return nil
		}
		insert := func(shard int) func() error {
			return func() error { return a.exec(insertReceipt, a.placed["wallets"][shard][0], a.ID) }
		}
		shards := a.random.Perm(len(a.anchors))
		return refused(codeUnsupported, func(a *attempt) error {
			return a.block("BEGIN ISOLATION LEVEL "+level, func() error { return inOrder(insert(shards[0]), insert(shards[1])) })
		})(a)
	}
}
