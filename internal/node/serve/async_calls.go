package serve

import (
	"context"

	"zoneproof/internal/node/duty"
	"zoneproof/internal/node/schema"
	"zoneproof/internal/node/serve/asyncindex"
	"zoneproof/internal/owners"
	"zoneproof/internal/wire"
)

// A primary answers these for asynchronous global indexes (rule 21a).

func (k *keeper) listOutbox(ctx context.Context, d *duty.Duty, call *wire.ListOutbox) (answer wire.Answer, _ error) {
	box := &k.feeds.Of(d.Primary).Outbox
	outranked := box.Outranked(call)
	if call.Lease == 0 {
		return wire.Answer{Listing: &wire.Listing{Outranked: outranked}}, nil
	}
	order, err := k.server.orderOf(d)
	if err != nil {
		return answer, err
	}
	if k.server.config.whyFull() != "" {
		call.Stored = nil
	}
	listing, err := box.List(d.Primary, order, call, func(work asyncindex.Work) (wire.Listing, error) { return withOwn(k.server.own, d, work) })
	if err != nil {
		return answer, err
	}
	listing.Outranked, listing.Through.Shard, listing.Through.Vouch = outranked, k.server.config.Shard, d.Status.Vouch
	listing.Calm = d.Log.Calm() > asyncindex.LongCalm
	// A row that is not durable only adds an entry. A round would keep an idle shard from resting.
	if answer.Listing = &listing; !d.Primary.Leads() {
		answer.Durable, err = vet(ctx, d)
	}
	return answer, err
}

// takeDelivery passes the gate only for entries, which their outboxes will then forget.
func (k *keeper) takeDelivery(ctx context.Context, d *duty.Duty, call *wire.Call) (answer wire.Answer, err error) {
	if additions := call.Additions(); additions != nil {
		if err = k.addEntries(d, additions); err == nil {
			answer.Durable, err = vet(ctx, d)
		}
	}
	if err == nil {
		marks := k.feeds.Of(d.Primary).Watermarks
		answer.Receipt, answer.LookedUp = marks.Raise(call.Tenure, call.Deliver.Watermarks), marks.LookedUp()
	}
	return answer, err
}

// searchAsync counts on answerRouted to refuse its answer if the values have moved since the call's tenure.
func (k *keeper) searchAsync(ctx context.Context, d *duty.Duty, call *wire.Call) (wire.Answer, error) {
	rows := call.Routing().Rows
	behind, lag := k.feeds.Of(d.Primary).Watermarks.Behind(ctx, &asyncindex.Lookup{
		Demand: *call.FindEntries.Async, Shards: int(call.Shards),
		Kept: func(since owners.Tenure) bool {
			h := k.server.tenures.Known(d)
			return h != nil && since <= h.Tenure() && !h.Moved(&rows, since)
		},
	})
	found, err := k.asyncSearches.join(k.server.own, d, call.FindEntries, schema.FindEntries)
	found.Shards, found.Lag = append(found.Shards, behind...), lag
	answer := wire.Answer{Found: &found}
	if err == nil { // the entries that its watermarks cover are durable, and one too many does no harm
		answer.Durable, err = vetOwnRows(ctx, d, k.server.orders.Of(d.Primary))
	}
	return answer, err
}
