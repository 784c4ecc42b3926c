package audit

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
)

// queries have answers that the client can work out, whatever the other clients write meanwhile.
var queries = []work{
	{"page of a sorted list", func(a *attempt) error {
		skip := a.random.IntN(len(a.accounts) - 2)
		return a.readInOrder(a.accounts[skip:skip+3], fmt.Sprint(allAccounts, " ORDER BY k LIMIT 3 OFFSET ", skip))
	}},
	{"list by a column that changes", func(a *attempt) error {
		if err := a.read(a.accounts, allAccounts+" ORDER BY balance DESC"); err != nil {
			return err
		}
		return expect(slices.IsSortedFunc(a.Results[0].Rows, func(x, y Row) int { return cmp.Compare(y.Balance, x.Balance) }), true, "sorted")
	}},
	{"aggregates", func(a *attempt) error {
		got, err := a.text("SELECT concat_ws(' ', count(*), count(DISTINCT k), min(k), max(k), avg(balance)::int) FROM accounts")
		return cmp.Or(err, expect(got, fmt.Sprint(len(a.accounts), len(a.accounts), slices.Min(a.accounts), slices.Max(a.accounts), 0), "aggregates"))
	}},
	{"join by key", func(a *attempt) error {
		return a.read(a.accounts, "SELECT a.* FROM holdings h JOIN accounts a ON a.k = h.account WHERE h.k = $1", pick(a.random, a.anchors))
	}},
	{"rows returned in the source's order", func(a *attempt) error {
		return a.readInOrder(a.shuffleAnchors(), a.insertReceipts()+" RETURNING "+columns)
	}},
	{"serials of several statements", inBlock(func(a *attempt) error {
		for _, key := range a.shuffleAnchors() {
			if err := a.draw("receipts", insertReceipt+" RETURNING number", key, a.ID); err != nil {
				return err
			}
		}
		return a.expectRising()
	})},
}

func expect[T comparable](got, want T, what string) error {
	if got != want {
		return wrongAnswer("%s: got %v, and not %v", what, got, want)
	}
	return nil
}

func (a *attempt) text(sql string, args ...any) (value string, err error) {
	err = a.conn.QueryRow(a.ctx, sql, args...).Scan(&value)
	return value, err
}

func (a *attempt) readInOrder(keys []int64, sql string) error {
	rows, err := a.query(sql)
	if err == nil && !slices.EqualFunc(rows, keys, func(row Row, key int64) bool { return row.Key == key }) {
		return wrongAnswer("got %+v, and not the keys %v in that order", rows, keys)
	}
	return err
}

// shuffleAnchors makes them the keys that the request writes.
func (a *attempt) shuffleAnchors() []int64 {
	for _, shard := range a.random.Perm(len(a.anchors)) {
		a.Writes = append(a.Writes, a.anchors[shard])
	}
	return a.Writes
}

// insertReceipts has a row for each key that the request writes.
func (a *attempt) insertReceipts() string {
	var values []string
	for _, key := range a.Writes {
		values = append(values, fmt.Sprintf("(%d, 0, %d, 0)", key, a.ID))
	}
	return "INSERT INTO receipts VALUES " + strings.Join(values, ", ")
}

func sendAndDeleteParcels(ctx context.Context, c *client) {
	if wrote := c.send(ctx, c.primary(), pick(c.random, parcelWrites)); wrote.Outcome == Committed {
		c.send(ctx, c.primary(), deleteParcels(wrote))
	}
	sleep(ctx, c.upTo(200*ms))
}

func deleteParcels(wrote *Request) work {
	return work{"delete by a global index, rolled back", inBlock(func(a *attempt) error {
		return cmp.Or(a.read(wrote.Writes, "DELETE FROM parcels WHERE writer = $1 RETURNING "+columns, wrote.ID), errRollBack)
	})}
}

var fillings = []work{{"sharding a table that has rows", shardFilledTable}}

func shardFilledTable(a *attempt) error {
	const rows = 600
	table := fmt.Sprint("filled_", a.ID)
	count := func(where string, args ...any) error {
		got, err := a.text("SELECT concat_ws(' ', count(*), sum(k)) FROM "+table+where, args...)
		return cmp.Or(err, expect(got, fmt.Sprint(rows, rows*(rows+1)/2), table+where))
	}
	var keys []int64
	for key := range int64(rows) {
		keys = append(keys, key+1)
	}
	return inOrder(
		func() error { return a.exec("CREATE TABLE " + table + " (k bigint)") },
		func() error { return a.exec(fmt.Sprintf("INSERT INTO %s SELECT generate_series(1, %d)", table, rows)) },
		func() error { return a.exec("SELECT zoneproof.shard_table('" + table + "', 'k')") },
		func() error { return count("") },
		func() error { return count(" WHERE k = ANY ($1)", keys) },
		func() error { return a.exec("DROP TABLE " + table) })
}
