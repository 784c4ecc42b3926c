package wire

import (
	"time"

	"zoneproof/internal/owners"
	"zoneproof/internal/wal"
)

// An asynchronous index gets its entries from each shard's outbox, by way of a router, its feeder (rule 21a).

// Posted is a row of an outbox.
type Posted struct {
	_      struct{} `cbor:",toarray"`
	Writer uint64
	Entry  Entry
}

// ListOutbox asks a primary for its Listing, once it has removed what is Stored.
type ListOutbox struct {
	// Feeder is the caller's rank. Lease is how long it counts as at work, and zero only asks whether any feeder is.
	Feeder uint64
	Lease  time.Duration `cbor:",omitempty"`
	// Stored have durable entries.
	Stored []Posted `cbor:",omitempty"`
	// Skip has the hashes of shards that take no entries now.
	Skip []owners.Range `cbor:",omitempty"`
}

// Listing answers ListOutbox.
type Listing struct {
	// Outranked says that a feeder of a lower rank is at work, or to a call with no lease that any is.
	Outranked bool     `cbor:",omitempty"`
	Rows      []Posted `cbor:",omitempty"`
	// Whole says that no rows are left out but those of Skip. Only then do the other fields count.
	Whole bool `cbor:",omitempty"`
	// Its snapshot has every commit up to Through, and every one that any shard had shown by Unsettled before the call.
	Through   ShardPosition
	Unsettled time.Duration `cbor:",omitempty"`
	// Calm says that each commit across shards up to Through is over 5 s old.
	Calm bool `cbor:",omitempty"`
}

// ShardPosition is a position in a shard's WAL, which counts only under the latest vouch.
type ShardPosition struct {
	_        struct{} `cbor:",toarray"`
	Shard    int
	Vouch    uint64
	Position wal.LSN
}

// Receipt stands for the instant at which a primary answered a Deliver. Zero is none.
type Receipt uint64

// Watermark tells a primary that it has its share of a whole Listing, which was asked for after it had given the Receipt.
type Watermark struct {
	_         struct{} `cbor:",toarray"`
	Through   ShardPosition
	Unsettled time.Duration
	Calm      bool
	After     Receipt
}

// Deliver stores entries that point to any shards. The watermarks then hold for the hashes that the primary's shard had in the call's tenure.
type Deliver struct {
	Additions  []*AddEntries `cbor:",omitempty"`
	Watermarks []Watermark   `cbor:",omitempty"`
}

// Demand is what a lookup must see, beside the commits that are 5 s old (rules 3 and 4).
type Demand struct {
	Positions []ShardPosition `cbor:",omitempty"`
	// Met adds the other shards' parts of the commits up to these.
	Met []ShardPosition `cbor:",omitempty"`
	// Everything adds all that any shard had shown before the call.
	Everything bool `cbor:",omitempty"`
}
