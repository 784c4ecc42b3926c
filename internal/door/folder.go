package door

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"zoneproof/internal/creds"
	"zoneproof/internal/door/protocol"
	"zoneproof/internal/link"
	"zoneproof/internal/socket"
	"zoneproof/internal/topology"
)

const (
	// DefaultLinksPerZone spreads an application over several routers, and keeps each of a large fleet from hearing from every door.
	DefaultLinksPerZone = 4
	// A silent network is retried by a new connection rather than by the kernel's ever longer waits.
	connectTimeout = time.Second
)

// Load reads a door's folder. That holds the topology and the authority's certificate, and may hold a certificate for clients with its key.
func Load(dir, zone string, log *slog.Logger) (Config, error) {
	t, err := topology.Read(filepath.Join(dir, topology.File))
	if err != nil {
		return Config{}, err
	}
	if zone != "" && !slices.Contains(t.Zones[:], zone) {
		return Config{}, fmt.Errorf("there is no zone %q: the cluster's are %s", zone, strings.Join(t.Zones[:], ", "))
	}
	config := Config{Routers: routersIn(dir, t), Zone: zone, LinksPerZone: DefaultLinksPerZone, MaxClients: maxClients(), Log: log}
	identity, certified, err := loadIdentity(dir)
	if err != nil {
		return Config{}, err
	}
	if certified {
		config.Certificate = &identity.Certificate
	}
	outdated := sync.OnceFunc(func() {
		log.Warn("a router's certificate is of a newer authority, and this door still trusts the old one: once all zones have such certificates, run door init with the new one")
	})
	dialer := net.Dialer{Timeout: connectTimeout}
	config.Dial = func(ctx context.Context, r Router) (net.Conn, error) {
		raw, err := dialer.DialContext(ctx, "tcp", r.Address) // which looks a name up each time
		if err != nil {
			return nil, err
		}
		return secure(ctx, socket.WrapLink(raw), identity, r.Name, outdated)
	}
	return config, nil
}

// loadIdentity makes up a key for a door that has none. Its tickets are then bound to this run.
func loadIdentity(dir string) (identity *creds.Identity, certified bool, err error) {
	if _, err := os.Stat(filepath.Join(dir, creds.CertificateFile)); !errors.Is(err, fs.ErrNotExist) {
		identity, err = creds.Load(dir)
		return identity, true, err
	}
	if identity, err = creds.NewAuthority("door"); err == nil {
		identity.Authority, err = creds.LoadAuthority(dir)
	}
	return identity, false, err
}

// Secure makes a door's link of a connection to the named router.
func Secure(ctx context.Context, raw net.Conn, identity *creds.Identity, router string) (net.Conn, error) {
	return secure(ctx, raw, identity, router, func() {})
}

// secure calls outdated if the trusted authority only vouches for the one that has signed.
func secure(ctx context.Context, raw net.Conn, identity *creds.Identity, router string, outdated func()) (net.Conn, error) {
	trusted := x509.NewCertPool()
	trusted.AddCert(identity.Authority)
	conn := tls.Client(&socket.Bundler{Conn: raw}, &tls.Config{
		MinVersion: tls.VersionTLS13, RootCAs: trusted, ServerName: creds.ServerName(router), Certificates: []tls.Certificate{identity.Certificate},
		NextProtos: []string{string(protocol.Purpose)}, DynamicRecordSizingDisabled: true,
	})
	if err := conn.HandshakeContext(ctx); err != nil {
		return nil, errors.Join(err, raw.Close())
	}
	if len(conn.ConnectionState().VerifiedChains[0]) > 2 {
		outdated()
	}
	return link.Abrupt(conn), nil
}

// routersIn follows the folder's topology, for a door whose routers have all gone. It passes over a file that it can't read.
func routersIn(dir string, first *topology.Topology) func() protocol.Routers {
	type reading struct {
		routers protocol.Routers
		at      time.Time
	}
	var last atomic.Pointer[reading]
	last.Store(&reading{protocol.RoutersOf(first), time.Now()})
	return func() protocol.Routers {
		if known := last.Load(); time.Since(known.at) > time.Second {
			next := &reading{known.routers, time.Now()}
			if t, err := topology.Read(filepath.Join(dir, topology.File)); err == nil {
				next.routers = protocol.RoutersOf(t)
			}
			last.Store(next)
		}
		return last.Load().routers
	}
}

// maxClients leaves files for links, and for refusing clients.
func maxClients() int {
	limit := unix.Rlimit{Cur: math.MaxInt32}
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) // it fails only for a bad argument
	files := int(min(limit.Cur, math.MaxInt32))
	return files - files/8
}
