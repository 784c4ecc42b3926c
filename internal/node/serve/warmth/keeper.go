package warmth

import (
	"cmp"
	"context"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"zoneproof/internal/cpu"
	"zoneproof/internal/link"
	"zoneproof/internal/node/serve/backend"
)

const (
	// round is how often a Keeper expects to be called.
	round = time.Second
	// The bounds of how many backends are kept. Each takes about 2 MB.
	fewest, most = 8, 64
	// A backlog needs more than are usually held, since each transaction takes longer on full cores.
	backlogFactor = 2
	// Each round may take warmingTime for each idle core, counting between fewestIdle and mostIdle. That lets all
	// the seats of a machine warm at once, and takes little from one that is only just keeping up.
	warmingTime          = round / 8
	fewestIdle, mostIdle = 0.25, 2
	// A primary that had no news is left alone for so long.
	askingInterval  = 4 * round
	statementMemory = time.Minute
)

// Keeper warms one node's pool. Only Wanted may be called concurrently.
type Keeper struct {
	pool   *backend.Pool
	wanted atomic.Int64

	statements []learned
	// latest is the highest number that a statement has had.
	latest  uint64
	askAt   time.Time
	machine cpu.Account
}

// learned is a statement that every backend should plan. One that is forgotten gets a new number if it
// comes back, since backends that were opened meanwhile count as having planned all lower ones.
type learned struct {
	Statement
	number    uint64
	mentioned time.Time
}

// NewKeeper makes a Keeper that knows no statements yet.
func NewKeeper(pool *backend.Pool) *Keeper { return &Keeper{pool: pool} }

// Wanted is how many backends a busy shard's seat should keep.
func (k *Keeper) Wanted() int { return min(max(int(k.wanted.Load()), fewest), most) }

// Usual is how many backends the shard's clients usually hold at their busiest.
func (k *Keeper) Usual() int { return int(k.wanted.Load()) / backlogFactor }

// Learn takes the primary's repertoire, and reports whether it had news.
func (k *Keeper) Learn(r Repertoire) (news bool) {
	latest, wanted := k.latest, k.Wanted()
	// It falls slowly, since a new primary's tally is still that of a replica.
	k.wanted.Store(int64(max(backlogFactor*r.Backends, wanted-1)))
	// For the same reason, statements stay for a while after their last mention.
	now, earlier := time.Now(), k.statements
	k.statements = nil
	for _, statement := range r.Statements {
		if i := slices.IndexFunc(earlier, func(known learned) bool { return known.Statement == statement }); i >= 0 {
			k.statements = append(k.statements, learned{statement, earlier[i].number, now})
			earlier = slices.Delete(earlier, i, i+1)
		} else {
			k.latest++
			k.statements = append(k.statements, learned{statement, k.latest, now})
		}
	}
	earlier = slices.DeleteFunc(earlier, func(known learned) bool { return now.Sub(known.mentioned) > statementMemory })
	k.statements = append(k.statements, earlier[:min(len(earlier), commonStatements)]...)
	return k.latest > latest || k.Wanted() > wanted+wanted/4
}

// Repeat has every backend plan every statement again.
func (k *Keeper) Repeat() {
	k.latest++
	for i := range k.statements {
		k.statements[i].number = k.latest
	}
}

// AskPrimary is a replica's way to Learn.
func (k *Keeper) AskPrimary(ctx context.Context, dial func(context.Context, link.Purpose) (net.Conn, error)) {
	if time.Now().Before(k.askAt) {
		return
	}
	if r, err := ask(ctx, dial); err != nil || !k.Learn(r) {
		k.askAt = time.Now().Add(askingInterval)
	}
}

// Roles has the role of each common statement.
func (k *Keeper) Roles() (roles []string) {
	for _, statement := range k.statements {
		roles = append(roles, statement.Role)
	}
	return roles
}

// Sequence is one that a common statement draws from, if there is any.
func (k *Keeper) Sequence() (name string) {
	for _, statement := range k.statements {
		name = cmp.Or(name, statement.Sequence)
	}
	return name
}

// Round is what one round of warming needs of its node.
type Round struct {
	// Spec describes new backends, which take the Roles in turn.
	Spec  backend.Spec
	Roles []string
	// Room is the most backends that there may be.
	Room int
	// Calm says that the node serves, and that no client waits for it.
	Calm func() bool
	// Rehearse plans some statements on a backend, and reports whether that is still fit for use.
	Rehearse func(b *backend.Conn, statements []Statement) bool
}

// Warm has the idle backends catch up with the repertoire, and then adds more, for as long as the machine can spare.
func (k *Keeper) Warm(r Round) (err error) {
	usage, wanted := k.machine.Since(nil), min(k.Wanted(), r.Room)
	if usage.Busy > cpu.FullShare*usage.Cores {
		wanted = min(wanted, fewest) // a backlog raises the peaks, and warming for those would lengthen it
	}
	idle := min(max(usage.Cores-usage.Busy, fewestIdle), mostIdle)
	for end := time.Now().Add(time.Duration(idle * float64(warmingTime))); time.Now().Before(end) && r.Calm(); {
		b, open := k.pool.TakeUnrehearsed(r.Spec, k.latest, wanted)
		if b == nil {
			if open >= wanted || len(r.Roles) == 0 || open >= fewest && cpu.Busy() > cpu.FullShare {
				return nil
			}
			r.Spec.Role = r.Roles[open%len(r.Roles)]
			if b, err = k.pool.Open(r.Spec); err != nil {
				return err
			}
		}
		if !r.Rehearse(b, k.newTo(b)) {
			k.pool.Discard(b)
			return nil
		}
		b.Rehearsed = k.latest
		k.pool.Put(b)
	}
	return nil
}

func (k *Keeper) newTo(b *backend.Conn) (statements []Statement) {
	for _, statement := range k.statements {
		if statement.number > b.Rehearsed && statement.Role == b.Role() {
			statements = append(statements, statement.Statement)
		}
	}
	return statements
}
