package onsale

import (
	"context"
	"fmt"
	"slices"
)

// capacity is more admissions than any sale can sell.
const capacity = 1 << 40

var tables = []struct{ name, columns string }{
	{"onsale_events", `event_id bigint PRIMARY KEY, capacity bigint NOT NULL, remaining bigint NOT NULL`},
	{"onsale_seats", `event_id bigint, id bigint, state text NOT NULL, performance bigint NOT NULL, PRIMARY KEY (event_id, id)`},
	{"onsale_orders", `event_id bigint, id bigint, attempt bigint NOT NULL, seat_id bigint NOT NULL, buyer bigint, PRIMARY KEY (event_id, id)`},
}

var (
	findSchema  = &statement{"find_schema", `SELECT 1 FROM pg_catalog.pg_namespace WHERE nspname = 'zoneproof'`}
	findBuyers  = &statement{"find_buyers", `SELECT 1 FROM pg_catalog.pg_attribute WHERE attrelid = 'onsale_orders'::regclass AND attname = 'buyer'`}
	findGlobal  = &statement{"find_global", `SELECT pronargs::bigint FROM pg_catalog.pg_proc WHERE proname = 'global_index' AND pronamespace::regnamespace::text = 'zoneproof'`}
	listShards  = &statement{"list_shards", `SELECT 1 FROM zoneproof.shards()`}
	findShard   = &statement{"find_shard", `SELECT zoneproof.shard_of($1::bigint)`}
	insertEvent = &statement{"insert_event", `INSERT INTO onsale_events (event_id, capacity, remaining)
		VALUES ($1, $2, $2) ON CONFLICT DO NOTHING`}
	insertSeats = &statement{"insert_seats", `INSERT INTO onsale_seats (event_id, id, state, performance)
		SELECT $1, g, 'free', 0 FROM generate_series(1, $2) g ON CONFLICT DO NOTHING`}
	selectOrders = &statement{"select_orders", `SELECT id, attempt, seat_id FROM onsale_orders WHERE event_id = $1`}
)

func (s *seller) detect(c *conn, _ int) error {
	found, err := c.query(findSchema)
	s.sale.Zoneproof = len(found) > 0
	return err
}

// stock creates the tables, unless an earlier sale did, and this sale's events.
func (s *seller) stock(ctx context.Context) error {
	if err := s.persist(ctx, 1, s.createTables); err != nil {
		return err
	}
	return s.persist(ctx, len(s.events), s.createEvent)
}

func (s *seller) createTables(c *conn, _ int) error {
	if s.cfg.TablesExist {
		return nil
	}
	for _, table := range tables {
		columns := table.columns
		if s.cfg.Furnished {
			columns += ", " + furnishings[table.name]
		}
		err := c.command(fmt.Sprintf("CREATE TABLE IF NOT EXISTS %s (%s)", table.name, columns))
		if err == nil && s.sale.Zoneproof {
			err = c.command(fmt.Sprintf("SELECT zoneproof.shard_table('%s', 'event_id')", table.name))
		}
		if err != nil {
			return fmt.Errorf("create %s: %w", table.name, err)
		}
	}
	if err := furnish(c); err != nil {
		return err
	}
	return s.prepareBuyers(c)
}

// prepareBuyers adds the column of buyers to a table that an earlier release made, and its indexes if the sale needs it.
func (s *seller) prepareBuyers(c *conn) error {
	found, err := c.query(findBuyers)
	if err == nil && len(found) == 0 {
		err = c.command("ALTER TABLE onsale_orders ADD COLUMN IF NOT EXISTS buyer bigint")
	}
	if err != nil || s.cfg.Lookups == 0 {
		return err
	}
	if err := c.command("CREATE INDEX IF NOT EXISTS onsale_orders_buyer ON onsale_orders (buyer)"); err != nil {
		return err
	}
	if found, err = c.query(findGlobal); err != nil || len(found) == 0 { // release 0.1.0 and PostgreSQL have none
		return err
	}
	kind := ""
	if found[0] > 2 { // its arguments, of which release 0.3.1 has two
		kind = fmt.Sprintf(", async => %t", !s.cfg.SyncIndex)
	}
	if found, err = c.query(listShards); err != nil || len(found) == 1 { // it could only name that shard
		return err
	}
	return c.command("SELECT zoneproof.global_index('onsale_orders', 'buyer'" + kind + ")")
}

func (s *seller) createEvent(c *conn, rank int) error {
	e := &s.events[rank]
	if s.sale.Zoneproof {
		shard, err := c.queryExactly(1, findShard, e.id)
		if err != nil {
			return fmt.Errorf("find an event's shard: %w", err)
		}
		e.shard = int(shard[0])
	}
	if _, err := c.query(insertEvent, e.id, capacity); err != nil {
		return fmt.Errorf("insert an event: %w", err)
	}
	if _, err := c.query(insertSeats, e.id, seatsPerEvent); err != nil {
		return fmt.Errorf("insert an event's seats: %w", err)
	}
	return nil
}

// finalState reads every event from its primary.
func (s *seller) finalState(ctx context.Context) ([]EventState, error) {
	states := make([]EventState, len(s.events))
	err := s.persist(ctx, len(s.events), func(c *conn, rank int) (err error) {
		states[rank], err = readEvent(c, s.events[rank].id)
		states[rank].Shard = s.events[rank].shard
		return err
	})
	if err != nil {
		return nil, err
	}
	return states, nil
}

// readEvent reads in one snapshot, since a commit in doubt may still be applied meanwhile.
func readEvent(c *conn, id int64) (EventState, error) {
	state := EventState{Event: id}
	if err := c.command("BEGIN ISOLATION LEVEL REPEATABLE READ"); err != nil {
		return state, err
	}
	counter, err := c.query(selectCounter, id)
	if err != nil {
		return state, err
	}
	state.Versions = slices.Clone(counter)
	seats, err := c.query(selectSeats, id, 1, seatsPerEvent)
	if err != nil {
		return state, err
	}
	state.Versions = append(state.Versions, seats...)
	orders, err := c.query(selectOrders, id)
	if err != nil {
		return state, err
	}
	for row := orders; len(row) >= 3; row = row[3:] {
		state.Orders = append(state.Orders, Order{ID: row[0], Attempt: row[1], Seat: row[2]})
	}
	return state, c.command("COMMIT")
}
