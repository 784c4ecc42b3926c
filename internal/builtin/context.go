package builtin

import (
	"encoding/json"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"
)

// Needs says what a statement's context must have. One that needs nothing is sent none.
type Needs uint8

const (
	// Facts are the connection's addresses and the transaction's id.
	Facts Needs = 1 << iota
	// Query is the client's statement, which may be long.
	Query
	// ShortQuery is the same for code that is not known, and unlikely to ask. A statement longer than maxShortQuery is left out.
	ShortQuery
	// Defers says that the code may run as late as the commit.
	Defers
	// OwnCounters is for a statement in which a router has put the cluster's counters over the shard's.
	OwnCounters
	// OwnAnswers is for one that asks each shard about itself.
	OwnAnswers

	// AnyGiven is for code that is not known.
	AnyGiven = Facts | ShortQuery
)

// Every call of a wrapper copies the context, and each statement of a script has the whole script for its text.
const maxShortQuery = 8 << 10

// NeedsOf returns what calls of some functions need.
func NeedsOf(names ...string) (needs Needs) {
	for _, name := range names {
		if name == "current_query" {
			needs |= Query
		} else if ClassOf(name) == Given {
			needs |= Facts
		}
	}
	return needs
}

// GivesTransactionID is true of pg_current_xact_id and its like.
func GivesTransactionID(name string) bool { return slices.Contains(transactionIDs, name) }

// ForRouter is the context of a router's own query. It may read a shard's counters and snapshot, and the ages of its rows.
const ForRouter = `{"own":["counters","rest"]}`

// Connection has the two ends of a client's.
type Connection struct{ Client, Server netip.AddrPort }

// Contexts makes those of one transaction's statements. Its zero value makes none.
type Contexts struct {
	needs, lasting Needs
	transaction    uint64
	// text is the last that was made, and made is what from.
	text string
	made context
}

// Need comes before a statement is sent. Once one has needed a given value, later ones get AnyGiven, since they may read its cursors.
// They get their whole text if they may fire its deferred triggers.
func (c *Contexts) Need(needs Needs) {
	if needs&(AnyGiven|Query) != 0 {
		c.lasting |= AnyGiven
	}
	if needs&Defers != 0 {
		c.lasting |= needs & Query
	}
	c.needs = c.lasting | needs&^Defers
}

// Needed reports whether the running statement has a context.
func (c *Contexts) Needed() bool { return c.needs != 0 }

// Text returns it, in the form that zoneproof.give_context takes. Assigned says that the transaction has written on some shard.
func (c *Contexts) Text(query string, of Connection, assigned bool, newID func() uint64) string {
	if c.transaction == 0 {
		c.transaction = newID()
	}
	needs := c.needs
	if needs&ShortQuery != 0 && len(query) <= maxShortQuery {
		needs |= Query
	} else if needs&Query == 0 {
		query = ""
	}
	if next := (context{needs, query, of, c.transaction, assigned}); next != c.made {
		c.made, c.text = next, next.text()
	}
	return c.text
}

type context struct {
	needs Needs
	query string
	Connection
	transaction uint64
	assigned    bool
}

func (c context) text() string {
	facts := struct {
		Transaction uint64      `json:"transaction"`
		Assigned    bool        `json:"assigned"`
		ClientAddr  *netip.Addr `json:"client_addr"`
		ClientPort  *uint16     `json:"client_port"`
		ServerAddr  *netip.Addr `json:"server_addr"`
		ServerPort  *uint16     `json:"server_port"`
		Own         []string    `json:"own,omitempty"`
	}{Transaction: c.transaction, Assigned: c.assigned}
	facts.ClientAddr, facts.ClientPort = split(c.Client)
	facts.ServerAddr, facts.ServerPort = split(c.Server)
	if c.needs&OwnAnswers != 0 {
		facts.Own = []string{"ids", "counters", "rest"}
	} else if c.needs&OwnCounters != 0 {
		facts.Own = []string{"views"}
	}
	line, _ := json.Marshal(facts) // none of those types fails
	if c.needs&Query == 0 {
		return string(line)
	}
	return string(line) + "\n" + c.query
}

// split gives nulls for a Unix socket, as PostgreSQL does.
func split(at netip.AddrPort) (*netip.Addr, *uint16) {
	if !at.IsValid() {
		return nil, nil
	}
	return new(at.Addr().Unmap().WithZone("")), new(at.Port())
}

// routerBits is the width of a router's index, which ends each of its ids.
const routerBits = 12

// idEpoch is long enough ago that every id is above 2^56, and so above any that a shard has given. Ids fit a bigint for 71 years from it.
var idEpoch = time.Date(2024, time.January, 1, 0, 0, 0, 0, time.UTC)

// TransactionIDs gives a router's ids for whole transactions. They rise, and follow its clock in microseconds, so
// they also rise through a restart, and among routers as far as their clocks agree.
type TransactionIDs struct{ last atomic.Int64 }

// Next takes the router's index, of which only the low bits count.
func (t *TransactionIDs) Next(router uint32, now time.Time) uint64 {
	const least = 1 << (56 - routerBits)
	for {
		last := t.last.Load()
		if next := max(last+1, now.Sub(idEpoch).Microseconds(), least); t.last.CompareAndSwap(last, next) {
			return uint64(next)<<routerBits | uint64(router%(1<<routerBits))
		}
	}
}
