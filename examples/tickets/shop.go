package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"net/http"
	"strconv"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"
)

// Both tables are sharded by the event, so a sale stays on one shard. The buyer
// names the order, and that unique key is what makes a sale safe to repeat.
const schema = `
	CREATE TABLE orders (event bigint, id text, seat int, PRIMARY KEY (event, id));
	CREATE TABLE seats (event bigint, id int, sold boolean NOT NULL DEFAULT false, PRIMARY KEY (event, id));
	SELECT zoneproof.shard_table('orders', 'event');
	SELECT zoneproof.shard_table('seats', 'event')`

const token = "zoneproof.token"

// shop has one pool that writes, and one that reads from replicas.
type shop struct{ primaries, replicas *pgxpool.Pool }

func openShop(ctx context.Context, url string) (*shop, error) {
	config, err := pgxpool.ParseConfig(url)
	if err != nil {
		return nil, err
	}
	s := new(shop)
	if s.primaries, err = pgxpool.NewWithConfig(ctx, config.Copy()); err != nil {
		return nil, err
	}
	config.ConnConfig.RuntimeParams["zoneproof.read_from"] = "replica"
	if s.replicas, err = pgxpool.NewWithConfig(ctx, config); err != nil {
		return nil, err
	}
	return s, retry(ctx, s.primaries, func(ctx context.Context, conn *pgx.Conn) error {
		const duplicateTable = "42P07"
		if _, err := conn.Exec(ctx, schema); !hasCode(err, duplicateTable) {
			return err
		}
		return nil
	})
}

func (s *shop) handler() http.Handler {
	mux := http.NewServeMux()
	mux.Handle("PUT /events/{event}", page(s.open))
	mux.Handle("PUT /events/{event}/orders/{order}", page(s.buy))
	mux.Handle("GET /events/{event}/orders/{order}", page(s.show))
	return mux
}

// page answers a request about an event with a number.
type page func(w http.ResponseWriter, r *http.Request, event int64) (int, error)

func (p page) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	event, err := strconv.ParseInt(r.PathValue("event"), 10, 64)
	number := 0
	if err == nil {
		number, err = p(w, r, event)
	}
	const malformedToken = "22023"
	switch _, badNumber := errors.AsType[*strconv.NumError](err); {
	case err == nil:
		fmt.Fprintln(w, number)
	case badNumber || hasCode(err, malformedToken):
		http.Error(w, err.Error(), http.StatusBadRequest)
	case errors.Is(err, pgx.ErrNoRows):
		http.Error(w, "no seat", http.StatusNotFound)
	default:
		log.Print(err)
		http.Error(w, "no answer yet: send the same request again", http.StatusServiceUnavailable)
	}
}

// open puts an event's seats on sale.
func (s *shop) open(_ http.ResponseWriter, r *http.Request, event int64) (int, error) {
	seats, err := strconv.ParseUint(r.FormValue("seats"), 10, 16)
	if err != nil {
		return 0, err
	}
	return int(seats), retry(r.Context(), s.primaries, func(ctx context.Context, conn *pgx.Conn) error {
		_, err := conn.Exec(ctx, "INSERT INTO seats (event, id) SELECT $1, generate_series(1, $2::int) ON CONFLICT DO NOTHING", event, seats)
		return err
	})
}

// buy gives an order a seat, and the buyer a token that covers the sale.
func (s *shop) buy(w http.ResponseWriter, r *http.Request, event int64) (seat int, err error) {
	err = retry(r.Context(), s.primaries, func(ctx context.Context, conn *pgx.Conn) error {
		err := pgx.BeginFunc(ctx, conn, func(tx pgx.Tx) (err error) {
			seat, err = sell(ctx, tx, event, r.PathValue("order"))
			return err
		})
		if err == nil {
			http.SetCookie(w, &http.Cookie{Name: token, Value: conn.PgConn().ParameterStatus(token), Path: "/", HttpOnly: true})
		}
		return err
	})
	return seat, err
}

// sell starts with the order's unique key. If an earlier attempt is still on its
// way, this waits for its fate, and if it committed, gives its seat. The update
// makes even a repeat a write, so that the session's token covers the order.
func sell(ctx context.Context, tx pgx.Tx, event int64, order string) (seat int, err error) {
	err = tx.QueryRow(ctx, `INSERT INTO orders VALUES ($1, $2) ON CONFLICT (event, id) DO UPDATE SET seat = orders.seat
		RETURNING coalesce(seat, 0)`, event, order).Scan(&seat)
	if err != nil || seat != 0 {
		return seat, err
	}
	err = tx.QueryRow(ctx, `UPDATE seats SET sold = true WHERE event = $1 AND id = (
		SELECT id FROM seats WHERE event = $1 AND NOT sold ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED) RETURNING id`, event).Scan(&seat)
	if err == nil {
		_, err = tx.Exec(ctx, "UPDATE orders SET seat = $3 WHERE event = $1 AND id = $2", event, order, seat)
	}
	return seat, err
}

// show reads an order from a replica. With the buyer's token, that has the sale.
func (s *shop) show(_ http.ResponseWriter, r *http.Request, event int64) (seat int, err error) {
	err = retry(r.Context(), s.replicas, func(ctx context.Context, conn *pgx.Conn) error {
		for _, cookie := range r.CookiesNamed(token) {
			if _, err := conn.Exec(ctx, "SELECT set_config('zoneproof.token', $1, false)", cookie.Value); err != nil {
				return err
			}
		}
		return conn.QueryRow(ctx, "SELECT seat FROM orders WHERE event = $1 AND id = $2", event, r.PathValue("order")).Scan(&seat)
	})
	return seat, err
}
