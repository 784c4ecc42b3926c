package main

import (
	"context"
	"fmt"
	"net/http"
	"strings"

	"github.com/jackc/pgx/v5"
)

// nameVenue writes every shard's copy of the venue, in one transaction.
func nameVenue(ctx context.Context, conn *pgx.Conn, r *http.Request) (name string, err error) {
	err = conn.QueryRow(ctx, "INSERT INTO venues VALUES ($1, $2) ON CONFLICT (id) DO UPDATE SET name = excluded.name RETURNING name",
		r.PathValue("venue"), r.FormValue("name")).Scan(&name)
	return name, err
}

func nameUser(ctx context.Context, conn *pgx.Conn, r *http.Request) (name string, err error) {
	err = conn.QueryRow(ctx, "INSERT INTO users VALUES ($1, $2) ON CONFLICT (id) DO UPDATE SET name = excluded.name RETURNING name",
		r.PathValue("user"), r.FormValue("name")).Scan(&name)
	return name, err
}

// openEvent puts an event's seats on sale.
func openEvent(ctx context.Context, conn *pgx.Conn, r *http.Request) (string, error) {
	event := r.PathValue("event")
	return "on sale", pgx.BeginFunc(ctx, conn, func(tx pgx.Tx) error {
		_, err := tx.Exec(ctx, "INSERT INTO events VALUES ($1, $2, $3) ON CONFLICT DO NOTHING", event, r.FormValue("venue"), r.FormValue("cents"))
		if err == nil {
			_, err = tx.Exec(ctx, "INSERT INTO seats (event, id) SELECT $1, generate_series(1, $2::smallint::int) ON CONFLICT DO NOTHING",
				event, r.FormValue("seats"))
		}
		return err
	})
}

// buy gives an order a seat. It looks the buyer up first, so that the transaction needs only the event's shard.
func buy(ctx context.Context, conn *pgx.Conn, r *http.Request) (seat string, err error) {
	var buyer int64
	if err := conn.QueryRow(ctx, "SELECT id FROM users WHERE id = $1", r.FormValue("buyer")).Scan(&buyer); err != nil {
		return "", err
	}
	err = pgx.BeginFunc(ctx, conn, func(tx pgx.Tx) (err error) {
		seat, err = sell(ctx, tx, r.PathValue("event"), r.PathValue("order"), buyer)
		return err
	})
	return seat, err
}

// sell starts with the order's unique key. If an earlier attempt is still on its
// way, this waits for its fate, and if it committed, gives its seat.
func sell(ctx context.Context, tx pgx.Tx, event, order string, buyer int64) (seat string, err error) {
	err = tx.QueryRow(ctx, `INSERT INTO orders VALUES ($1, $2, $3) ON CONFLICT (event, id) DO UPDATE SET seat = orders.seat
		RETURNING coalesce(seat::text, '')`, event, order, buyer).Scan(&seat)
	if err != nil || seat != "" {
		return seat, err
	}
	err = tx.QueryRow(ctx, `UPDATE seats SET sold = true WHERE event = $1 AND id = (
		SELECT id FROM seats WHERE event = $1 AND NOT sold ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED) RETURNING id::text`, event).Scan(&seat)
	if err == nil {
		_, err = tx.Exec(ctx, "UPDATE orders SET seat = $3 WHERE event = $1 AND id = $2", event, order, seat)
	}
	if err == nil {
		_, err = tx.Exec(ctx, "INSERT INTO payments (event, order_id, cents) SELECT id, $2, cents FROM events WHERE id = $1", event, order)
	}
	return seat, err
}

func showOrder(ctx context.Context, conn *pgx.Conn, r *http.Request) (seat string, err error) {
	err = conn.QueryRow(ctx, "SELECT seat::text FROM orders WHERE event = $1 AND id = $2", r.PathValue("event"), r.PathValue("order")).Scan(&seat)
	return seat, err
}

// ticketsSQL asks only the shards that the global index names, and the user's own.
const ticketsSQL = `
	SELECT u.name, v.name, o.event, s.id, p.cents
	FROM orders o
	JOIN seats s ON s.event = o.event AND s.id = o.seat
	JOIN payments p ON p.event = o.event AND p.order_id = o.id
	JOIN events e ON e.id = o.event
	JOIN venues v ON v.id = e.venue
	JOIN users u ON u.id = o.buyer
	WHERE o.buyer = $1 ORDER BY o.event, s.id`

func showTickets(ctx context.Context, conn *pgx.Conn, r *http.Request) (string, error) {
	var user, venue string
	var event, seat, cents int64
	var text strings.Builder
	rows, _ := conn.Query(ctx, ticketsSQL, r.PathValue("user")) // ForEachRow gives its error
	_, err := pgx.ForEachRow(rows, []any{&user, &venue, &event, &seat, &cents}, func() error {
		fmt.Fprintf(&text, "%s at %s: event %d, seat %d, %d cents\n", user, venue, event, seat, cents)
		return nil
	})
	return strings.TrimSuffix(text.String(), "\n"), err
}
