package audit

import (
	"context"
	"time"
)

// trades are dealt to the clients in turn. A client keeps to one, so that those who
// wait for a lock during a fault don't keep the others from looking meanwhile.
var trades = []func(context.Context, *client){
	anyOf(increments, 0), anyOf(transfers, 0), anyOf(reads, 0), anyOf(wideReads, 0),
	underLock, underLock, anyOf(inserts, 5*time.Millisecond), writeThenReadReplica,
	anyOf(transfers, 0), anyOf(reads, 0), readReplica, sendParcels, anyOf(lookups, 0),
}

func anyOf(works []work, rest time.Duration) func(context.Context, *client) {
	return func(ctx context.Context, c *client) {
		c.send(ctx, c.primary(), pick(c.random, works))
		sleep(ctx, rest)
	}
}

// kinds names every kind of request. A run in which one never succeeds has not checked it.
func kinds() []string {
	var names []string
	for _, works := range [][]work{
		increments, transfers, inserts, reads, wideReads, replicaReads, tokenReads(nil, ""),
		parcelWrites, lookups, {replicaLookup, tokenLookup(nil, "")},
	} {
		for _, w := range works {
			names = append(names, w.kind)
		}
	}
	for _, lock := range lockKinds {
		names = append(names, lock.name)
		if lock.share != nil {
			names = append(names, "shared, "+lock.name)
		}
	}
	return names
}
