// Package question lets a router, or the control plane, ask routers what only they know.
// Each question has a connection of its own, at the port for clients.
package question

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"time"

	"zoneproof/internal/link"
	"zoneproof/internal/topology"
)

const (
	// Purpose carries a question as JSON, and then its answer.
	Purpose link.Purpose = "zoneproof-question/1"
	// Patience is how long a router may take, beyond any time that the question asks for.
	Patience = time.Second
	// A retired router may still have clients, but has more likely gone for good. This is how long it may take to accept.
	retiredPatience = 200 * time.Millisecond

	maxQuestionBytes, maxAnswerBytes = 4 << 10, 64 << 20
)

// Routers is the part of a *fleet.Fleet that reaches them.
type Routers interface {
	Topology() *topology.Topology
	DialRouter(ctx context.Context, router int, purpose link.Purpose) (net.Conn, error)
}

// Topic is a kind of question, Q, with its kind of answer, A.
type Topic[Q, A any] string

type envelope[Q any] struct {
	Topic string `json:"topic"`
	Body  Q      `json:"body"`
}

// Ask waits for one router's answer for as long as ctx lasts.
func (t Topic[Q, A]) Ask(ctx context.Context, routers Routers, router int, question Q) (*A, error) {
	dialing := ctx
	if routers.Topology().Retired(router) {
		var cancel context.CancelFunc
		dialing, cancel = context.WithTimeout(ctx, retiredPatience)
		defer cancel()
	}
	conn, err := routers.DialRouter(dialing, router, Purpose)
	if err != nil {
		return nil, err
	}
	answer, err := t.askOn(ctx, conn, question)
	if err != nil {
		return nil, fmt.Errorf("ask %s: %w", topology.RouterName(router), err)
	}
	return answer, nil
}

func (t Topic[Q, A]) askOn(ctx context.Context, conn net.Conn, question Q) (*A, error) {
	defer link.CloseWith(ctx, conn)()
	if err := json.NewEncoder(conn).Encode(envelope[Q]{string(t), question}); err != nil {
		return nil, err
	}
	var answer A
	if err := json.NewDecoder(io.LimitReader(conn, maxAnswerBytes)).Decode(&answer); err != nil {
		return nil, err
	}
	return &answer, nil
}

// AskEach is AskAll for connections that are open already, and closes them.
func (t Topic[Q, A]) AskEach(ctx context.Context, conns []net.Conn, question Q) []*A {
	answers := make([]*A, len(conns))
	var asking sync.WaitGroup
	for i, conn := range conns {
		asking.Go(func() { answers[i], _ = t.askOn(ctx, conn, question) })
	}
	asking.Wait()
	return answers
}

// AskAll returns each router's answer, or nil for one that gave none before ctx ended.
func (t Topic[Q, A]) AskAll(ctx context.Context, routers Routers, question Q) []*A {
	return t.AskOthers(ctx, routers, -1, question)
}

// AskOthers is AskAll, but leaves one router out.
func (t Topic[Q, A]) AskOthers(ctx context.Context, routers Routers, self int, question Q) []*A {
	answers := make([]*A, len(routers.Topology().Routers))
	var asking sync.WaitGroup
	for i := range answers {
		if i != self {
			asking.Go(func() { answers[i], _ = t.Ask(ctx, routers, i, question) })
		}
	}
	asking.Wait()
	return answers
}

// Desk answers a router's questions. Fill it with Handle before it is used.
type Desk map[string]func(context.Context, json.RawMessage) (any, error)

// Handle has the desk answer this topic.
func (t Topic[Q, A]) Handle(desk Desk, answer func(context.Context, Q) A) {
	desk[string(t)] = func(ctx context.Context, body json.RawMessage) (any, error) {
		var question Q
		if err := json.Unmarshal(body, &question); err != nil {
			return nil, err
		}
		return answer(ctx, question), nil
	}
}

// Serve answers the one question of a connection.
func (d Desk) Serve(ctx context.Context, conn io.ReadWriter) error {
	var asked envelope[json.RawMessage]
	if err := json.NewDecoder(io.LimitReader(conn, maxQuestionBytes)).Decode(&asked); err != nil {
		return err
	}
	handle := d[asked.Topic]
	if handle == nil {
		return errors.New("the router does not know this question: upgrade it")
	}
	answer, err := handle(ctx, asked.Body)
	if err != nil {
		return err
	}
	return json.NewEncoder(conn).Encode(answer)
}
