package bench

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"
)

const (
	sellSQL = "UPDATE items SET sold = sold + 1 WHERE key = $1 AND id = $2 RETURNING body"
	readSQL = "SELECT body FROM items WHERE key = $1 AND id = $2"
	// costlySellSQL takes its shard about a millisecond.
	costlySellSQL = "UPDATE items SET sold = sold + 1 WHERE key = $1 AND id = $2 AND (SELECT count(*) FROM generate_series(1, 10000)) > 0 RETURNING body"
)

// item is a row of the small table.
type item struct{ key, id int }

func anyItem(keys []int) item { return item{keys[pick(len(keys))-1], pick(smallRows)} }

// statement is about one item, and returns its body.
type statement struct {
	sql string
	item
}

func (s statement) run(ctx context.Context, conn *pgx.Conn) (sells int, _ error) {
	var body string
	if err := conn.QueryRow(ctx, s.sql, s.key, s.id).Scan(&body); err != nil {
		return 1, err // which, for all that is known, it did
	}
	if want := itemText(s.key, s.id); body != want {
		return 0, fmt.Errorf("wrong answer: %.20q in place of %.20q", body, want)
	}
	if s.sql == readSQL {
		return 0, nil
	}
	return 1, nil
}

// interactive sends BEGIN, each statement and COMMIT after the answer to the last.
func interactive(statements ...statement) try {
	return func(ctx context.Context, conn *pgx.Conn) (sells int, _ error) {
		tx, err := conn.Begin(ctx)
		if err != nil {
			return 0, err
		}
		for _, s := range statements {
			sold, err := s.run(ctx, conn)
			if sells += sold; err != nil {
				return sells, errors.Join(err, tx.Rollback(ctx))
			}
		}
		return sells, tx.Commit(ctx)
	}
}

// checkouts sell one of the keys' items each.
func checkouts(keys []int) func() try {
	return func() try { return interactive(statement{sellSQL, anyItem(keys)}) }
}

// lone requests are one statement each.
func lone(sql string, keys []int) func() try {
	return func() try { return statement{sql, anyItem(keys)}.run }
}

// keysByShard is for laying out an experiment. No client is told.
func (t *trial) keysByShard(ctx context.Context) ([][]int, error) {
	conn, err := pgx.Connect(ctx, t.ours.urls[0])
	if err != nil {
		return nil, err
	}
	defer func() { _ = conn.Close(ctx) }()
	keys := make([][]int, t.shards)
	for key := 1; key <= smallKeys; key++ {
		var shard int
		if err := conn.QueryRow(ctx, fmt.Sprintf("SELECT zoneproof.shard_of(%d::bigint)", key)).Scan(&shard); err != nil {
			return nil, err
		}
		keys[shard] = append(keys[shard], key)
	}
	return keys, nil
}
