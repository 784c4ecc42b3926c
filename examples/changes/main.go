// Changes follows one shard's change stream with an ordinary PostgreSQL driver.
//
//	go run ./examples/changes URL SHARD [POSITION]
package main

import (
	"context"
	"encoding/json"
	"fmt"
	"log"
	"os"
	"strings"

	"github.com/jackc/pgx/v5"
)

func main() {
	if len(os.Args) < 3 {
		log.Fatal("usage: changes URL SHARD [POSITION]")
	}
	position := "" // the oldest change retained; "snapshot" gives the stored rows first
	if len(os.Args) > 3 {
		position = os.Args[3]
	}
	log.Fatal(follow(context.Background(), os.Args[1], os.Args[2], position))
}

func follow(ctx context.Context, url, shard, position string) error {
	conn, err := pgx.Connect(ctx, url)
	if err != nil {
		return err
	}
	for {
		var lines string
		err := conn.QueryRow(ctx, "SELECT * FROM zoneproof.changes($1, $2, 'moves')", shard, position).Scan(&position, &lines, nil)
		if err != nil {
			return fmt.Errorf("resume after %q, on any router: %w", position, err)
		}
		for line := range strings.Lines(lines) {
			var change struct {
				Table, Op         string
				Key, After, Moved json.RawMessage
			}
			if err := json.Unmarshal([]byte(line), &change); err != nil {
				return err
			}
			if change.Moved == nil { // or else the row has only changed shards
				fmt.Printf("%s %s %s %s\n", change.Op, change.Table, change.Key, change.After)
			}
		}
		// A real consumer stores the position here, with what it made of the lines.
	}
}
