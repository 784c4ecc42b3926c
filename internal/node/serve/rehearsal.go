package serve

import (
	"context"
	"errors"
	"net"
	"strings"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgtype"

	"zoneproof/internal/chans"
	"zoneproof/internal/node/duty"
	"zoneproof/internal/node/schema"
	"zoneproof/internal/node/serve/backend"
	"zoneproof/internal/node/serve/warmth"
	"zoneproof/internal/wire"
)

const (
	// warmOwn is how many of its own connections a new primary needs at once.
	warmOwn = 5
	// guessedRoles bounds those that get warm backends while the primary's statements are unknown.
	guessedRoles = 4

	beginRehearsal = "BEGIN ISOLATION LEVEL READ COMMITTED READ ONLY"
)

// rehearsals ready a seat of a busy shard for a failover. They have a goroutine to themselves, since one may wait for a lock.
type rehearsals struct {
	server *Server
	tally  warmth.Tally
	keeper *warmth.Keeper
	// judged is the last catalog by which statements were found tame.
	judged uint64
	// due starts a round, with the most backends that there is room for.
	due   chan int
	begun atomic.Pointer[time.Time]
}

func newRehearsals(s *Server) *rehearsals {
	return &rehearsals{server: s, keeper: warmth.NewKeeper(s.pool), due: make(chan int)}
}

// ServeRepertoire is the link.Handler for warmth.Purpose.
func (s *Server) ServeRepertoire(ctx context.Context, conn net.Conn, peer string) error {
	return s.rehearsals.tally.Serve(ctx, conn, peer)
}

// begin starts a round, unless the last is still under way.
func (r *rehearsals) begin(room int) {
	r.begun.Store(new(time.Now()))
	select {
	case r.due <- room:
	default:
	}
}

// lately says that the shard was busy a few rounds ago, or since.
func (r *rehearsals) lately() bool {
	begun := r.begun.Load()
	return begun != nil && time.Since(*begun) < 3*upkeepInterval
}

func (r *rehearsals) run(ctx context.Context) {
	for {
		select {
		case room := <-r.due:
			now, _ := r.server.config.Seat.Current()
			if err := r.round(ctx, now, room); err != nil {
				r.server.config.Log.Debug("cannot get ready for a failover", "err", err)
			}
		case <-ctx.Done():
			return
		}
	}
}

func (r *rehearsals) round(ctx context.Context, d *duty.Duty, room int) error {
	s := r.server
	calm := func() bool { return endOf(d) != nil && !chans.Closed(endOf(d)) && !s.door.Behind() }
	if !calm() {
		return nil
	}
	if d.Replica != nil {
		r.keeper.AskPrimary(ctx, s.config.DialLeader)
		s.door.Expect(r.keeper.Usual())
	} else {
		r.keeper.Learn(r.tally.Repertoire())
		s.door.Expect(0) // it is calm, so it has what it needs
	}
	spec := s.idleSpec(d)
	// Routers read the catalog again when shard 0 has a new primary, and a node's first reading takes 100 ms.
	if known := s.catalogs.durable.Load(); known == nil || known.Version != spec.Catalog {
		if _, err := s.catalogs.currentCatalog(ctx, d); err != nil {
			return err
		}
	}
	// A round that came before the catalog was judged has passed every statement over.
	if judge := s.judges.current.Load(); judge != nil && judge.catalog != r.judged {
		r.judged = judge.catalog
		r.keeper.Repeat()
	}
	key, err := s.migration.loadKey(d)
	if err != nil {
		return err
	}
	return errors.Join(s.own.rehearse(d, warmOwn, key, r.keeper.Sequence()), r.keeper.Warm(warmth.Round{
		Spec: spec, Roles: r.likelyRoles(), Room: room, Calm: calm,
		Rehearse: func(b *backend.Conn, statements []warmth.Statement) bool {
			return r.rehearse(b, statements, key, spec.Catalog)
		},
	}))
}

// likelyRoles are the primary's, or else those that this node has served, or else any that can log in.
func (r *rehearsals) likelyRoles() []string {
	if names := r.keeper.Roles(); len(names) > 0 {
		return names
	}
	names := r.server.roles.latest()
	if len(names) == 0 {
		for _, role := range r.server.catalogs.durable.Load().Roles {
			names = append(names, role.Name)
		}
	}
	return names[:min(len(names), guessedRoles)]
}

// rehearse fills a backend's caches of the catalog, and compiles the node's own functions.
//
// EXPLAIN keeps no plan, and that of a tame statement runs none of the users' code, so no client can tell (rule 17).
// The checks on either side fail unless the catalog was the one by which the statement is tame.
func (r *rehearsals) rehearse(b *backend.Conn, statements []warmth.Statement, key *schema.Key, catalog uint64) bool {
	idle := session{backend: b}
	_, judge := r.server.judges.codeOf(catalog)
	check := func() {
		idle.queueOwn(ownPart, "", schema.CheckExact(catalog))
		b.Sync(ownPart)
	}
	if check(); !idle.settle() {
		return false
	}
	// Each has a transaction to itself, so that it holds no lock while it waits for another's.
	try := func(queue func()) {
		idle.queueOwn(ownPart, "", schema.Call{SQL: beginRehearsal})
		queue()
		idle.queueOwn(ownPart, "", schema.Call{SQL: "ROLLBACK"})
	}
	for _, statement := range statements {
		// A Bind would need the parameters' values. This may still fail, under other settings or for want of their types.
		if sql := strings.TrimRight(statement.SQL, "; \n"); judge.Tame(sql) && !strings.Contains(sql, ";") {
			try(func() { b.Query(quietPart, "EXPLAIN (GENERIC_PLAN) "+sql) })
		}
		if statement.Sequence != "" {
			try(func() {
				for _, call := range key.RehearseLevels(statement.Sequence) {
					idle.queueStatement(quietPart, "", backend.Statement{SQL: call.SQL}, call.Params)
				}
				b.Sync(quietPart)
			})
		}
	}
	if known := r.server.catalogs.durable.Load(); len(statements) > 0 && known != nil {
		try(func() { b.Query(quietPart, schema.RehearseWrites(known)) })
	}
	idle.queueOwn(ownPart, "", schema.Key{}.SealTame(catalog, wire.Tag{}, nil))
	if b.Settings == 0 {
		idle.queueOwn(ownPart, "", schema.Reset())
	}
	check()
	return idle.settle()
}

// rehearse has so many of a node's own connections try what the first requests after a failover wait for. It holds each while it takes the next.
// A primary needs that too, since the sessions of a lost router ask every shard for their levels.
// It takes as many as usual work may have, so it must not wait among that.
func (o *ownPool) rehearse(d *duty.Duty, connections int, key *schema.Key, sequence string) error {
	if connections == 0 || d.Replica == nil && sequence == "" {
		return nil
	}
	_, err := withOwnFirst(o, d, func(ctx context.Context, conn *pgconn.PgConn) (_ struct{}, err error) {
		try := func(mark string, work func()) { // PostgreSQL refuses a write only once it has planned it
			if err == nil && conn.CustomData()[mark] == nil {
				conn.CustomData()[mark] = true
				err = readOnly(ctx, conn, work)
			}
		}
		try("rehearsed", func() {
			_, _ = schema.ListPrepared(ctx, conn)
			_, _ = schema.DDLPending(ctx, conn)
			_ = schema.AddEntries(ctx, conn, nil)
		})
		try("rehearsed the outbox", func() { _, _, _ = schema.ListOutbox(ctx, conn, 0, nil, 1) })
		if sequence != "" {
			try("rehearsed levels", func() {
				for _, call := range key.RehearseLevels(sequence) {
					conn.ExecParams(ctx, call.SQL, call.Params, nil, []int16{pgtype.BinaryFormatCode}, nil).Read()
				}
				_, _, _ = key.CatchUpAll(ctx, conn, []wire.Level{wire.NoLevel(sequence)})
			})
		}
		if err == nil {
			err = o.rehearse(d, connections-1, key, sequence)
		}
		return struct{}{}, err
	})
	return err
}

func readOnly(ctx context.Context, conn *pgconn.PgConn, work func()) error {
	if err := conn.Exec(ctx, beginRehearsal).Close(); err != nil {
		return err
	}
	work()
	return conn.Exec(ctx, "ROLLBACK").Close()
}
