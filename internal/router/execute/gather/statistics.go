package gather

import (
	"zoneproof/internal/router/activity"
	"zoneproof/internal/router/execute/executor"
	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/router/stats"
	"zoneproof/internal/wire"
)

var errSizesInDDL = pgmsg.Unsupported("reading sizes or sequences' values after DDL in the same transaction is not supported",
	"Commit first, or ask each shard by adding zoneproof.shards() to FROM.")

// Statistics returns a statement's text with the cluster's statistics written into it.
func Statistics(s *executor.Env, held *executor.Holding, p *plan.Plan, sql string) (string, error) {
	if !p.Gathers() {
		return sql, nil
	}
	acting, _ := s.Acting() // a role that only the backend can check is no operator
	asker := &stats.Asker{Fleet: s.Fleet, Viewer: activity.Viewer{Role: s.Role().Name, Operator: acting.Operator()}, PID: s.PID(), Out: &s.Out}
	if s.Activity() != nil {
		asker.Address = s.Activity().Address
	}
	earlier := held.Bytes()
	grow := func(bytes int) error {
		if bytes > wire.MaxMessageBytes {
			return pgmsg.PastLimit("bytes for a statement and the statistics that it reads", wire.MaxMessageBytes, "Name each view of statistics once, in a WITH query.")
		}
		return s.Hold(held, earlier+bytes)
	}
	return p.WithGathered(sql, grow, func(source plan.Source) ([]byte, error) {
		switch {
		case source == plan.OwnPID || source == plan.OwnAddress:
			return asker.Gather(s.Interrupt.Ctx, source)
		case !source.OfSessions() && s.View.Map().Shards() == 1:
			return nil, nil
		case source == plan.Increments: // the shard knows them
			return []byte("{}"), nil
		case (source == plan.Sizes || source == plan.Sequences) && s.Tx.DDL():
			return nil, errSizesInDDL
		}
		if err := s.Co.Flush(); err != nil { // what came before it may take locks or write
			return nil, err
		}
		if source == plan.Sequences {
			return lastValues(s)
		}
		if source == plan.Signals || source == plan.ResetStatements {
			s.OnTold(func(notice string) {
				asker.Out = &s.Out // the portal may run in a later round
				asker.Act(s.Interrupt.Ctx, notice)
			})
		}
		s.Out.FlushIfDue()
		s.Interrupt.Watch()
		return asker.Gather(s.Interrupt.Ctx, source)
	})
}

// Describable returns a text with the statement's parameters and columns.
func Describable(p *plan.Plan, sql string) string {
	if !p.Gathers() {
		return sql
	}
	sql, _ = p.WithGathered(sql, func(int) error { return nil }, func(source plan.Source) ([]byte, error) { // nothing fails
		if source == plan.Statements || source == plan.ResetStatements { // no shard has these on its path
			return []byte("null"), nil
		}
		return nil, nil
	})
	return sql
}
