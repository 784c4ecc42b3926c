package txn

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"zoneproof/internal/chans"
	"zoneproof/internal/router/fleet"
	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/wire"
)

// A part commits only once the indexed values that it has stored have durable entries (rule 21).
// Its node asks for any that are missing, but holds the rows' locks meanwhile. So the
// router starts to write an entry as soon as it has reason to expect the need.

// maxEarlyEntries bounds those that a transaction writes unasked.
const maxEarlyEntries = wire.MaxEntries

// earlyEntries are those of one transaction. They outlast a part that has to start over.
type earlyEntries struct {
	writes []*entryWrite
	count  int
}

// entryWrite is some entries that point to one shard.
type entryWrite struct {
	shard   int
	entries []wire.Entry
	done    chan struct{}
	err     error
}

func (e *earlyEntries) cover(shard int, needed wire.Entry) bool {
	return slices.ContainsFunc(e.writes, func(w *entryWrite) bool {
		return w.shard == shard && slices.ContainsFunc(w.entries, func(own wire.Entry) bool { return own.Value == needed.Value && own.Date >= needed.Date })
	})
}

// expectValues is told what a statement is likely to store.
func (co *Coordinator) expectValues(shard int, values []wire.Value) {
	if len(values) == 0 {
		return
	}
	entries := make([]wire.Entry, len(values))
	for i, value := range values {
		entries[i].Value = value
	}
	co.expectEntries(shard, entries)
}

// expectEntries starts to write those that are not under way. It keeps the list.
func (co *Coordinator) expectEntries(shard int, entries []wire.Entry) {
	early := &co.Tx.entries
	if early.count+len(entries) > maxEarlyEntries {
		return
	}
	if entries = slices.DeleteFunc(entries, func(e wire.Entry) bool { return early.cover(shard, e) }); len(entries) == 0 {
		return
	}
	w := &entryWrite{shard: shard, entries: dated(entries), done: make(chan struct{})}
	early.writes, early.count = append(early.writes, w), early.count+len(entries)
	life, ticket := co.Interrupt.life, fleet.Ticket{Arrived: co.arrival()}
	go func() {
		defer close(w.done)
		w.err = co.addEntries(life, shard, w.entries, ticket)
	}()
}

// dated gives entries today's date, unless they need a later one.
func dated(entries []wire.Entry) []wire.Entry {
	today := fleet.Today()
	for i := range entries {
		entries[i].Date = max(entries[i].Date, today)
	}
	return entries
}

func (sh *Shared) addEntries(ctx context.Context, shard int, entries []wire.Entry, t fleet.Ticket) error {
	err := sh.fleet.AddEntries(ctx, shard, entries, t)
	switch {
	case errors.Is(err, fleet.ErrRefused):
		return pgmsg.Unsupported("a global index cannot be kept, because "+err.Error(), "Finish the upgrade, or drop the index with zoneproof.drop_global_index.")
	case err != nil && ctx.Err() == nil:
		return fmt.Errorf("an entry of a global index could not be written: %w", err)
	}
	return err
}

// vouch comes before a request is sent. One that ends the part waits for its entries, and lists them.
// Any other waits only for a shard that is failing over, since it would take locks to hold meanwhile.
func (x *exchange) vouch() error {
	co, ends := x.co, x.request.End == wire.Commit || x.request.End == wire.Prepare
	x.request.Entries = nil
	for _, w := range co.Tx.entries.writes {
		if w.shard != x.part.shard || !ends && (x.request.End == wire.Rollback || !co.failingOver(w)) {
			continue
		}
		if !chans.Closed(w.done) {
			if err := x.await(w); err != nil {
				return err
			}
		}
		if w.err != nil {
			return w.err
		}
		if ends {
			x.request.Entries = append(x.request.Entries, w.entries...)
		}
	}
	return nil
}

func (co *Coordinator) failingOver(w *entryWrite) bool {
	return !chans.Closed(w.done) && !co.View.Shard(co.View.Topology().ShardOf(w.entries[0].Value.Hash)).Admitting
}

func (x *exchange) await(w *entryWrite) error {
	defer x.co.Waiting.End(x.co.Waiting.Begin())
	defer func() { x.started = time.Now() }() // its own shard has had no part in this wait
	select {
	case <-w.done:
		return nil
	case <-x.ctx.Done():
		return context.Cause(x.ctx)
	}
}

// takeEntries deals with those that a reply lists.
func (x *exchange) takeEntries(reply *wire.Reply) {
	switch co := x.co; {
	case len(reply.Entries) == 0:
	case reply.Outcome != wire.More:
		co.expectEntries(x.part.shard, reply.Entries)
	default:
		ticket := fleet.Ticket{Arrived: co.arrival()}
		before, served := co.keepers(reply.Entries)
		x.unvouched = co.addEntries(x.ctx, x.part.shard, dated(reply.Entries), ticket)
		// A large transaction may take long over its entries, and only the time of a failover counts as waiting.
		if after, _ := co.keepers(reply.Entries); !served || after != before || x.unvouched != nil {
			co.Waiting.cover(ticket.Arrived)
		}
		x.part.stream.Resume(x.unvouched != nil)
	}
}

// keepers adds up the epochs of the shards that keep some entries, and says whether all of those admit requests.
func (co *Coordinator) keepers(entries []wire.Entry) (epochs uint64, served bool) {
	t, seen := co.View.Topology(), map[int]bool{}
	served = true
	for _, e := range entries {
		if index := t.ShardOf(e.Value.Hash); !seen[index] {
			shard := co.View.Shard(index)
			seen[index], epochs, served = true, epochs+uint64(shard.Epoch), served && shard.Admitting
		}
	}
	return epochs, served
}
