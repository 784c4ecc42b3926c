// Pgxpool is the pools' test's shop for pgxpool. See pools_test.go.
package main

import (
	"context"
	"fmt"
	"io"
	"log"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"
)

const buyers, pause = 8, 25 * time.Millisecond

func main() {
	shop, url, limit := os.Args[1], os.Args[2], time.Hour
	pool, err := pgxpool.New(context.Background(), url)
	if strings.Contains(url, "load_balance_hosts") { // there is no front door
		limit = 2 * time.Second
		pool, err = pgxpool.New2(context.Background(), url, pgxpool.Options{})
	}
	if err != nil {
		log.Fatal(err)
	}
	var closed atomic.Bool
	var all sync.WaitGroup
	for buyer := range buyers {
		all.Go(func() {
			for n := 0; !closed.Load(); n++ {
				key, start, failures := fmt.Sprint(shop, "-", buyer), time.Now(), 0
				for ; checkOut(pool, limit, key, n) != nil; failures++ {
					time.Sleep(pause)
				}
				fmt.Println(key, n, time.Since(start).Milliseconds(), failures)
				time.Sleep(pause)
			}
		})
	}
	_, _ = io.Copy(io.Discard, os.Stdin)
	closed.Store(true)
	all.Wait()
}

func checkOut(pool *pgxpool.Pool, limit time.Duration, buyer string, n int) error {
	ctx, cancel := context.WithTimeout(context.Background(), limit)
	defer cancel()
	return pgx.BeginFunc(ctx, pool, func(tx pgx.Tx) error {
		tag, err := tx.Exec(ctx, "INSERT INTO orders VALUES ($1, $2) ON CONFLICT DO NOTHING", buyer, n)
		if err == nil && tag.RowsAffected() == 1 {
			_, err = tx.Exec(ctx, "INSERT INTO charges VALUES ($1, $2)", buyer, n)
		}
		return err
	})
}
