package spanning

import (
	"errors"
	"maps"
	"slices"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/router/execute/executor"
	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/sql/effect"
)

// PostgreSQL runs deferred checks and deferred triggers in the order in which they were queued. A router checks before
// all the triggers at a commit, and after them at SET CONSTRAINTS. This file refuses where that may have changed the answer.

var errMender = pgmsg.Unsupported("a deferred foreign key that spans shards cannot be checked in turn with a deferred trigger that may mend it",
	"Store the parent, or delete the referring row, in an ordinary statement or an immediate trigger.")

func queuesMender(p *plan.Plan) bool {
	return p.Has(effect.Defers) && p.Has(effect.MendsKeys) && p.Has(effect.KeysInTurn)
}

func noteMender(s *executor.Env, queued bool) {
	if queued {
		s.Co.Obligations().NoteMender()
	}
}

// excuseByMenders is given the error of a deferred check.
func excuseByMenders(s *executor.Env, commits bool, err error) error {
	violation, ok := errors.AsType[*pgconn.PgError](err)
	if !ok || !commits || !isForeignKeys(violation) || !s.Co.Obligations().Menders().Queued {
		return err
	}
	refusal := *errMender
	refusal.Detail = violation.Detail
	return &refusal
}

// pending returns the deferred keys of each foreign key.
func pending(s *executor.Env) map[uint32]doubts {
	d, _ := s.Co.Obligations().Deferred().(*deferred)
	return d.all()
}

// violatedBeforeMenders comes before a statement. It returns the foreign keys that only a trigger which fires out of turn could save.
func violatedBeforeMenders(s *executor.Env, p *plan.Plan) (ids []uint32, _ error) {
	if p.Kind != plan.SetConstraints && !p.Has(effect.SetsConstraints) || !s.Co.Obligations().Menders().Late {
		return nil, nil
	}
	doubted := pending(s)
	for _, id := range slices.Sorted(maps.Keys(doubted)) {
		f, err := foreignKeyOf(s, id)
		if err == nil && f != nil {
			err = f.verifyDeferred(s, doubted[id])
		}
		if isViolation(err) || errors.Is(err, errOldSnapshot) {
			ids = append(ids, id)
		} else if err != nil {
			return nil, final(err)
		}
	}
	return ids, nil
}

// requireStillDeferred follows that statement's checks.
func requireStillDeferred(s *executor.Env, violated []uint32) error {
	if slices.ContainsFunc(violated, func(id uint32) bool { return pending(s)[id] == nil }) {
		return errMender
	}
	return nil
}
