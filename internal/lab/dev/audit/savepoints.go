package audit

import (
	"fmt"
	"time"
)

// A statement on every shard is interrupted under a savepoint, and then sent again. Only the second may count.

var retries = []work{
	{"retry after a cancel", inBlock((*attempt).retryAfterCancel)},
	{"retry after a timeout", inBlock(func(a *attempt) error {
		a.Expects = append(a.Expects, codeCanceled)
		return a.retry(func(slow func() error) error {
			limit := func() error {
				return a.exec(fmt.Sprint("SET LOCAL statement_timeout = ", 1+a.interruption().Milliseconds()))
			}
			return inOrder(limit, slow)
		})
	})},
	{"retry after an error", inBlock(func(a *attempt) error {
		return a.retry(func(func() error) error {
			keys := a.myPots()
			err := a.exec("UPDATE pots SET v = v + 1, writer = $2, balance = 1000 / (k - $3) WHERE k = ANY ($1)", keys, a.ID, pick(a.random, keys))
			if err == nil {
				return wrongAnswer("a division by zero succeeded")
			} else if codeOf(err) == "22012" {
				return nil
			}
			return err
		})
	})},
}

func inBlock(body func(*attempt) error) func(*attempt) error {
	return func(a *attempt) error { return a.block("BEGIN", func() error { return body(a) }) }
}

// interruption draws times from those of one round trip to those of a slow link.
func (a *attempt) interruption() time.Duration { return a.upTo(2 * ms << a.random.IntN(6)) }

// myPots has one key on each shard, which few other clients use.
func (a *attempt) myPots() (keys []int64) {
	for _, here := range a.placed["pots"] {
		keys = append(keys, here[a.number%len(here)])
	}
	return keys
}

func (a *attempt) retryAfterCancel() error {
	return a.retry(func(slow func() error) error { return a.cancelAfter(a.interruption(), slow) })
}

func (a *attempt) retry(interrupt func(slow func() error) error) error {
	const update = "UPDATE pots SET v = v + 1, writer = $2%s WHERE k = ANY ($1)"
	keys := a.myPots()
	return inOrder(
		func() error { return a.exec("SELECT count(*) FROM pots; SAVEPOINT s") },
		func() error {
			err := interrupt(func() error {
				return a.exec(fmt.Sprintf(update, ", balance = 1000 + length(pg_sleep(0.005)::text)"), keys, a.ID)
			})
			if codeOf(err) == codeCanceled {
				return nil
			}
			return err
		},
		func() error { return a.exec("ROLLBACK TO s") },
		func() error {
			a.Writes = append(a.Writes, keys...)
			return a.exec(fmt.Sprintf(update, ""), keys, a.ID)
		})
}
