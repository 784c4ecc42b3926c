package observe

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net/http"
	"net/netip"
	"time"

	"golang.org/x/net/netutil"

	"zoneproof/internal/socket"
)

const (
	maxConnections = 64
	maxHeaderBytes = 16 << 10
	requestTimeout = 10 * time.Second
	listenRetry    = time.Second
)

// Listener is an HTTP port that its process can do without.
type Listener struct {
	Name    string
	Address netip.AddrPort
	// Shared is as for socket.Listen.
	Shared bool
	// TLS is nil for plain HTTP.
	TLS *tls.Config
	Log *slog.Logger
}

// Serve returns when ctx ends. If the port can't be had, it says so once and keeps trying.
func (l Listener) Serve(ctx context.Context, handler http.Handler) {
	for warned := false; ; warned = true {
		if err := l.serve(ctx, handler); !warned && ctx.Err() == nil {
			l.Log.Warn("running without an HTTP port until it is free", "for", l.Name, "err", err)
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(listenRetry):
		}
	}
}

func (l Listener) serve(ctx context.Context, handler http.Handler) error {
	listener, err := socket.Listen(l.Address.String(), l.Shared)
	if err != nil {
		return err
	}
	listener = netutil.LimitListener(listener, maxConnections)
	if l.TLS != nil {
		listener = tls.NewListener(listener, l.TLS)
	}
	server := &http.Server{
		Handler: handler, ReadTimeout: requestTimeout, WriteTimeout: requestTimeout, MaxHeaderBytes: maxHeaderBytes,
		ErrorLog: slog.NewLogLogger(l.Log.Handler(), slog.LevelDebug),
	}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })() // Serve reports what matters
	l.Log.Info("serving HTTP", "for", l.Name, "address", l.Address)
	return server.Serve(listener)
}
