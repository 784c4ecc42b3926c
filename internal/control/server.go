package control

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"time"

	"zoneproof/internal/control/api"
	"zoneproof/internal/link"
	"zoneproof/internal/provision"
	"zoneproof/internal/topology"
)

const (
	maxRequestBytes = 1 << 20
	requestTimeout  = 10 * time.Second
)

// Command carries out an operator's request. It must be safe to repeat.
type Command func(ctx context.Context, l *Leader, request json.RawMessage) (answer any, err error)

// Typed makes a Command that decodes its request.
func Typed[T any](run func(ctx context.Context, l *Leader, request T) (any, error)) Command {
	return func(ctx context.Context, l *Leader, encoded json.RawMessage) (any, error) {
		var request T
		if err := json.Unmarshal(encoded, &request); err != nil {
			return nil, fmt.Errorf("malformed request: %w", err)
		}
		return run(ctx, l, request)
	}
}

func (p *Plane) serve(ctx context.Context) error {
	routes := http.NewServeMux()
	routes.HandleFunc("POST "+api.Prefix+"{command}", p.handle)
	server := &http.Server{
		Handler: http.MaxBytesHandler(routes, maxRequestBytes), TLSConfig: api.TLS(p.Process.Identity),
		ReadHeaderTimeout: requestTimeout, IdleTimeout: requestTimeout,
		ErrorLog: slog.NewLogLogger(p.Process.Log.Handler(), slog.LevelDebug),
	}
	defer link.CloseWith(ctx, server)()
	if err := server.ServeTLS(p.Process.Listener, "", ""); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

func (p *Plane) handle(w http.ResponseWriter, r *http.Request) {
	request, err := io.ReadAll(r.Body)
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	// TLS has verified the certificate.
	caller, name := r.TLS.PeerCertificates[0].Subject.CommonName, r.PathValue("command")
	answer, status, err := p.obey(r.Context(), caller, name, request)
	if name != api.StatusCommand && status != http.StatusServiceUnavailable {
		p.Process.Log.Info("command", "name", name, "by", caller, "from", r.RemoteAddr, "err", err)
	}
	if err != nil {
		http.Error(w, err.Error(), status)
		return
	}
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(answer) // the caller may have left
}

func (p *Plane) obey(ctx context.Context, caller, name string, request []byte) (answer any, status int, err error) {
	command, l := p.commands[name], p.leader.Load()
	switch {
	case name == api.CredentialsCommand:
		return p.credentials(ctx, caller, request)
	case caller != api.Operator:
		return nil, http.StatusForbidden, fmt.Errorf("%s may not give commands: use the operator folder that init wrote", caller)
	case command == nil:
		return nil, http.StatusNotFound, fmt.Errorf("this control plane has no command %q: use its release", name)
	case l == nil && *p.trouble.Load() != "":
		return nil, http.StatusServiceUnavailable, errors.New(*p.trouble.Load())
	case l == nil:
		return nil, http.StatusServiceUnavailable, errors.New("it is a standby")
	}
	answer, err = command(ctx, l, request)
	if err != nil && (errors.Is(err, errDeposed) || p.leader.Load() != l) {
		return nil, http.StatusServiceUnavailable, err
	}
	return answer, http.StatusConflict, err
}

// credentials gives a host those of a node that is assigned to its machine. They
// were issued beforehand, so that no machine holds the key that signs. It needs
// no etcd, and a standby does it too.
func (p *Plane) credentials(ctx context.Context, caller string, request []byte) (map[string][]byte, int, error) {
	var name string
	if err := json.Unmarshal(request, &name); err != nil {
		return nil, http.StatusBadRequest, fmt.Errorf("malformed request: %w", err)
	}
	t := p.fleet.Topology()
	processes := t.Processes()
	assigned := slices.IndexFunc(processes, func(node topology.Process) bool {
		return node.Kind == topology.NodeKind && node.Name == name && topology.HostName(node.Machine) == caller
	})
	if assigned < 0 {
		return nil, http.StatusForbidden, fmt.Errorf("the topology does not assign %s to %s", name, caller)
	}
	if l, node := p.leader.Load(), processes[assigned]; l != nil && p.needsEtcdFor(t, node) {
		files, err := l.filesOfAdded(ctx, node)
		if err != nil {
			return nil, http.StatusServiceUnavailable, err
		}
		return files, http.StatusOK, nil
	}
	files := map[string][]byte{}
	for _, file := range api.CredentialFiles {
		var err error
		if files[file], err = os.ReadFile(filepath.Join(provision.SeatCredentials(p.Process.Config, name), file)); err != nil {
			return nil, http.StatusServiceUnavailable, err
		}
	}
	return files, http.StatusOK, nil
}
