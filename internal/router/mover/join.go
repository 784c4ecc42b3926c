package mover

import (
	"context"
	"crypto/rand"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"zoneproof/internal/chans"
	"zoneproof/internal/footprint"
	"zoneproof/internal/panics"
	"zoneproof/internal/router/fleet"
	"zoneproof/internal/stop"
	"zoneproof/internal/terse"
	"zoneproof/internal/wire"
)

// joinPatience is how long a join is tried again, and holdTries how often one try holds the cluster's writers.
const joinPatience, holdTries = 30 * time.Second, 3

var (
	errDrawers   = errors.New("a transaction that has used a sequence or a reference table is staying open")
	errVersions  = errors.New("the shards' catalogs differ")
	errAbsent    = errors.New("a shard joins only while every node is up")
	errJoinFate  = errors.New("the join's commit was interrupted")
	errNotListed = errors.New("this router's topology lists no such shard: add it first")
)

// join has a listed shard join (rule 36). If it has, each shard that has since lost its part repeats that.
func join(ctx context.Context, f *fleet.Fleet, args *arguments) (*Report, error) {
	learn := func() { f.CatalogAfter(ctx, 0, f.Catalog().Version) }
	learn()
	args.shards = f.Map().Shards() + 1
	shard, maxHold, checkOnly, accepts := args.shard("shard"), args.maxHold(), args.flag("check_only"), args.flag("accept_refusals")
	if args.err != nil {
		return nil, args.err
	}
	for began := time.Now(); ; {
		tried, j := time.Now(), &joining{fleet: f, shard: shard, name: rand.Text(), maxHold: maxHold, acceptsRefusals: accepts, checkOnly: checkOnly}
		err := j.findParts(ctx)
		if err == nil && checkOnly {
			if err = j.check(ctx); err == nil {
				return reportOf(), nil
			}
		} else if err == nil && j.parts == nil {
			f.Reconcile(ctx) // a shard must repeat its lost steps before the caller's next DDL
			learn()
			return reportOf(), nil
		}
		if err == nil {
			err = j.try(ctx)
		}
		if err != nil && (failureOf(err).Lasting || time.Since(began) > joinPatience || !chans.Sleep(ctx, max(time.Since(tried), 5*shortestPause))) {
			return nil, err
		}
	}
}

// joining is one try at a join. Unless it commits, it leaves every shard as it was.
type joining struct {
	fleet   *fleet.Fleet
	shard   int
	name    string
	maxHold time.Duration
	// acceptsRefusals lets a second shard join though some code will then be refused.
	acceptsRefusals bool
	checkOnly       bool
	// parts lists the shards that it changes. That is one alone if again is set, as in a [wire.JoinCall].
	parts []int
	again bool
}

func (j *joining) findParts(ctx context.Context) error {
	joined, err := j.fleet.CountShards(ctx, 0, wire.ReadMap{})
	j.again = j.shard < joined
	for shard := 0; !j.again && shard <= j.shard; shard++ {
		j.parts = append(j.parts, shard)
	}
	ctx, cancel := context.WithTimeout(ctx, joinPatience)
	defer cancel()
	for shard := 0; err == nil && j.parts == nil && shard <= j.shard; shard++ {
		var answer wire.Answer
		if answer, err = j.fleet.Ask(ctx, shard, wire.Call{ReadMap: &wire.ReadMap{}}); err == nil && answer.OwnMap.Joined <= j.shard {
			j.parts = []int{shard}
		}
	}
	return err
}

// check begins the join on the shards that there are, and gives it up. The new one need not be listed.
func (j *joining) check(ctx context.Context) error {
	if j.again {
		return nil
	}
	j.parts = j.parts[:j.shard]
	defer j.abandon(ctx, j.parts...)
	return j.begin(ctx)
}

// begin has each shard look for obstacles. No DDL can make another until the join is over.
func (j *joining) begin(ctx context.Context) error {
	if !j.again && !j.fleet.ReachesAll() {
		return errAbsent
	}
	begun, err := j.tellAll(ctx, wire.JoinCall{Op: wire.BeginJoin})
	switch {
	case err != nil || j.again:
		return err
	case slices.ContainsFunc(begun[:j.shard], func(b *wire.Joined) bool { return b.Version != begun[0].Version }):
		return errVersions
	case j.shard == 1 || j.checkOnly:
		return j.foresee(begun[0])
	}
	return nil
}

func (j *joining) try(ctx context.Context) error {
	if j.shard >= len(j.fleet.Topology().Shards) {
		return errNotListed
	}
	defer j.abandon(ctx, j.parts...)
	err := j.begin(ctx)
	if err != nil {
		return err
	}
	if j.parts[0] == j.shard {
		defer j.abandon(ctx, 0)
		_, err = j.tell(ctx, 0, wire.JoinCall{Op: wire.BeginLending})
	}
	if err == nil && slices.Contains(j.parts, j.shard) {
		err = j.furnish(ctx)
	}
	if err != nil {
		return err
	}
	stop.At(stop.AfterCopy)
	reached, err := j.stopDraws(ctx)
	if err != nil {
		return err
	}
	stop.At(stop.AfterHold)
	return j.commit(ctx, terse.Choose(j.again, nil, reached))
}

func (j *joining) abandon(ctx context.Context, shards ...int) {
	_, _ = j.tellEach(ctx, shards, wire.JoinCall{Op: wire.AbandonJoin}) // parts also end with their links, and with time
}

// furnish gives the new shard the roles, the schema and the reference tables.
func (j *joining) furnish(ctx context.Context) error {
	defer j.keepParts(ctx)()
	drawn, err := j.tell(ctx, 0, wire.JoinCall{Op: wire.DrawBlueprint})
	if err != nil {
		return err
	}
	if _, err := j.tell(ctx, j.shard, wire.JoinCall{Op: wire.BuildSchema, Blueprint: drawn.Blueprint}); err != nil {
		return err
	}
	for after := (*wire.CopiedRows)(nil); ; {
		taken, err := j.tell(ctx, 0, wire.JoinCall{Op: wire.TakeCopies, Rows: after})
		if err != nil {
			return err
		}
		if taken.Rows == nil {
			return j.compare(ctx)
		}
		if _, err := j.tell(ctx, j.shard, wire.JoinCall{Op: wire.PutCopies, Rows: taken.Rows}); err != nil {
			return err
		}
		after = &wire.CopiedRows{Table: taken.Rows.Table, Last: taken.Rows.Last}
	}
}

// keepParts has them outlast the building of a large schema.
func (j *joining) keepParts(ctx context.Context) (end func()) {
	const interval = 10 * time.Second
	ctx, cancel := context.WithCancel(ctx)
	var keeping sync.WaitGroup
	keeping.Go(func() {
		for chans.Sleep(ctx, interval) {
			_, _ = j.tellEach(ctx, append([]int{0}, j.parts...), wire.JoinCall{Op: wire.KeepJoin}) // a later call finds any that is lost
		}
	})
	return func() {
		cancel()
		keeping.Wait()
	}
}

func (j *joining) compare(ctx context.Context) error {
	answers, err := j.tellEach(ctx, []int{0, j.shard}, wire.JoinCall{Op: wire.DigestContent})
	if err != nil {
		return err
	}
	old, built := answers[0].Digests, answers[1].Digests
	if old[wire.ComparesMeanings] != built[wire.ComparesMeanings] {
		return errAbsent
	}
	for _, name := range slices.AppendSeq(slices.Sorted(maps.Keys(old)), maps.Keys(built)) {
		if old[name] != built[name] {
			return shardError{j.shard, &wire.Moved{Failure: "it would differ from shard 0 in the " + name, Lasting: true}}
		}
	}
	return nil
}

// stopDraws returns how far each shard's sequences have got, once none can get further.
func (j *joining) stopDraws(ctx context.Context) ([]string, error) {
	for range holdTries {
		since := time.Now()
		if _, err := j.tellAll(ctx, wire.JoinCall{Op: wire.HoldDraws, MaxHold: j.maxHold}); err != nil {
			return nil, err
		}
		answers, err := j.tellAll(ctx, wire.JoinCall{Op: wire.StopDraws})
		if err != nil {
			return nil, err
		}
		var reached []string
		for _, answer := range answers {
			reached = append(reached, answer.Reached)
		}
		if !slices.Contains(reached, "") {
			return reached, nil
		}
		if _, err := j.tellAll(ctx, wire.JoinCall{Op: wire.ResumeDraws}); err != nil {
			return nil, err
		}
		chans.Sleep(ctx, 2*time.Since(since))
	}
	return nil, errDrawers
}

func (j *joining) commit(ctx context.Context, reached []string) error {
	tx := j.fleet.Across(j.parts, &footprint.Everything)
	answers, err := j.tellAll(ctx, wire.JoinCall{Op: wire.PrepareJoin, GID: tx.GID, Reached: reached, At: wire.MomentOf(time.Now())})
	if err != nil {
		tx.Abort(ctx)
		return err
	}
	for _, answer := range answers {
		tx.Stamp = max(tx.Stamp, answer.Stamp)
	}
	if fate, _ := tx.Commit(ctx, &fleet.Ticket{Arrived: time.Now()}); fate != wire.Applied {
		return errJoinFate // the catalog shows whether it has joined
	}
	return nil
}

func (j *joining) tellAll(ctx context.Context, call wire.JoinCall) ([]*wire.Joined, error) {
	return j.tellEach(ctx, j.parts, call)
}

func (j *joining) tellEach(ctx context.Context, shards []int, call wire.JoinCall) ([]*wire.Joined, error) {
	var group errgroup.Group
	answers := make([]*wire.Joined, len(shards))
	for i, shard := range shards {
		group.Go(panics.Guard(func() (err error) {
			answers[i], err = j.tell(ctx, shard, call)
			return err
		}))
	}
	return answers, group.Wait()
}

func (j *joining) tell(ctx context.Context, shard int, call wire.JoinCall) (*wire.Joined, error) {
	call.Part, call.Shard, call.Again = j.name, j.shard, j.again
	answer, err := callOnce(ctx, j.fleet, shard, wire.Call{Join: &call})
	if err != nil {
		return nil, err
	}
	return answer.Joined, nil
}
