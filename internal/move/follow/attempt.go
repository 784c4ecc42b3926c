package follow

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"zoneproof/internal/move"
	"zoneproof/internal/terse"
)

var errMoved = errors.New("the source has been cut over, and refuses writes. If you are sure that no cluster takes them in its place, run " +
	dropOwnSQL + " on it")

// attempt is a command's work from one connection to each side. Any error ends it.
type attempt struct {
	*command
	source  source
	cluster *cluster
	// sourceID is that of the move that the source belongs to, if any.
	sourceID string
	tables   []*table
	// stamp is from before the source's schema was last found to be the plan's.
	stamp string
	// mute is that of its streams.
	mute bool
}

func (c *command) try(ctx context.Context, work func(*attempt, context.Context) error) error {
	source, err := connectSource(ctx, c.Source)
	if err != nil {
		return err
	}
	defer source.close()
	cluster, err := connectCluster(ctx, c.URL)
	if err != nil {
		_, shut, _ := source.whose(ctx) // only to word the error
		c.undecided = c.undecided || shut && !c.connected
		return err
	}
	defer cluster.close()
	c.connected = true
	a := &attempt{command: c, source: source, cluster: cluster}
	return a.whileRouted(ctx, func(ctx context.Context) error {
		if err := inTurn(ctx, source.lock, cluster.takeTurn); err != nil || c.finished && cluster.id == "" {
			return err
		}
		if err := a.settle(ctx); err != nil {
			return err
		}
		return work(a, ctx)
	})
}

// settle makes sure that the two sides belong together, and that one of them takes writes.
func (a *attempt) settle(ctx context.Context) error {
	id, shut, err := a.source.whose(ctx)
	switch {
	case err != nil:
		return err
	case shut && id != a.cluster.id:
		warnings, err := a.source.tampered(ctx)
		return errors.Join(errMoved, err, terse.Choose(len(warnings) == 0, nil, errors.New(strings.Join(warnings, "\n"))))
	case id != "" && a.cluster.id != "" && id != a.cluster.id:
		return errors.New("the source and the cluster belong to different moves: check both URLs")
	case shut && a.cluster.stage != open:
		a.undecided = true
		if err := a.source.reopen(ctx); err != nil {
			return err
		}
		a.say.Println("A cut-over had stopped before the cluster took writes. The source takes them again.")
	}
	a.sourceID, a.undecided = id, false
	return nil
}

// prepare begins the move, or makes sure that it can go on.
func (a *attempt) prepare(ctx context.Context) (err error) {
	lacks := func(keys []move.Key) func(move.Key) bool {
		return func(k move.Key) bool { return !slices.Contains(keys, k) }
	}
	switch keys := a.cluster.plan.Keys; {
	case a.cluster.id == "" && a.sourceID != "":
		return errors.New("another cluster follows this source. To end that, run this with --abandon")
	case a.cluster.id == "":
		p, err := a.vet(ctx, a.source)
		if err != nil {
			return err
		}
		if err := a.cluster.begin(ctx, p); err != nil {
			return err
		}
	case a.sourceID == "" && a.cluster.stage != makingTables:
		return errors.New("the cluster was following another source: check both URLs, or " + startOver)
	case len(a.Keys) > 0 && (slices.ContainsFunc(a.Keys, lacks(keys)) || slices.ContainsFunc(keys, lacks(a.Keys))):
		return errors.New("the move began with other --shard and --reference flags: leave them out, or " + startOver)
	}
	if a.mute, err = a.source.takesUsForAStandby(ctx); err != nil {
		return err
	}
	a.stamp, a.tables, err = a.inspect(ctx, a.source)
	return err
}

func (a *attempt) follow(ctx context.Context) error {
	if a.cluster.stage == open {
		return a.finish(ctx)
	}
	return a.watched(ctx, []check{giveWay}, func(ctx context.Context) error {
		for {
			if err := a.applying(ctx, func(changes *applier) error { return changes.applyUntil(ctx, endless) }); err != nil {
				return err
			}
		}
	})
}

// finish does what is left once the cluster takes writes.
func (a *attempt) finish(ctx context.Context) error {
	a.say.Println("The cluster takes writes, and the source refuses them. Point the application at the cluster.")
	err := inTurn(ctx, a.source.unpublish, a.addBolts, a.validate)
	for _, sql := range a.cluster.plan.Afterwards {
		if err == nil {
			a.say.Println(sql)
			err = a.cluster.exec(ctx, sql)
		}
	}
	var left, passed []string
	if err == nil {
		left, err = a.emptyViews(ctx)
	}
	if err == nil {
		passed, err = a.source.tampered(ctx)
	}
	if err == nil {
		a.finished = true
		err = a.cluster.exec(ctx, dropOwnSQL)
	}
	if err != nil {
		return fmt.Errorf("%w\nThe cluster takes writes. Run the same command again, to drop the slot and validate the foreign keys", err)
	}
	left = append(left, passed...)
	a.say.Println(terse.Choose(len(left) == 0, "The move is complete.", "The move has ended, but leaves you this:\n  "+strings.Join(left, "\n  ")))
	return nil
}

func (a *attempt) abandon(ctx context.Context) error {
	switch {
	case a.cluster.stage == open:
		return errors.New("the cluster already takes writes, which the source lacks: finish with --cut-over")
	case a.cluster.id == "" && a.sourceID == "":
		a.say.Println("No move is under way.")
		return nil
	}
	if err := inTurn(ctx, a.source.unpublish, a.removeShutters); err != nil {
		return err
	}
	if a.cluster.id != "" {
		if err := a.cluster.exec(ctx, move.ForgetSteps+"; "+dropOwnSQL); err != nil {
			return err
		}
	}
	a.say.Println("The source is as it was before the move. The cluster keeps what was loaded, without triggers and foreign keys: drop that before you start over.")
	return nil
}
