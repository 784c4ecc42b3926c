//go:build ignore

// This is the queues' test's shop for River, which golang-migrate sets up. See queues_test.go.
// It is built with river.mod, so that the product depends on neither.
package main

import (
	"bufio"
	"context"
	"embed"
	"errors"
	"fmt"
	"log"
	"os"

	"github.com/golang-migrate/migrate/v4"
	_ "github.com/golang-migrate/migrate/v4/database/pgx/v5"
	"github.com/golang-migrate/migrate/v4/source/iofs"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"
	"github.com/riverqueue/river"
	"github.com/riverqueue/river/riverdriver/riverpgxv5"
	"github.com/riverqueue/river/rivermigrate"
)

//go:embed migrations
var migrations embed.FS

type mail struct{ Order int }

func (mail) Kind() string { return "mail" }

func must[T any](value T, err error) T {
	check(err)
	return value
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

// migrator connects anew, since it holds an advisory lock while it runs.
func migrator() *migrate.Migrate {
	return must(migrate.NewWithSourceInstance("iofs", must(iofs.New(migrations, "migrations")), "pgx5:///"))
}

func main() {
	ctx := context.Background()
	m := migrator()
	check(m.Up())
	check(errors.Join(m.Close()))

	pool := must(pgxpool.New(ctx, ""))
	driver, workers := riverpgxv5.New(pool), river.NewWorkers()
	must(must(rivermigrate.New(driver, nil)).Migrate(ctx, rivermigrate.DirectionUp, nil))
	river.AddWorker(workers, river.WorkFunc(func(ctx context.Context, job *river.Job[mail]) error {
		_, err := pool.Exec(ctx, "INSERT INTO mails VALUES ('River', $1)", job.Args.Order)
		return err
	}))
	client := must(river.NewClient(driver, &river.Config{
		Queues: map[string]river.QueueConfig{river.QueueDefault: {MaxWorkers: 4}}, Workers: workers,
	}))
	check(client.Start(ctx))

	fmt.Println("open")
	for input := bufio.NewScanner(os.Stdin); input.Scan(); {
		var order int
		var end string
		must(fmt.Sscan(input.Text(), &order, &end))
		fmt.Println(checkOut(ctx, pool, client, order, end) == nil)
	}
	check(client.Stop(ctx))

	m = migrator()
	check(m.Down())
	check(m.Up())
}

func checkOut(ctx context.Context, pool *pgxpool.Pool, client *river.Client[pgx.Tx], order int, end string) error {
	tx, err := pool.Begin(ctx)
	if err != nil {
		return err
	}
	defer tx.Rollback(ctx)
	if _, err := tx.Exec(ctx, "INSERT INTO orders VALUES ('River', $1)", order); err != nil {
		return err
	}
	if _, err := client.InsertTx(ctx, tx, mail{order}, nil); err != nil || end == "ROLLBACK" {
		return err
	}
	return tx.Commit(ctx)
}
