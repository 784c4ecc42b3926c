package ddl

import (
	"slices"
	"strings"

	"zoneproof/internal/catalog"
	"zoneproof/internal/router/txn"
)

// askAhead puts the questions that follow nearly all DDL in one query, since each answer must pass the gate while the DDL holds its locks.
// Shards of the previous revision must be able to answer them.
func (a *agreement) askAhead(ddl string) error {
	a.ahead = map[string][]string{}
	if len(a.Tx.Shards()) < 2 {
		// A lone shard can't disagree. It can have lost a unique index, but only of a table that has a global one.
		if !slices.ContainsFunc(a.Catalog().Relations, func(r catalog.Relation) bool { return len(r.Indexes) > 0 }) {
			a.ahead[numberingSQL] = []string{"[]"}
		}
		return nil
	}
	queries := []string{revisionSQL, numberingSQL, storedObjectsSQL + txn.RecentlyDefined, conversionsSQL}
	if mayRebuild.MatchString(ddl) {
		queries = append(queries, a.Tx.OfProcess(indexesSQL))
	}
	taken, err := a.Co.AskEach("SELECT (" + strings.Join(queries, "), (") + ")")
	if err != nil {
		return err
	}
	for _, answers := range taken {
		for i, value := range answers.Rows()[0] {
			a.ahead[queries[i]] = append(a.ahead[queries[i]], string(value))
		}
	}
	return nil
}
