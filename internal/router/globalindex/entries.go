package globalindex

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"zoneproof/internal/chans"
	"zoneproof/internal/owners"
	"zoneproof/internal/panics"
	"zoneproof/internal/router/fleet"
	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/wire"
)

// A participant commits only once the indexed values that it has stored have durable entries (rule 21).
// Its node asks for any that are missing, but holds the rows' locks meanwhile. So the
// router starts to write an entry as soon as it has reason to expect the need.

// maxEarlyEntries bounds those that a transaction writes unasked.
const maxEarlyEntries = wire.MaxEntries

// Cluster keeps the entries.
type Cluster interface {
	Map() *owners.Map
	Shard(index int) fleet.Shard
	AddEntries(ctx context.Context, shard int, entries []wire.Entry, t fleet.Ticket) error
}

// Entries are those that one transaction writes early. They outlast a participant that has to start over.
type Entries struct {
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

func (e *Entries) cover(shard int, needed wire.Entry) bool {
	return slices.ContainsFunc(e.writes, func(w *entryWrite) bool {
		return w.shard == shard && slices.ContainsFunc(w.entries, func(own wire.Entry) bool { return own.Value == needed.Value && own.Date >= needed.Date })
	})
}

// EntriesOf returns undated ones for some values.
func EntriesOf(values []wire.Value) []wire.Entry {
	entries := make([]wire.Entry, len(values))
	for i, value := range values {
		entries[i].Value = value
	}
	return entries
}

// Expect starts to write those that point to a shard, and are not under way. It keeps the list.
func (e *Entries) Expect(ctx context.Context, c Cluster, shard int, entries []wire.Entry, t fleet.Ticket) {
	if e.count+len(entries) > maxEarlyEntries {
		return
	}
	if entries = slices.DeleteFunc(entries, func(needed wire.Entry) bool { return e.cover(shard, needed) }); len(entries) == 0 {
		return
	}
	w := &entryWrite{shard: shard, entries: dated(entries), done: make(chan struct{})}
	e.writes, e.count = append(e.writes, w), e.count+len(entries)
	go func() {
		defer close(w.done)
		w.err = panics.Catch(func() error { return add(ctx, c, shard, w.entries, t) })
	}()
}

// Secure returns once some entries are durable. Life bounds those that it goes on writing after ctx has ended.
func (e *Entries) Secure(ctx, life context.Context, c Cluster, shard int, entries []wire.Entry, t fleet.Ticket) error {
	if e.count+len(entries) > maxEarlyEntries {
		return add(ctx, c, shard, dated(entries), t)
	}
	e.Expect(life, c, shard, entries, t)
	_, err := e.For(c, shard, wire.Commit, func(written <-chan struct{}) error {
		select {
		case <-written:
			return nil
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	})
	return err
}

// dated gives entries today's date, unless they need a later one.
func dated(entries []wire.Entry) []wire.Entry {
	today := fleet.Today()
	for i := range entries {
		entries[i].Date = max(entries[i].Date, today)
	}
	return entries
}

func add(ctx context.Context, c Cluster, shard int, entries []wire.Entry, t fleet.Ticket) error {
	err := c.AddEntries(ctx, shard, entries, t)
	switch {
	case errors.Is(err, fleet.ErrRefused):
		return pgmsg.Unsupported("a global index cannot be kept, because "+err.Error(), "Finish the upgrade, or drop the index with zoneproof.drop_global_index.")
	case err != nil && ctx.Err() == nil:
		return fmt.Errorf("an entry of a global index could not be written: %w", err)
	}
	return err
}

// For comes before a request is sent to a shard. One that ends the participant waits for its entries, and lists them.
// Any other waits only for a shard that is failing over, since it would take locks to hold meanwhile.
func (e *Entries) For(c Cluster, shard int, end wire.End, await func(written <-chan struct{}) error) (listed []wire.Entry, _ error) {
	ends := end == wire.Commit || end == wire.Prepare
	for _, w := range e.writes {
		if w.shard != shard || !ends && (end == wire.Rollback || !w.failingOver(c)) {
			continue
		}
		if !chans.Closed(w.done) {
			if err := await(w.done); err != nil {
				return nil, err
			}
		}
		if w.err != nil {
			return nil, w.err
		}
		if ends {
			listed = append(listed, w.entries...)
		}
	}
	return listed, nil
}

func (w *entryWrite) failingOver(c Cluster) bool {
	return !chans.Closed(w.done) && !c.Shard(c.Map().ShardOf(w.entries[0].Value.Hash)).Admitting
}

// Write writes entries that a shard has asked for. Waited says that it may have met a failover.
func Write(ctx context.Context, c Cluster, shard int, entries []wire.Entry, t fleet.Ticket) (waited bool, _ error) {
	before, served := keepers(c, entries)
	err := add(ctx, c, shard, dated(entries), t)
	after, _ := keepers(c, entries)
	return !served || after != before || err != nil, err
}

// keepers adds up the epochs of the shards that keep some entries, and says whether all of those admit requests.
func keepers(c Cluster, entries []wire.Entry) (epochs uint64, served bool) {
	m, seen := c.Map(), map[int]bool{}
	served = true
	for _, e := range entries {
		if index := m.ShardOf(e.Value.Hash); !seen[index] {
			shard := c.Shard(index)
			seen[index], epochs, served = true, epochs+uint64(shard.Epoch), served && shard.Admitting
		}
	}
	return epochs, served
}
