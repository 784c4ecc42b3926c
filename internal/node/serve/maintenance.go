package serve

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"zoneproof/internal/node/schema"
	"zoneproof/internal/wire"
)

// confineMaintenance comes before VACUUM and its like. They run the functions of indexes, and commit
// with no seal. But they work in read-only transactions, where those functions can change nothing.
// Only the creation or the drop of an index does not, so a build confines itself once it has begun.
func (j queuing) confineMaintenance() {
	for i := range j.Steps {
		if j.vetMaintenance(j.Steps[i].SQL); !j.ok() {
			return
		}
	}
	for i := range j.Steps {
		if definesIndex(j.Steps[i].SQL) {
			return
		}
		j.queueWrites(j.setAsideUnfinished(j.Steps[i].SQL)...)
	}
	j.queueOwn(ownPart, "", schema.Call{SQL: "SET default_transaction_read_only = on"})
	j.exchange(ownPart) // the statement must begin its own transaction
}

// standsAlone is true of VACUUM and its like, which can share no pipeline, since that would be a block. A router's queries around them can.
func (j *job) standsAlone(step *wire.Step) bool {
	return j.maintenance && !strings.HasPrefix(step.SQL, "SELECT ")
}

// finishBuild writes what such a build could not. It uses the same backend, so no failover can come between.
func (j *job) finishBuild() {
	mark, due := j.key.MarkBuilt(j.failure)
	if !due || !j.maintenance || j.refusal != nil {
		return
	}
	j.failure = nil
	j.queueWrites(mark)
	j.exchange(ownPart)
}

// queueWrites gives calls a transaction of their own, whatever modes the client's would have.
func (j *job) queueWrites(calls ...schema.Call) {
	if len(calls) == 0 {
		return
	}
	for _, call := range slices.Concat([]schema.Call{{SQL: "BEGIN ISOLATION LEVEL READ COMMITTED READ WRITE"}}, calls, []schema.Call{{SQL: "COMMIT"}}) {
		j.queueOwn(ownPart, "", call)
	}
}

// definesIndex knows such maintenance by its first keyword. A SELECT is one of the router's own steps of it.
func definesIndex(sql string) bool {
	scanned, _ := pg.Scan(sql) // it has no tokens if it fails
	for _, token := range scanned.GetTokens() {
		if kind := token.GetToken(); kind != pg.Token_SQL_COMMENT && kind != pg.Token_C_COMMENT {
			return kind == pg.Token_CREATE || kind == pg.Token_DROP || kind == pg.Token_SELECT
		}
	}
	return false
}
