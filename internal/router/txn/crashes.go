package txn

import (
	"errors"
	"slices"

	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/wal"
	"zoneproof/internal/wire"
)

// A statement that meets a bug of PostgreSQL's would crash each seat that it is sent to. One death proves nothing,
// since a kill looks the same, and neither do several on one seat: a kill of all its processes takes a moment.

// crash is the death of a request's own backend. A replica's epoch is zero.
type crash struct {
	shard int
	epoch wal.Epoch
}

// crashes are those since the client's last Sync.
type crashes []crash

var errCrashedTwice = pgmsg.AsPgError(errors.New("its PostgreSQL process crashed twice in a row, so the statement may be the cause"))

func (x *exchange) noteCrash(reply *wire.Reply) {
	if c := (crash{x.part.shard, x.part.open.Epoch}); reply.Reason == wire.Crashed && !slices.Contains(x.co.crashes, c) {
		x.co.crashes = append(x.co.crashes, c)
	}
}

// unlessCrasher takes the outcome of an attempt. Its error has a code, so that no caller starts the statement over either.
func (x *exchange) unlessCrasher(again bool, err error) (bool, error) {
	count := 0
	for _, c := range x.co.crashes {
		if c.shard == x.part.shard {
			count++
		}
	}
	if again && count > 1 {
		return false, errCrashedTwice
	}
	return again, err
}
