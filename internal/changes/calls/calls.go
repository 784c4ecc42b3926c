// Package calls holds what a router and a consumer agree on about the SQL
// functions zoneproof.changes() and zoneproof.streams().
package calls

import "time"

// Snapshot is the position that asks for the stored rows first. The empty
// position asks for the oldest change retained.
const Snapshot = "snapshot"

// Moves is the third argument, by which a consumer says that it allows for rows that move between shards.
const Moves = "moves"

// The SQLSTATEs that a consumer must tell apart.
const (
	// CodeGone says that what follows the position is no longer retained.
	CodeGone = "72000"
	// CodeSnapshotLost says that a snapshot cannot go on, and must start again.
	CodeSnapshotLost = "55000"
	// CodeBadArgument says that this router will never answer the call.
	CodeBadArgument = "22023"
	// CodeRetry says to ask again after the same position, on any router.
	CodeRetry = "40001"
)

// Wait is the longest that a call waits for a change. Being short, it lets a
// consumer tell a quiet shard from a lost router.
const Wait = 250 * time.Millisecond

// Streams is what zoneproof.streams() returns, as JSON.
type Streams struct {
	// Cluster names the cluster, outside which a position means nothing.
	Cluster string `json:"cluster"`
	Shards  int    `json:"shards"`
	// Founders counts the first shards, which were not added. Routers before release 0.3.1 don't say.
	Founders int `json:"founders"`
	// Moves says that the router takes that argument, as release 0.2.0's doesn't.
	Moves bool `json:"moves"`
	// Tenures has each shard's, once rows have moved. Routers before release 0.3.1 don't say.
	Tenures map[int]uint64 `json:"tenures,omitempty"`
}
