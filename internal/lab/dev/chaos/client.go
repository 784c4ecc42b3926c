package chaos

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/pgsql"
)

// askTimeout outlasts the usual pause of a router.
const askTimeout = 30 * time.Second

const deadlock = "40P01"

// retryable are the errors that a fault may cause.
var retryable = []string{"40001", "08007", "53300", "57P03"}

// told is what a client heard of a commit.
type told int

const (
	refused told = iota
	inDoubt
	sold
)

func toldBy(err error) told {
	switch {
	case err == nil:
		return sold
	case pgsql.State(err) == "40001":
		return refused
	}
	return inDoubt
}

// unexpected is nil unless a router sent an error that no fault excuses.
func unexpected(err error) error {
	if code := pgsql.State(err); code != "" && !slices.Contains(retryable, code) {
		return fmt.Errorf("an unexpected error, seen at %s: %w", time.Now().Format(stampLayout), err)
	}
	return nil
}

// judge compares what was heard of each transaction with how many of its parts exist.
func judge(what string, heard []told, found map[string]int, parts int) error {
	for id, outcome := range heard {
		switch count := found[fmt.Sprint(id)]; {
		case count != 0 && count != parts:
			return fmt.Errorf("%s %d is torn: %d of its %d parts exist", what, id, count, parts)
		case count == 0 && outcome == sold:
			return fmt.Errorf("%s %d was committed, and is lost", what, id)
		case count != 0 && outcome == refused:
			return fmt.Errorf("%s %d was refused, and yet applied", what, id)
		}
	}
	return nil
}

// execute runs statements one by one, and returns the rows of the last.
func execute(ctx context.Context, conn *pgconn.PgConn, statements ...string) (rows [][][]byte, _ error) {
	for _, statement := range statements {
		results, err := conn.Exec(ctx, statement).ReadAll()
		if err != nil {
			return nil, err
		}
		rows = results[0].Rows
	}
	return rows, nil
}

// ask is execute on a connection of its own.
func ask(ctx context.Context, url string, statements ...string) ([][][]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	conn, err := pgconn.Connect(ctx, url)
	if err != nil {
		return nil, err
	}
	defer func() { _ = conn.Close(ctx) }()
	return execute(ctx, conn, statements...)
}
