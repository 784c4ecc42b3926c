// Package frontend accepts PostgreSQL clients for a router. It negotiates TLS and
// the protocol, authenticates, and hands each client to a session, with a reader
// and a writer whose memory is bounded.
package frontend

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/netip"
	"runtime/debug"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/catalog"
	"zoneproof/internal/creds"
	"zoneproof/internal/handshake"
	"zoneproof/internal/link"
	"zoneproof/internal/router/doorway"
)

const (
	handshakeTimeout = 10 * time.Second
	// lastWords is how long a client has to take what was sent before a close.
	lastWords = time.Second
)

// Cluster is what the frontend asks of the router's fleet.
type Cluster interface {
	// LatestCatalog is nil if the router has never had one.
	LatestCatalog(ctx context.Context) *catalog.Catalog
	// ConfirmForLogin reports whether that has all the DDL that was acknowledged before the call.
	// It fails unless it has, or no shard has a primary, or the client is an operator's command.
	ConfirmForLogin(ctx context.Context, adminOnly bool) (confirmed bool, err error)
	// Contact ends when the router is cut off.
	Contact() context.Context
}

// Config is what Serve needs.
type Config struct {
	Identity *creds.Identity
	Cluster  Cluster
	// Index is the router's in the topology.
	Index int
	// Ready returns why a balancer should take clients elsewhere, or nil.
	Ready func() error
	// FrontDoors are believed about a client's address, as this machine always is.
	FrontDoors []netip.Prefix
	// MaxClients is DefaultMaxClients if zero.
	MaxClients int
	// Siblings is set, with Colleagues, if other routers may listen at this address.
	Siblings *Siblings
	// Counts, Colleagues and Doors may be nil.
	Doors      *DoorConfig
	Counts     *Counts
	Colleagues *Colleagues
	// Grace is how long a [Session] may take to answer once its context has ended.
	Grace time.Duration
	Log   *slog.Logger
}

// Session serves one authenticated client, starting with its ParameterStatus
// messages and first ReadyForQuery. When it returns, what it wrote is flushed and
// the connection is closed.
//
// ctx ends when the router stops or is cut off. Reads then fail, and the client
// has the Grace and a second to take what is written, so the session should answer what it holds and
// return. Being cut off doesn't end an admin-only session.
type Session func(ctx context.Context, client *Client)

type server struct {
	Config
	session Session
	limits  limits
	tls     *tls.Config
	auth    *authenticator
	cancels cancelKeys
	doors   *doorway.Doors
	large   *room
	lobby   lobby

	connections atomic.Int64
	// Each session holds closing for reading, and Serve takes it to wait for them.
	closing sync.RWMutex
}

// Serve runs a session for each client, until ctx ends. It then refuses new
// clients until the last session has returned, and closes the listener.
func Serve(ctx context.Context, listener net.Listener, config Config, session Session) {
	wanted := int64(cmp.Or(config.MaxClients, DefaultMaxClients))
	config.Counts = cmp.Or(config.Counts, new(Counts))
	s := &server{
		Config: config, session: session, auth: newAuthenticator(config.Identity),
		limits: limitsFor(wanted, fileLimit()), large: newRoom(largeMessagesBytes),
		tls: handshake.TLS(config.Identity.Certificate),
	}
	if s.limits.clients < wanted {
		s.Log.Info("the limit on open files caps the number of clients", "clients", s.limits.clients)
	}
	accepting, stop := context.WithCancel(context.WithoutCancel(ctx))
	defer stop()
	context.AfterFunc(ctx, func() {
		for !s.closing.TryLock() { // a Lock would refuse a login that a door has begun
			time.Sleep(time.Millisecond)
		}
		stop()
	})
	if s.Siblings != nil {
		defer s.serveSiblings(accepting)()
	}
	s.openDoors(ctx, accepting)
	link.Accept(accepting, listener, s.Log, func(conn net.Conn) { s.serve(ctx, conn) })
}

func (s *server) serve(ctx context.Context, conn net.Conn) {
	defer s.survive()
	client := newClient(conn, s.large)
	client.Counts = s.Counts
	defer s.connections.Add(-1)
	if s.connections.Add(1) > s.limits.connections && !s.lobby.evict() {
		s.Counts.CountError(errFull.Code)
		client.Redirect(errFull)
		client.SendError(errFull)
		_ = client.Flush() // it is going anyway
		return
	}
	leaveLobby := s.lobby.enter(conn)
	defer leaveLobby()
	contact, err := s.greet(ctx, client)
	if errors.Is(err, errDoor) {
		s.serveDoor(ctx, client, leaveLobby)
		return
	}
	if err != nil {
		if refusal, ok := errors.AsType[*pgconn.PgError](err); ok {
			s.Counts.CountError(refusal.Code)
			client.Redirect(refusal)
			client.SendError(refusal)
			client.hangUp()
		} else if errors.Is(err, errCancelRequest) {
			client.hangUp()
		}
		s.Log.Log(ctx, levelOf(err), "no session for a connection", "from", client.address, "err", err)
		return
	}
	leaveLobby()
	defer s.leave()
	defer client.hangUp()
	defer s.cancels.register(client, s.Index)()

	ctx, end := context.WithCancelCause(ctx)
	defer end(nil)
	defer context.AfterFunc(contact, func() { end(context.Cause(contact)) })()
	if client.Lane != nil {
		var stop func() bool
		ctx, stop = client.redirectFirst(ctx)
		defer stop()
	}
	defer context.AfterFunc(ctx, func() { client.interrupt(s.Grace) })()
	s.session(ctx, client)
}

// survive is deferred by each goroutine that reads a client's bytes. The client
// would repeat whatever set off a bug, on one router after another.
func (s *server) survive() {
	if cause := recover(); cause != nil {
		s.Log.Error("a session has crashed; please report this", "cause", cause, "stack", string(debug.Stack()))
	}
}

// levelOf shows an operator the logins that failed, as PostgreSQL does.
func levelOf(err error) slog.Level {
	if refusal, ok := errors.AsType[*pgconn.PgError](err); ok && strings.HasPrefix(refusal.Code, "28") {
		return slog.LevelInfo
	}
	return slog.LevelDebug
}

// greet takes a client through its handshake and admits it. It returns a context
// that ends when the session must.
func (s *server) greet(ctx context.Context, client *Client) (contact context.Context, err error) {
	if err := client.raw.SetDeadline(time.Now().Add(handshakeTimeout)); err != nil {
		return nil, err
	}
	// TLS grows a stack that an idle session would otherwise keep.
	var greeting sync.WaitGroup
	greeting.Go(func() {
		defer s.survive()
		err = errCrashed
		err = s.handshake(ctx, client)
	})
	greeting.Wait()
	if err == nil {
		err = client.raw.SetDeadline(time.Time{})
	}
	if err != nil {
		return nil, err
	}
	return s.enter(ctx, client)
}

func (s *server) handshake(ctx context.Context, client *Client) error {
	if err := s.meetBalancer(ctx, client); err != nil {
		return err
	}
	start, err := s.negotiate(ctx, client)
	if err != nil {
		return err
	}
	if err := start.check(client); err != nil {
		return err
	}
	// A client that can't be served is told before it spends time on SCRAM.
	if _, err := s.admissible(ctx, client, s.Counts.clients.Load()+1); err != nil {
		return err
	}
	known, err := s.catalogFor(ctx, client)
	if err != nil {
		return err
	}
	if client.Role, err = s.logIn(client, start.user, known); err != nil {
		return err
	}
	if start.database != known.Database {
		return fatal("3D000", `database "`+start.database+`" does not exist`, `This cluster's database is "`+known.Database+`".`)
	}
	if client.Role.Barred {
		return fatal("42501", `permission denied for database "`+known.Database+`"`, "The role needs the CONNECT privilege.")
	}
	client.Role.LoggedIn = known.Version
	return nil
}

// catalogFor returns the one that judges a login. A session that only moves here would have outlasted a change of its role, and waits for no primary.
func (s *server) catalogFor(ctx context.Context, client *Client) (*catalog.Catalog, error) {
	known := s.Cluster.LatestCatalog(ctx)
	if known == nil {
		return nil, fatal("57P03", "this router is starting, and has not reached a shard yet", hintAnotherRouter)
	}
	if client.TakenOver() {
		return known, nil
	}
	confirmed, err := s.Cluster.ConfirmForLogin(ctx, client.AdminOnly)
	switch {
	case ctx.Err() != nil:
		return nil, errStopping
	case err != nil:
		return nil, fatal("57P03", "no primary has confirmed this router's list of roles", hintAnotherRouter)
	}
	client.Unconfirmed = !confirmed
	return s.Cluster.LatestCatalog(ctx), nil
}

const hintAnotherRouter = "Use another router."

var (
	errFull     = fatal("53300", "this router has too many clients already", hintAnotherRouter)
	errCrashed  = fatal("XX000", "the router failed in this connection's handshake", "Its log has the details.")
	errStopping = fatal("57P03", "this router is stopping", hintAnotherRouter)
)

// admissible says whether there is a place for a client that would be the nth.
func (s *server) admissible(ctx context.Context, client *Client, nth int64) (contact context.Context, err error) {
	contact, limit := s.Cluster.Contact(), s.limits.clients
	if client.AdminOnly {
		contact, limit = context.Background(), limit+adminReserve
	}
	switch {
	case ctx.Err() != nil:
		return nil, errStopping
	case contact.Err() != nil:
		return nil, fatal("57P03", "this router is cut off from the other zones",
			hintAnotherRouter+" The commands zoneproof status and zoneproof vouch still work through this one.")
	case nth > limit:
		return nil, errFull
	}
	return contact, nil
}

func (s *server) enter(ctx context.Context, client *Client) (contact context.Context, err error) {
	if !s.closing.TryRLock() {
		return nil, errStopping
	}
	if contact, err = s.admissible(ctx, client, s.Counts.clients.Add(1)); err != nil {
		s.leave()
	}
	return contact, err
}

func (s *server) leave() {
	s.Counts.clients.Add(-1)
	s.closing.RUnlock()
}

func fatal(code, message, hint string) *pgconn.PgError {
	return &pgconn.PgError{Severity: "FATAL", Code: code, Message: message, Hint: hint}
}
