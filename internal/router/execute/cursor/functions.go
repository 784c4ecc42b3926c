package cursor

import (
	"slices"

	"zoneproof/internal/pgsql"
	"zoneproof/internal/router/execute/executor"
	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/router/txn"
	"zoneproof/internal/sql/effect"
	"zoneproof/internal/wire"
)

// A function may open a cursor on any shard where it runs, and each shard numbers its unnamed cursors alike.

var (
	errCursorTwice = pgmsg.Unsupported("using a cursor whose name functions have opened on several shards is not supported",
		"Pass each function a cursor name of its own, or close one cursor before you open the next.")
	errCursorElsewhere = pgmsg.Unsupported("code that uses a cursor which it has not opened is not supported while one is open on another shard",
		"Send FETCH as a statement of its own, or close the other shards' cursors first.")
)

// isClients is a condition on a cursor's name.
var isClients = "OPERATOR(pg_catalog.<>) ALL (ARRAY['', " + pgsql.Literal(txn.QueryPortal) + "])"

// AnyIsOpen asks the transaction's shards.
func AnyIsOpen(s *executor.Env) (bool, error) {
	having, err := shardsWith(s, isClients)
	return len(having) > 0, err
}

func isNamed(name string) string { return "OPERATOR(pg_catalog.=) " + pgsql.Literal(name) }

// IsOpen asks them for one.
func IsOpen(s *executor.Env, name string) (bool, error) {
	having, err := shardsWith(s, isNamed(name))
	return len(having) > 0, err
}

// NamesOn lists the cursors and portals that the transaction has on a shard, once its statements have run.
func NamesOn(s *executor.Env, shard int) (names []string, err error) {
	if err := s.Co.Flush(); err != nil {
		return nil, err
	}
	output, err := askNames(s, shard, isClients)
	for _, row := range output.Rows() {
		names = append(names, string(row[0]))
	}
	return names, err
}

// FindFunctions returns the one shard that has a cursor, or any if none does.
func FindFunctions(s *executor.Env, name string) (int, error) {
	last := s.AnyShard()
	if s.Tx.Only(last) {
		return last, nil
	}
	having, err := shardsWith(s, isNamed(name))
	switch {
	case len(having) > 1:
		return 0, errCursorTwice
	case len(having) == 1:
		return having[0], err
	}
	return last, err
}

// CheckFetchesInCode refuses code that could miss the cursor that it was given, or take its own shard's for it.
func CheckFetchesInCode(s *executor.Env, p *plan.Plan, at *txn.Place) error {
	several := len(at.Shards) > 1
	if !p.Has(effect.Fetches) || !several && s.Tx.Only(at.Only()) {
		return nil
	}
	having, err := shardsWith(s, isClients)
	if slices.ContainsFunc(having, func(shard int) bool { return several || shard != at.Only() }) {
		return errCursorElsewhere
	}
	return err
}

// shardsWith asks the transaction's shards whether they have one whose name meets a condition.
func shardsWith(s *executor.Env, condition string) (having []int, err error) {
	if err := s.Co.Flush(); err != nil {
		return nil, err
	}
	for _, shard := range executor.Where(s.AllShards(), s.Tx.IsOpen) {
		if has, err := IsOn(s, shard, condition); err != nil {
			return nil, err
		} else if has {
			having = append(having, shard)
		}
	}
	return having, nil
}

// IsOn asks one shard whether it has a cursor whose name meets a condition.
func IsOn(s *executor.Env, shard int, condition string) (bool, error) {
	output, err := askNames(s, shard, condition)
	return len(output.Rows()) > 0, err
}

func askNames(s *executor.Env, shard int, condition string) (pgmsg.Answers, error) {
	return s.Co.Ask(txn.Question{Step: wire.Step{SQL: "SELECT name FROM pg_catalog.pg_cursor() WHERE name " + condition}, Shard: shard})
}
