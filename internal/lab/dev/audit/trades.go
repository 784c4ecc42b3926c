package audit

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"
)

// trade is what one client does all the time. A client keeps to one, so that those who
// wait for a lock during a fault don't keep the others from looking meanwhile.
type trade struct {
	// name is shared by the trades that need each other.
	name string
	ply  func(context.Context, *client)
	// works are its kinds of request. A run in which one never succeeds has not checked it.
	works []work
	// deadlocks means that its requests may rightly be a deadlock's victim.
	deadlocks bool
	// disturbs means that its requests rightly make others fail, as DDL does a dump.
	disturbs bool
}

// The names of the trades.
const (
	ofTransfers      = "transfers"
	ofReads          = "reads"
	ofLocks          = "locks"
	ofInserts        = "inserts"
	ofReplicas       = "replicas"
	ofLookups        = "lookups"
	ofSavepoints     = "savepoints"
	ofBatches        = "batches"
	ofReferences     = "references"
	ofReplicaQueries = "replica-queries"
	ofCursors        = "cursors"
	ofTriggers       = "triggers"
	ofSequences      = "sequences"
	ofKeys           = "keys"
	ofLargeWrites    = "large-writes"
	ofDDL            = "ddl"
	ofSnapshots      = "snapshots"
	ofDumps          = "dumps"
	ofMixes          = "mixes"
	ofRefusals       = "refusals"
	ofQueries        = "queries"
	ofState          = "state"
	ofFillings       = "filled-tables"
	ofCrowds         = "crowds"
)

const ms = time.Millisecond

// trades are dealt to the clients in turn.
var trades = append([]trade{
	anyOf(ofTransfers, increments, 0), anyOf(ofTransfers, transfers, 0), anyOf(ofTransfers, transfers, 0),
	anyOf(ofReads, reads, 0), anyOf(ofReads, reads, 0), anyOf(ofReads, wideReads, 0),
	{name: ofLocks, ply: underLock, works: lockWorks()}, {name: ofLocks, ply: underLock},
	anyOf(ofInserts, inserts, 10*ms),
	{name: ofReplicas, ply: writeThenReadReplica, works: tokenReads(nil, "")}, onReplicas(ofReplicas, replicaReads, 4*ms),
	{name: ofLookups, ply: sendParcels, works: append([]work{replicaLookup, tokenLookup(nil, "")}, parcelWrites...)}, anyOf(ofLookups, lookups, 0),

	anyOf(ofSavepoints, retries, 0).deadlocking(),
	anyOf(ofBatches, batches, 0).deadlocking(), anyOf(ofBatches, jobUpdates, 0).deadlocking(),
	anyOf(ofReferences, rateWrites, 300*ms).deadlocking(), anyOf(ofReferences, rateReads, 4*ms),
	{name: ofReferences, ply: openAndCloseVenue, works: []work{openVenue, closeVenue(0)}, deadlocks: true},
	{name: ofReferences, ply: bookLockedVenue, works: []work{bookVenue(0)}, deadlocks: true},
	anyOf(ofReplicaQueries, payments, 2*ms), onReplicas(ofReplicaQueries, replicaQueries, 4*ms),
	anyOf(ofCursors, cursors, 20*ms), onReplicas(ofCursors, replicaCursors, 20*ms),
	anyOf(ofTriggers, pledges, 40*ms), anyOf(ofTriggers, slowPledges, 20*time.Second),
	anyOf(ofSequences, draws, 20*ms),
	anyOf(ofKeys, keyRuns, 0), anyOf(ofKeys, keyRuns, 0),
	anyOf(ofLargeWrites, largeWrites, 2*time.Second).deadlocking(), anyOf(ofLargeWrites, largeReads, 500*ms).deadlocking(),
	onReplicas(ofLargeWrites, largeReplicaReads, 500*ms).deadlocking(),
	anyOf(ofDDL, definitionChanges, 8*time.Second).deadlocking().disturbing(), anyOf(ofDDL, definitionProbes, 100*ms).deadlocking(),
	anyOf(ofSnapshots, snapshots, 12*time.Second),
	anyOf(ofDumps, dumps, 30*time.Second),
	anyOf(ofMixes, mixes, 200*ms).deadlocking().disturbing(),
	anyOf(ofRefusals, refusals, 100*ms).deadlocking(),
	anyOf(ofQueries, queries, 40*ms), {name: ofQueries, ply: sendAndDeleteParcels, works: []work{deleteParcels(nil)}},
	anyOf(ofState, stateChecks, 40*ms),
	anyOf(ofFillings, fillings, time.Minute).deadlocking().disturbing(),
}, crowdTrades()...)

// anyOf sends the works to primaries, and rests for a random time up to this after each.
func anyOf(name string, works []work, rest time.Duration) trade {
	return sendVia((*client).primary, name, works, rest)
}

func onReplicas(name string, works []work, rest time.Duration) trade {
	return sendVia(func(c *client) *connection { return &c.replica }, name, works, rest)
}

func sendVia(via func(*client) *connection, name string, works []work, rest time.Duration) trade {
	return trade{name: name, works: works, ply: func(ctx context.Context, c *client) {
		w := pick(c.random, works)
		// A trade that sends few requests begins with the kinds that have yet to succeed.
		if missing := c.unproven(works); rest >= time.Second && len(missing) > 0 && c.random.IntN(4) > 0 {
			w = pick(c.random, missing)
		}
		if sleep(ctx, c.upTo(rest+1)) && !c.hushed.Load() {
			c.send(ctx, via(c), w)
		}
	}}
}

func (t trade) deadlocking() trade {
	t.deadlocks = true
	return t
}

func (t trade) disturbing() trade {
	t.disturbs = true
	return t
}

// Trades names the families of requests that the audit can send.
func Trades() []string {
	var names []string
	for _, t := range trades {
		names = append(names, t.name)
	}
	return slices.Compact(names)
}

// chooseTrades returns those of these names, or with no names all.
func chooseTrades(names []string) ([]trade, error) {
	for _, name := range names {
		if !slices.Contains(Trades(), name) {
			return nil, fmt.Errorf("there are no requests named %q; choose from %s", name, strings.Join(Trades(), ", "))
		}
	}
	return slices.DeleteFunc(slices.Clone(trades), func(t trade) bool { return len(names) > 0 && !slices.Contains(names, t.name) }), nil
}

func worksOf(some []trade) (works []work) {
	for _, t := range some {
		works = append(works, t.works...)
	}
	return works
}
