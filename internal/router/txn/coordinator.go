package txn

import (
	"net/netip"
	"time"

	"zoneproof/internal/builtin"
	"zoneproof/internal/owners"
	"zoneproof/internal/router/emulate/advisory"
	"zoneproof/internal/router/emulate/clock"
	"zoneproof/internal/router/emulate/dynamic"
	"zoneproof/internal/router/emulate/guc"
	"zoneproof/internal/router/emulate/sequence"
	"zoneproof/internal/router/emulate/usertype"
	"zoneproof/internal/router/globalindex"
	"zoneproof/internal/router/resume"
	"zoneproof/internal/router/share"
	"zoneproof/internal/router/snapshot"
	"zoneproof/internal/router/token"
	"zoneproof/internal/wire"
)

// Shared holds what the transactions of one router share.
type Shared struct {
	fleet   Cluster
	codec   *token.Codec
	referee *share.Referee
	config  *guc.Shared
	types   usertype.Map
	inCode  dynamic.Names
	commits snapshot.Counts
	ids     builtin.TransactionIDs
	levels  sequence.Levels
	hangUps hangUps
	openers *wideOpeners
	// inquiries are about the commits of other routers.
	inquiries *resume.Inquiries
}

// NewShared returns that of a router whose transactions run on a cluster.
func NewShared(c Cluster) *Shared {
	codec := token.NewCodec(c.Topology(), c.Settled)
	codec.Orphaned, codec.Map = c.Orphaned, c.Map
	codec.Vouches = c
	codec.Shards = func() int { return max(len(c.Topology().Shards), c.Map().Shards()) }
	return &Shared{
		fleet: c, codec: codec, referee: share.New(len(c.Topology().Shards)), config: guc.NewShared(), inquiries: resume.NewInquiries(c.AskPrimary),
		openers: newWideOpeners(),
	}
}

// Levels are those of the interleaved sequences.
func (sh *Shared) Levels() *sequence.Levels { return &sh.levels }

// Portals are the client's. They are made and dropped by the layer above, but last only as long as
// the transaction or the savepoint in which they were made.
type Portals interface {
	// Serial counts the portals ever made, and DropAfter drops those made since it had a value.
	Serial() uint64
	DropAfter(serial uint64)
	// Changes counts the changes of names made while a pipeline was pending, and Revert takes back all but the first few.
	Changes() int
	Revert(keep int)
	// Movable reports whether no portal would be missed if the next steps ran on another backend.
	Movable(next []wire.Step) bool
	// Committing comes before a commit, and Ended after any transaction.
	Committing()
	Ended(committed bool)
}

// Coordinator runs one client's transactions, one after another.
type Coordinator struct {
	// irrevocable says that Irrevocably is running.
	irrevocable bool
	*Shared
	*State
	portals Portals
	origin
	heard heard
	clock.Keeper
	dynamic.Guard
	usertype.Translator
	snapshots
	// outdated is the last map that has misrouted a request, and been replaced.
	outdated *owners.Map
}

// NewCoordinator returns one for a client. Start must come before its other methods.
func (sh *Shared) NewCoordinator(of *State, portals Portals, host netip.Addr) *Coordinator {
	co := &Coordinator{Shared: sh, State: of, portals: portals, origin: origin{host: host}}
	co.snapshots = snapshots{co: co}
	of.Interrupt.hangUps = &sh.hangUps
	of.token, of.Locks = sh.codec.NewSession(), advisory.New(lockSession{co})
	co.Keeper = clock.NewKeeper(clockHost{co}, &of.Tx.Clock)
	co.Guard = dynamic.NewGuard(dynamicHost{co}, &of.Tx.Dynamic, &of.Config, &sh.inCode)
	co.Translator = usertype.NewTranslator(typesHost{co}, &sh.types)
	of.Config.Attach(sh.config, co, of, &of.token)
	of.Lookups = globalindex.NewLookups(indexReader{co}, &sh.commits)
	return co
}

// Close ends all that the client has on shards, and waits for nothing.
func (co *Coordinator) Close() {
	co.Tx.abandon()
	defer co.Tx.levels.Rivalry.End()
	if p := co.lockPart(); p != nil {
		p.close()
	}
	co.referee.Close(time.Now(), &co.pooled)
}

// clockHost is a [clock.Host].
type clockHost struct{ *Coordinator }

func (h clockHost) HasPart(shard int) bool { return h.Tx.HasPart(shard) }

func (h clockHost) Explicit() bool { return h.Tx.explicit }

func (h clockHost) ForgetStart() { h.Tx.ForgetStart() }
