package audit

import (
	"bytes"
	"context"
	"fmt"
	"strings"
)

const (
	allAccounts = "SELECT " + columns + " FROM accounts"
	oneAccount  = allAccounts + " WHERE k = $1"
	plainSum    = "SELECT sum(balance)::bigint FROM accounts"
)

var reads = []work{
	{"read", readOne},
	{"reads in a block", func(a *attempt) error { return a.block("BEGIN", a.readSeveral) }},
}

// wideReads use several shards in one statement, each by another kind of plan.
var wideReads = []work{
	{"read all", readAll(allAccounts)},
	{"read all in order", readAll(allAccounts + " ORDER BY balance, k")},
	{"read some", func(a *attempt) error {
		keys := a.someAccounts(4)
		return a.read(keys, allAccounts+" WHERE k = ANY ($1)", keys)
	}},
	{"read a union", func(a *attempt) error {
		keys := a.someAccounts(3)
		return a.read(keys, oneAccount+" UNION ALL "+allAccounts+" WHERE k = $2 UNION ALL "+allAccounts+" WHERE k = $3", keys[0], keys[1], keys[2])
	}},
	{"read by a cursor", func(a *attempt) error {
		return a.block("BEGIN; DECLARE c CURSOR FOR "+allAccounts, func() error {
			err := a.read(a.accounts, "FETCH ALL c")
			if err == nil {
				a.Results[0].Start = a.Start // its snapshot is that of DECLARE
			}
			return err
		})
	}},
	{"read by COPY", copyOut},
	{"sum", func(a *attempt) error { return a.sum(plainSum) }},
	{"sum of groups", func(a *attempt) error {
		return a.sum("SELECT sum(s)::bigint FROM (SELECT sum(balance) s FROM accounts GROUP BY v % 3) groups")
	}},
	{"sum of subqueries", func(a *attempt) error {
		return a.sum("SELECT ("+plainSum+" WHERE k = $1) + ("+plainSum+" WHERE k <> $1)", a.someAccounts(1)[0])
	}},
	{"sum in a block", func(a *attempt) error {
		return a.block("BEGIN READ ONLY", func() error { return inOrder(a.readSeveral, func() error { return a.sum(plainSum) }) })
	}},
}

var replicaReads = []work{
	{"replica read", readOne},
	{"replica read of all", readAll(allAccounts)},
	{"replica reads in a block", func(a *attempt) error { return a.block("BEGIN READ ONLY", a.readSeveral) }},
}

func readOne(a *attempt) error { return a.readRow("accounts", a.someAccounts(1)[0]) }

func (a *attempt) readRow(table string, key int64) error {
	return a.read([]int64{key}, "SELECT "+columns+" FROM "+table+" WHERE k = $1", key)
}

func (a *attempt) readSeveral() error {
	one := func() error { return readOne(a) }
	return inOrder(one, one, one)
}

func readAll(sql string) func(*attempt) error {
	return func(a *attempt) error { return a.read(a.accounts, sql) }
}

func (a *attempt) sum(sql string, args ...any) error {
	result := Result{Span: Span{Start: a.now()}, Sum: new(int64)}
	err := a.conn.QueryRow(a.ctx, sql, args...).Scan(result.Sum)
	if err == nil {
		a.record(result)
	}
	return err
}

func copyOut(a *attempt) error {
	var text bytes.Buffer
	if _, err := a.conn.PgConn().CopyTo(a.ctx, &text, "COPY accounts TO STDOUT"); err != nil {
		return err
	}
	rows, err := parseCopy(text.String())
	if err != nil {
		return err
	}
	a.record(Result{Span: Span{Start: a.Start}, Rows: rows})
	return a.expectKeys(rows, a.accounts)
}

func parseCopy(text string) (rows []Row, err error) {
	for line := range strings.Lines(text) {
		var row Row
		if _, err := fmt.Sscan(line, &row.Key, &row.Version, &row.Writer, &row.Balance); err != nil {
			return nil, wrongAnswer("COPY gave %.200q", line)
		}
		rows = append(rows, row)
	}
	return rows, nil
}

// writeThenReadReplica carries a write's token to another session, as a cookie would.
func writeThenReadReplica(ctx context.Context, c *client) {
	via := c.primary()
	wrote := c.send(ctx, via, pick(c.random, []work{increments[0], transfers[0]}))
	if wrote.Outcome == Committed {
		c.send(ctx, &c.replica, pick(c.random, tokenReads(wrote, tokenOf(via))))
	}
}

func tokenOf(via *connection) string { return via.conn.PgConn().ParameterStatus("zoneproof.token") }

func (a *attempt) setToken(wrote *Request, token string) error {
	a.tokenOf = wrote.ID
	return a.exec("SET zoneproof.token = '" + strings.ReplaceAll(token, "'", "''") + "'")
}

func tokenReads(wrote *Request, token string) []work {
	readWritten := func(a *attempt) error {
		if err := a.setToken(wrote, token); err != nil {
			return err
		}
		return a.read(wrote.Writes, allAccounts+" WHERE k = ANY ($1)", wrote.Writes)
	}
	return []work{
		{"read with a token", readWritten},
		{"read with a token set in a block", func(a *attempt) error {
			return a.block("BEGIN READ ONLY", func() error {
				return inOrder(func() error { return a.readRow("accounts", wrote.Writes[0]) }, func() error { return readWritten(a) })
			})
		}},
	}
}
