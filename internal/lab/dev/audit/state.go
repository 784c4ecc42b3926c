package audit

import (
	"cmp"
	"fmt"
	"strings"
	"time"
)

// stateChecks look at what a session or a transaction keeps, while its backends and routers change.
var stateChecks = []work{
	{"setting and prepared statement", keepState},
	{"one time on every shard", inBlock((*attempt).compareTimes)},
	{"one id on every shard", inBlock(compareIDs)},
	{"one start in a simple query", compareStarts},
}

// keepState also requires that a session has no other's setting, and that its time never goes back.
func keepState(a *attempt) error {
	defer hangUp(a.conn) // so that every request begins with no setting
	const show = "SELECT coalesce(current_setting('audit.owner', true), ''), now() FROM posters WHERE k = $1"
	var last time.Time
	look := func(want, sql string, args ...any) error {
		var owner string
		before := last
		err := a.conn.QueryRow(a.ctx, sql, args...).Scan(&owner, &last)
		return cmp.Or(err, expect(owner, want, "the setting"), expect(last.Before(before), false, fmt.Sprint(last, " is before ", before)))
	}
	err := inOrder(
		func() error { return look("", show, a.poster()) },
		func() error { return a.exec(fmt.Sprint("SET audit.owner = ", a.ID)) },
		func() error { return a.exec("PREPARE mine (bigint) AS " + show) })
	for i := 0; i < 30 && err == nil && sleep(a.ctx, 20*ms); i++ {
		err = look(fmt.Sprint(a.ID), fmt.Sprintf("EXECUTE mine (%d)", pick(a.random, a.counters["posters"])))
	}
	return err
}

func compareIDs(a *attempt) error {
	var first string
	for _, key := range a.shuffleAnchors() {
		id, err := a.text(insertReceipt+" RETURNING pg_current_xact_id()::text", key, a.ID)
		first = cmp.Or(first, id)
		if err := cmp.Or(err, expect(id, first, "the transaction's id")); err != nil {
			return err
		}
	}
	return nil
}

func compareStarts(a *attempt) error {
	var sql strings.Builder
	for _, key := range a.counters["posters"] {
		fmt.Fprintf(&sql, "SELECT (SELECT statement_timestamp() FROM posters WHERE k = %d);", key)
	}
	results, err := a.conn.PgConn().Exec(a.ctx, sql.String()).ReadAll()
	for i := 1; i < len(results) && err == nil; i++ {
		err = expect(string(results[i].Rows[0][0]), string(results[0].Rows[0][0]), "statement_timestamp()")
	}
	return err
}
