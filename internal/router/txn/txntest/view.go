// Package txntest has what the tests of the router's layers share.
package txntest

import (
	"context"
	"strings"

	"github.com/jackc/pgx/v5/pgproto3"

	"zoneproof/internal/catalog"
	"zoneproof/internal/owners"
	"zoneproof/internal/router/fleet"
	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/topology"
	"zoneproof/internal/wire"
)

// View is a cluster whose shards all admit requests. Its one table, t (k, v), is sharded by k.
type View struct {
	topology *topology.Topology
	// Held is the catalog that the router knows.
	Held *catalog.Catalog
	// Owners is its map.
	Owners *owners.Map
}

// NewView returns one of so many shards.
func NewView(shards int) *View {
	t := &topology.Topology{Shards: make([]topology.Shard, shards)}
	for i := range shards {
		t.Shards[i].Start = topology.EvenStart(i, shards)
	}
	table := catalog.Relation{Schema: "public", Name: "t", Kind: catalog.Table, Columns: []string{"k", "v"}, Key: "k", KeyType: catalog.IntegerKey}
	return &View{topology: t, Owners: owners.Founding(t), Held: &catalog.Catalog{Relations: []catalog.Relation{table}}}
}

// Topology is that of a txn.View.
func (v *View) Topology() *topology.Topology { return v.topology }

// Map is that of a txn.View.
func (v *View) Map() *owners.Map { return v.Owners }

// FoundingMap is that of a txn.View.
func (v *View) FoundingMap() *owners.Map { return owners.Founding(v.topology) }

// MapSettled is that of a txn.View.
func (v *View) MapSettled(m *owners.Map) bool { return !m.Moved() }

// Catalog is that of a txn.View.
func (v *View) Catalog() *catalog.Catalog { return v.Held }

// LatestCatalog is that of a txn.View.
func (v *View) LatestCatalog(context.Context) *catalog.Catalog { return v.Held }

// Shard is that of a txn.View.
func (v *View) Shard(int) fleet.Shard { return fleet.Shard{Admitting: true} }

// KeyOn returns the smallest key of t that is on a shard.
func (v *View) KeyOn(shard int) (key int64) {
	for v.Owners.ShardOf(topology.HashInteger(key)) != shard {
		key++
	}
	return key
}

// Client keeps what a session writes.
type Client struct{ Written []byte }

// Write is that of a pgmsg.Peer.
func (c *Client) Write(data []byte) { c.Written = append(c.Written, data...) }

// Flush is that of a pgmsg.Peer.
func (c *Client) Flush() error { return nil }

// CountError is that of a pgmsg.Peer.
func (c *Client) CountError(string) {}

// Brief gives each message as its kind, with the tag, status or SQLSTATE of those that have one.
func Brief(data []byte) string {
	var words []string
	for m := range pgmsg.Messages(data) {
		word := string(m.Kind())
		switch m.Kind() {
		case pgmsg.CommandComplete, pgmsg.ReadyForQuery:
			word += ":" + strings.TrimSuffix(string(m.Body()), "\x00")
		case pgmsg.ErrorResponse:
			word += ":" + pgmsg.AsPgError(pgmsg.DecodeError(m)).Code
		}
		words = append(words, word)
	}
	return strings.Join(words, " ")
}

// Answer returns the messages with which a shard would answer some steps, if each statement had one row.
func Answer(steps []wire.Step) []byte {
	var out pgmsg.Output
	for _, step := range steps {
		switch step.Op {
		case wire.Bind:
			out.Message(pgmsg.BindComplete)
		case wire.ClosePortal:
			out.Message(pgmsg.CloseComplete)
		case wire.Query, wire.DescribePortal:
			out.Pass(pgmsg.TextColumns("v"))
		default:
		}
		if step.Op == wire.Query || step.Op == wire.Execute {
			out.Send(&pgproto3.DataRow{Values: [][]byte{[]byte("1")}})
			out.Tag("SELECT 1")
		}
	}
	return out.Buffer
}
