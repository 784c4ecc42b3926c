// Tickets is a small shop that sells through failovers. It shows the three things
// that an application adds for zoneproof: retry.go has the retry loop, and shop.go
// makes unknown outcomes safe, and carries a token from a write to the next read.
//
//	go run ./examples/tickets URL
//	curl -X PUT localhost:8080/events/7?seats=100
//	curl -X PUT -c cookies localhost:8080/events/7/orders/ann-1
//	curl -b cookies localhost:8080/events/7/orders/ann-1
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
