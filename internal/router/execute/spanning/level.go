package spanning

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/router/execute/executor"
	"zoneproof/internal/wire"
)

var foreignKinds = []wire.ObligationKind{wire.DeletedKey, wire.ChangedKey, wire.ReferredKey}

// level is what foreign keys ask for after a statement's rows, or after the actions of the level before.
type level struct {
	checks  []*check
	actions []*loss
}

// check is all that one foreign key must look for.
type check struct {
	*foreignKey
	// keys may be deferred, and restricted may not.
	keys       doubts
	restricted []string
}

// loss is the keys that parents have lost in one way, and whose children must change.
type loss struct {
	*foreignKey
	lost []wire.Obligation
}

func newLevel(s *executor.Env, batches []batch) (l level, _ error) {
	for _, b := range batches {
		c := l.checkOf(b.constraint)
		if c == nil {
			f, err := keptKey(s, b.constraint)
			if err != nil {
				return l, err
			}
			c = &check{foreignKey: f, keys: doubts{}}
			l.checks = append(l.checks, c)
		}
		if action := c.actionOn(b.kind); action == noAction || action == restrict {
			c.add(b, action)
		} else if i := slices.IndexFunc(l.actions, func(a *loss) bool { return a.id == c.id && a.lost[0].Kind == b.kind }); i >= 0 {
			l.actions[i].lost = append(l.actions[i].lost, b.list...)
		} else {
			l.actions = append(l.actions, &loss{c.foreignKey, b.list})
		}
	}
	return l, nil
}

func (l *level) checkOf(id uint32) *check {
	if i := slices.IndexFunc(l.checks, func(c *check) bool { return c.id == id }); i >= 0 {
		return l.checks[i]
	}
	return nil
}

// mayPrevent reports whether the actions, had they come sooner, might have removed the row that an error is about.
func (l *level) mayPrevent(err error) bool {
	e, ok := errors.AsType[*pgconn.PgError](err)
	return ok && isForeignKeys(e) && slices.ContainsFunc(l.actions, func(a *loss) bool { return slices.Contains(a.Reaches, e.TableName) })
}

func (c *check) add(b batch, how action) {
	for _, o := range b.list {
		if key, _ := keysOf(o); how == restrict {
			c.restricted = append(c.restricted, key)
		} else {
			c.keys.add(key, doubt{shard: b.shard, removed: b.kind != wire.ReferredKey})
		}
	}
}

// run fails for a violation. With inTurn, it also fails if there may have been one earlier in the statement.
func (c *check) run(s *executor.Env, inTurn bool) error {
	if err := c.restrict(s, c.restricted); err != nil || len(c.keys) == 0 {
		return err
	}
	if c.later {
		return deferChecks(s, c.id, c.keys)
	}
	var earlier error
	if inTurn {
		if earlier = c.requireNeverDangled(s); !errors.Is(earlier, errTooLate) {
			return earlier
		}
	}
	return cmp.Or(c.verify(s, c.keys), earlier)
}

// requireNeverDangled fails unless each key that a row has got has a parent, which it locks, and each that a parent has lost has no child.
func (c *check) requireNeverDangled(s *executor.Env) error {
	referred, removed := doubts{}, slices.Clone(c.restricted)
	if !c.later {
		referred = maps.Clone(c.keys)
	}
	for key, d := range referred {
		if d.removed {
			removed = append(removed, key)
			delete(referred, key)
		}
	}
	orphans, err := c.lockParents(s, referred)
	child := ""
	if err == nil {
		child, err = c.firstReferred(s, removed)
	}
	if err == nil && (len(orphans) > 0 || child != "") {
		return errTooLate
	}
	return err
}
