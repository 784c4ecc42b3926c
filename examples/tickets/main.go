// Tickets is a small shop that sells through failovers. It shows what an application
// adds for zoneproof: schema.sql places each table, retry.go has the retry loop, shop.go
// carries a token from a write to the next read, and sales.go makes unknown outcomes safe.
//
//	go run ./examples/tickets URL
//	curl -X PUT localhost:8080/venues/1?name=Arena
//	curl -X PUT localhost:8080/users/5?name=Ann
//	curl -X PUT 'localhost:8080/events/7?venue=1&seats=100&cents=4500'
//	curl -X PUT -b cookies -c cookies localhost:8080/events/7/orders/ann-1?buyer=5
//	curl -b cookies localhost:8080/users/5/tickets
//
// Give it the front door's URL, which "zoneproof dev up" prints first.
package main

import (
	"context"
	"log"
	"net/http"
	"os"
	"time"
)

func main() {
	if len(os.Args) != 2 {
		log.Fatal("usage: tickets URL")
	}
	s, err := openShop(context.Background(), os.Args[1])
	if err != nil {
		log.Fatal(err)
	}
	server := http.Server{Addr: "localhost:8080", Handler: s.handler(), ReadHeaderTimeout: time.Minute}
	log.Fatal(server.ListenAndServe())
}
