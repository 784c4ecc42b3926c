// Pgx is the drivers' test's client for pgx and its pool.
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"reflect"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"
)

const (
	events = 20
	sell   = "UPDATE pgx_seats SET sold = sold + 1 WHERE event = $1"
)

func must[T any](value T, err error) T {
	if err != nil {
		log.Panic(err)
	}
	return value
}

func expect(got, want any) {
	if !reflect.DeepEqual(got, want) {
		log.Panicf("got %v, want %v", got, want)
	}
}

func main() {
	ctx := context.Background()
	pool := must(pgxpool.New(ctx, ""))
	column := func(sql string, args ...any) []int64 {
		return must(pgx.CollectRows(must(pool.Query(ctx, sql, args...)), pgx.RowTo[int64]))
	}
	must(pool.Exec(ctx, `CREATE TABLE pgx_seats (event bigint PRIMARY KEY, sold bigint DEFAULT 0);
		SELECT zoneproof.shard_table('pgx_seats', 'event')`))
	rows := pgx.CopyFromSlice(events, func(i int) ([]any, error) { return []any{i}, nil })
	expect(must(pool.CopyFrom(ctx, pgx.Identifier{"pgx_seats"}, []string{"event"}, rows)), int64(events))
	var batch pgx.Batch
	for event := range events {
		batch.Queue(sell, event)
	}
	expect(pool.SendBatch(ctx, &batch).Close(), nil)
	expect(column("SELECT event FROM pgx_seats WHERE event = ANY ($1) ORDER BY event DESC", []int64{1, 2, 3}), []int64{3, 2, 1})

	tx := must(pool.Begin(ctx))
	must(tx.Exec(ctx, sell, 1))
	fmt.Println("fail over")
	must(fmt.Scan(new(string)))
	lost, _ := errors.AsType[*pgconn.PgError](tx.Commit(ctx))
	expect(lost.Code, "40001")
	expect(pgx.BeginFunc(ctx, pool, func(tx pgx.Tx) error {
		_, err := tx.Exec(ctx, sell, 1)
		return err
	}), nil)
	expect(column("SELECT sum(sold)::bigint FROM pgx_seats"), []int64{events + 1})
	expect(pool.Stat().NewConnsCount(), int64(1))
	fmt.Println("passed")
}
