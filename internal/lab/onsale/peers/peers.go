// Package peers joins the load machines of one sale. Each serves what it knows over HTTP, and
// fetches what the others know. A machine only ever answers: nothing can be sent to it.
package peers

import (
	"bytes"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"zoneproof/internal/chans"
)

// prefix starts every path, and holds the version of what is exchanged.
const prefix = "/zoneproof-sale/2/"

const (
	retryPause = 100 * time.Millisecond
	// idleConnections is enough for every checker of one machine to keep its own.
	idleConnections = 32
	headerLimit     = 10 * time.Second
	leaveLimit      = 10 * time.Second
)

// Group is one machine's view of them all.
type Group struct {
	addresses []string
	self      int
	mux       *http.ServeMux
	server    *http.Server
	serving   sync.WaitGroup
	client    *http.Client

	mu     sync.Mutex
	rounds map[string]*round
}

// round is this machine's part of one Gather.
type round struct {
	body    []byte
	fetches chan struct{} // one for each machine that has the body
}

// Join listens at addresses[self], and waits until every other machine does.
func Join(ctx context.Context, addresses []string, self int, patience time.Duration) (*Group, error) {
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", addresses[self])
	if err != nil {
		return nil, fmt.Errorf("listen as load machine %d; check that this is its address: %w", self, err)
	}
	g := &Group{
		addresses: addresses, self: self, mux: http.NewServeMux(), rounds: map[string]*round{},
		client: &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: idleConnections}},
	}
	g.Serve("hello", func(http.ResponseWriter, *http.Request) error { return nil })
	g.Serve("rounds/{name}", g.serveRound)
	g.server = &http.Server{Handler: g.mux, ReadHeaderTimeout: headerLimit}
	g.serving.Go(func() { _ = g.server.Serve(listener) }) // the others report a server that has failed
	if err := g.await(ctx, patience); err != nil {
		g.Close()
		return nil, err
	}
	return g, nil
}

func (g *Group) await(ctx context.Context, patience time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for machine := 0; machine < len(g.addresses); {
		err := g.Fetch(ctx, machine, "hello", func(io.Reader) error { return nil })
		if err == nil {
			machine++
		} else if !chans.Sleep(ctx, retryPause) {
			return fmt.Errorf("start the same command on every load machine, within %s: %w", patience, err)
		}
	}
	return nil
}

// Close stops serving at once, which fails any machine that still needs this one.
func (g *Group) Close() {
	_ = g.server.Close()
	g.serving.Wait()
	g.client.CloseIdleConnections()
}

// Leave waits until every machine has fetched the last round. Close must still be called.
func (g *Group) Leave(ctx context.Context, lastRound string) {
	ctx, cancel := context.WithTimeout(ctx, leaveLimit)
	defer cancel()
	for range g.addresses {
		select {
		case <-g.round(lastRound).fetches:
		case <-ctx.Done():
		}
	}
}

// Serve answers at a path, which may have wildcards. An error breaks the connection, so that
// part of an answer is never taken for all of it.
func (g *Group) Serve(path string, answer func(http.ResponseWriter, *http.Request) error) {
	g.mux.HandleFunc("GET "+prefix+path, func(w http.ResponseWriter, r *http.Request) {
		if answer(w, r) != nil {
			panic(http.ErrAbortHandler)
		}
	})
}

// Fetch reads what a machine serves at a path.
func (g *Group) Fetch(ctx context.Context, machine int, path string, read func(io.Reader) error) error {
	if err := g.fetch(ctx, "http://"+g.addresses[machine]+prefix+path, read); err != nil {
		return fmt.Errorf("load machine %d, at %s; see its own output: %w", machine, g.addresses[machine], err)
	}
	return nil
}

func (g *Group) fetch(ctx context.Context, url string, read func(io.Reader) error) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	response, err := g.client.Do(request)
	if err != nil {
		return err
	}
	defer func() { _ = response.Body.Close() }()
	if response.StatusCode != http.StatusOK {
		return errors.New(strings.ToLower(response.Status) + ": it must run the same release")
	}
	if err := read(response.Body); err != nil {
		return err
	}
	_, err = io.Copy(io.Discard, response.Body) // or the connection would not be used again
	return err
}

func (g *Group) round(name string) *round {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.rounds[name]
}

// serveRound waits for this machine to come as far as the one that asks.
func (g *Group) serveRound(w http.ResponseWriter, request *http.Request) error {
	const poll = 5 * time.Millisecond
	for {
		if r := g.round(request.PathValue("name")); r != nil {
			return r.send(w)
		}
		if !chans.Sleep(request.Context(), poll) {
			return request.Context().Err()
		}
	}
}

func (r *round) send(w http.ResponseWriter) error {
	w.Header().Set("Content-Length", fmt.Sprint(len(r.body)))
	if _, err := w.Write(r.body); err != nil {
		return err
	}
	err := http.NewResponseController(w).Flush()
	select {
	case r.fetches <- struct{}{}:
	default:
	}
	return err
}

// Gather gives every machine's value, in the order of the addresses, once all have called it with
// this name.
func Gather[T any](ctx context.Context, g *Group, name string, mine T) ([]T, error) {
	var body bytes.Buffer
	if err := gob.NewEncoder(&body).Encode(mine); err != nil {
		return nil, err
	}
	g.mu.Lock()
	g.rounds[name] = &round{body: body.Bytes(), fetches: make(chan struct{}, len(g.addresses))}
	g.mu.Unlock()

	all := make([]T, len(g.addresses))
	group, ctx := errgroup.WithContext(ctx)
	for machine := range all {
		group.Go(func() error {
			return g.Fetch(ctx, machine, "rounds/"+name, func(r io.Reader) error { return gob.NewDecoder(r).Decode(&all[machine]) })
		})
	}
	return all, group.Wait()
}
