package dashboard

import (
	"context"
	"crypto/tls"
	"sync"
	"time"

	"zoneproof/internal/config"
	"zoneproof/internal/control"
	"zoneproof/internal/observe"
	"zoneproof/internal/router/admin"
)

// accountsLife is how long the routers' accounts are reused, however many people watch.
const accountsLife = time.Second

// Options are the dashboard's flags.
type Options struct {
	Address      config.SidePort
	PasswordFile string
}

// Extension has every instance of the control plane serve the dashboard.
func Extension(options Options) control.Extension {
	return control.Extension{Watch: func(ctx context.Context, plane *control.Plane) error {
		p := plane.Process
		listener := observe.Listener{Name: "dashboard", Address: options.Address.For(p, PortOffset), Log: p.Log}
		if !listener.Address.IsValid() {
			return nil
		}
		source := &source{life: ctx, plane: plane}
		handler, err := Access(listener.Address.Addr(), options.PasswordFile, Handler(source.gather))
		if err != nil {
			return err
		}
		if !listener.Address.Addr().IsLoopback() {
			listener.TLS = &tls.Config{MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{p.Identity.Certificate}}
		}
		listener.Serve(ctx, handler)
		return nil
	}}
}

// source asks the routers only while somebody is looking.
type source struct {
	life    context.Context
	plane   *control.Plane
	watcher watcher

	mu       sync.Mutex
	asked    time.Time
	accounts []*admin.Account
}

func (s *source) gather() Facts {
	s.mu.Lock()
	defer s.mu.Unlock()
	status := s.plane.Status()
	if routers := status.Topology.Routers; time.Since(s.asked) > accountsLife || len(routers) != len(s.accounts) {
		accounts := make([]*admin.Account, len(routers))
		var asking sync.WaitGroup
		for _, router := range status.Topology.RoutersInService() {
			asking.Go(func() {
				accounts[router.Index], _ = admin.AskAccount(s.life, s.plane.Process.Endpoint, router.Address, router.Name) // the page says that it is silent
			})
		}
		asking.Wait()
		s.asked, s.accounts = time.Now(), accounts
	}
	return Facts{Status: status, Routers: s.accounts, Top: s.watcher.latest(s.life, s.plane.Top)}
}
