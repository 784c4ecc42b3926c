package audit

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"hash/fnv"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
)

// consumer reads one shard's change stream, and keeps the lines of the round's tables.
type consumer struct {
	routers routers
	moves   bool
	schema  string
	shard   int
	// after is where the next call starts.
	after string
	// marker is the highest that has arrived.
	marker     int64
	deliveries []Delivery
}

// callsPerConnection is how often, on average, a consumer moves to another router and goes back a little.
const callsPerConnection = 200

// readUntil reads on, through any faults, until done says to stop.
func (c *consumer) readUntil(ctx context.Context, done func() bool) error {
	for !done() {
		err := c.routers.persist(ctx, func(ctx context.Context, conn *pgx.Conn) error {
			c.goBack()
			for calls := rand.IntN(2 * callsPerConnection); calls >= 0 && !done(); calls-- {
				if err := c.call(ctx, conn); err != nil {
					return err
				}
			}
			return nil
		})
		if err != nil {
			return fmt.Errorf("read the changes of shard %d after %q: %w", c.shard, c.after, err)
		}
	}
	return nil
}

// goBack starts a delivery a few lines before the end of the last, as after a consumer's crash.
func (c *consumer) goBack() {
	if len(c.deliveries) > 0 {
		if lines := c.deliveries[len(c.deliveries)-1].Lines; len(lines) > 0 {
			c.after = lines[max(0, len(lines)-1-rand.IntN(20))].Position
		}
	}
	c.deliveries = append(c.deliveries, Delivery{After: c.after})
}

func (c *consumer) call(ctx context.Context, conn *pgx.Conn) error {
	next, lines, err := readChanges(ctx, conn, c.shard, c.after, c.moves)
	if err != nil {
		return err
	}
	delivery := &c.deliveries[len(c.deliveries)-1]
	for text := range strings.Lines(lines) {
		if err := c.take(delivery, text); err != nil {
			return err
		}
	}
	c.after = next
	return nil
}

// readChanges asks for moves only if there are any, since earlier releases know of none.
func readChanges(ctx context.Context, conn *pgx.Conn, shard int, after string, moves bool) (next, lines string, err error) {
	if moves {
		err = conn.QueryRow(ctx, "SELECT * FROM zoneproof.changes($1, $2, 'moves')", shard, after).Scan(&next, &lines, nil)
	} else {
		err = conn.QueryRow(ctx, "SELECT * FROM zoneproof.changes($1, $2)", shard, after).Scan(&next, &lines)
	}
	return next, lines, err
}

// change is a line of a stream, as the contract describes it.
type change struct {
	Shard               int
	Position, Table, Op string
	Last, Snapshot      bool
	Tenure              int64
	Moved               *struct{}
	Key                 Row
	After               struct {
		Row
		ID int64
	}
}

// parseChange leaves the name of one of this schema's tables bare.
func parseChange(text, schema string, shard int) (c change, err error) {
	// Another schema's rows may have columns of these names, and of other types.
	var foreign *json.UnmarshalTypeError
	if err := json.Unmarshal([]byte(text), &c); err != nil && !errors.As(err, &foreign) || c.Shard != shard {
		return c, wrongAnswer("the stream has the line %.200q", text)
	}
	c.Table = strings.TrimPrefix(c.Table, schema+".")
	return c, nil
}

func (c change) isRecorded() bool { return c.Op != "schema" && slices.Contains(recorded, c.Table) }

func (c *consumer) take(delivery *Delivery, text string) error {
	if !strings.Contains(text, c.schema) {
		return nil
	}
	change, err := parseChange(text, c.schema, c.shard)
	if err != nil {
		return err
	}
	if change.Table == "markers" {
		c.marker = max(c.marker, change.After.ID)
	}
	hash := fnv.New64a()
	_, _ = hash.Write([]byte(text)) // never fails
	line := Line{Position: change.Position, Last: change.Last, Tenure: change.Tenure, Moved: change.Moved != nil, Hash: hash.Sum64()}
	switch {
	case change.isRecorded() && change.Op == "delete":
		line.Row, line.Deleted = change.Key, true
	case change.isRecorded():
		line.Row = change.After.Row
	case change.Last:
		line.Other = true
	default:
		return nil
	}
	delivery.Lines = append(delivery.Lines, line)
	return nil
}

func (c *consumer) readToMarker(ctx context.Context, marker int64) error {
	ctx, cancel := context.WithTimeout(ctx, persistence)
	defer cancel()
	return c.readUntil(ctx, func() bool { return c.marker >= marker })
}
