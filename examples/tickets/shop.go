package main

import (
	"context"
	_ "embed"
	"errors"
	"fmt"
	"log"
	"net/http"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"
)

//go:embed schema.sql
var schema string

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
	mux.Handle("PUT /venues/{venue}", page{s.primaries, nameVenue})
	mux.Handle("PUT /users/{user}", page{s.primaries, nameUser})
	mux.Handle("PUT /events/{event}", page{s.primaries, openEvent})
	mux.Handle("PUT /events/{event}/orders/{order}", page{s.primaries, buy})
	mux.Handle("GET /events/{event}/orders/{order}", page{s.replicas, showOrder})
	mux.Handle("GET /users/{user}/tickets", page{s.replicas, showTickets})
	return mux
}

// page answers a request with some text. Its work must be safe to repeat.
type page struct {
	pool *pgxpool.Pool
	work func(ctx context.Context, conn *pgx.Conn, r *http.Request) (string, error)
}

// ServeHTTP keeps the visitor's token in a cookie. With it, a replica has all that they have written.
func (p page) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var text, covered string
	err := retry(r.Context(), p.pool, func(ctx context.Context, conn *pgx.Conn) (err error) {
		for _, cookie := range r.CookiesNamed(token) {
			if _, err := conn.Exec(ctx, "SELECT set_config('zoneproof.token', $1, false)", cookie.Value); err != nil {
				return err
			}
		}
		text, err = p.work(ctx, conn, r)
		covered = conn.PgConn().ParameterStatus(token)
		return err
	})
	const malformedToken, notANumber, outOfRange, notUTF8, noSuchVenue = "22023", "22P02", "22003", "22021", "23503"
	switch {
	case err == nil:
		http.SetCookie(w, &http.Cookie{Name: token, Value: covered, Path: "/", HttpOnly: true})
		w.Header().Set("Content-Type", "text/plain; charset=utf-8")
		fmt.Fprintln(w, text)
	case hasCode(err, malformedToken, notANumber, outOfRange, notUTF8):
		http.Error(w, err.Error(), http.StatusBadRequest)
	case errors.Is(err, pgx.ErrNoRows) || hasCode(err, noSuchVenue):
		http.Error(w, "no such venue, user, order or free seat", http.StatusNotFound)
	default:
		log.Print(err)
		http.Error(w, "no answer yet: send the same request again", http.StatusServiceUnavailable)
	}
}
