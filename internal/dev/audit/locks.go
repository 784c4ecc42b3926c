package audit

import (
	"context"
	"time"
)

// lockKind is a way to exclude others.
type lockKind struct {
	name        string
	onShardZero bool
	// hold runs the work, and commits it, under the lock of this key.
	hold func(a *attempt, key int64, work func() error) error
}

// guardedCounter is protected by nothing but a lock on another shard.
type guardedCounter struct {
	lockKind
	guard, counter int64
}

var lockKinds = []lockKind{
	{"under FOR UPDATE", false, holdBy("SELECT FROM guards WHERE k = $1 FOR UPDATE")},
	{"under FOR NO KEY UPDATE", false, holdBy("SELECT FROM guards WHERE k = $1 FOR NO KEY UPDATE")},
	{"under an UPDATE", false, func(a *attempt, key int64, work func() error) error {
		lock := func() error {
			return a.write([]int64{key}, "UPDATE guards SET v = v + 1, writer = $2 WHERE k = $1 RETURNING "+columns, key, a.ID)
		}
		return a.block("BEGIN", func() error { return inOrder(lock, work) })
	}},
	{"under a unique key", false, func(a *attempt, key int64, work func() error) error {
		release := func() error { return a.exec("DELETE FROM claims WHERE k = $1", key) }
		return holdBy("INSERT INTO claims VALUES ($1)")(a, key, func() error { return inOrder(work, release) })
	}},
	{"under LOCK TABLE", true, func(a *attempt, _ int64, work func() error) error {
		return a.block("BEGIN; LOCK TABLE turnstile IN EXCLUSIVE MODE", work)
	}},
	{"under a transaction's advisory lock", true, holdBy("SELECT pg_advisory_xact_lock($1::bigint)")},
	{"under a session's advisory lock", true, holdForSession},
}

func holdBy(sql string) func(*attempt, int64, func() error) error {
	return func(a *attempt, key int64, work func() error) error {
		return a.block("BEGIN", func() error { return inOrder(func() error { return a.exec(sql, key) }, work) })
	}
}

func holdForSession(a *attempt, key int64, work func() error) error {
	a.holdsLock, a.inBlock = true, true
	if err := a.exec("SELECT pg_advisory_lock($1::bigint)", key); err != nil {
		return err
	}
	if err := a.block("BEGIN", work); err != nil {
		return err
	}
	if a.exec("SELECT pg_advisory_unlock($1::bigint)", key) != nil {
		hangUp(a.conn) // which frees the lock, and leaves the commit as it is
	}
	return nil
}

// lockTurn is how long all clients keep to one kind of lock, so that they queue for it.
const lockTurn = 150 * time.Millisecond

func guardedWrite(ctx context.Context, c *client) {
	lock := c.locks[int(c.now()/lockTurn)%len(c.locks)]
	c.send(ctx, c.primary(), work{lock.name, func(a *attempt) error {
		return lock.hold(a, lock.guard, func() error { return a.readAndWrite("guarded", lock.counter) })
	}})
}
