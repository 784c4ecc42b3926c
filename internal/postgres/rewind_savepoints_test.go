package postgres_test

import (
	"testing"

	"zoneproof/internal/lab/knownbug"
)

func TestRewindBesideATransactionWithManySavepoints(t *testing.T) {
	t.Parallel()
	former, replicas := newShard(t, 1, map[string]string{"autovacuum": "off"})
	primary := replicas[0]
	former.overflowSubtransactions()
	former.insert(10)
	primary.await(former)
	primary.settle()
	former.insert(10)
	former.server.Kill()
	primary.promote(4)

	knownbug.Expect(t, "savepoints-keep-a-seat-from-rewinding", former.Rewind(former.ctx, primary.Dial), "deadline exceeded")
}
