// Package registry is the OCI registry of a local cluster: go-containerregistry's,
// with its images kept on disk. It has no login, so it belongs on loopback.
package registry

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path"
	"path/filepath"
	"sync"
	"time"

	oci "github.com/google/go-containerregistry/pkg/registry"

	"zoneproof/internal/disk"
)

const (
	journalFile      = "manifests.json"
	journalFormat    = 1
	maxManifestBytes = 4 << 20
	headerTimeout    = 10 * time.Second
)

// journal lists the manifests that were pushed, in order. The library keeps them
// only in memory, so they are pushed to it again at each start.
type journal struct {
	Format  int      `json:"format"`
	Uploads []upload `json:"uploads"`
}

type upload struct {
	Path      string `json:"path"`
	MediaType string `json:"media_type"`
	Manifest  []byte `json:"manifest"`
}

type registry struct {
	library http.Handler
	path    string

	mu      sync.Mutex
	journal journal
}

// Open returns a registry that keeps its images in dir.
func Open(dir string, log *slog.Logger) (http.Handler, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	r := &registry{
		library: oci.New(oci.WithBlobHandler(oci.NewDiskBlobHandler(dir)), oci.Logger(slog.NewLogLogger(log.Handler(), slog.LevelDebug))),
		path:    filepath.Join(dir, journalFile), journal: journal{Format: journalFormat},
	}
	if err := disk.ReadJSON(r.path, journalFormat, &r.journal); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, u := range r.journal.Uploads {
		if answer := r.put(u); answer.Code != http.StatusCreated {
			return nil, fmt.Errorf("%s is damaged: %s: %s", r.path, u.Path, answer.Body)
		}
	}
	return r, nil
}

func (r *registry) put(u upload) *httptest.ResponseRecorder {
	request, answer := httptest.NewRequest(http.MethodPut, u.Path, bytes.NewReader(u.Manifest)), httptest.NewRecorder()
	request.Header.Set("Content-Type", u.MediaType)
	r.library.ServeHTTP(answer, request)
	return answer
}

func (r *registry) ServeHTTP(w http.ResponseWriter, request *http.Request) {
	if request.Method != http.MethodPut || path.Base(path.Dir(request.URL.Path)) != "manifests" {
		r.library.ServeHTTP(w, request)
		return
	}
	manifest, err := io.ReadAll(http.MaxBytesReader(w, request.Body, maxManifestBytes))
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	u := upload{Path: request.URL.EscapedPath(), MediaType: request.Header.Get("Content-Type"), Manifest: manifest}
	r.mu.Lock()
	defer r.mu.Unlock()
	answer := r.put(u)
	if answer.Code == http.StatusCreated {
		r.journal.Uploads = append(r.journal.Uploads, u)
		if err := disk.WriteJSON(r.path, r.journal); err != nil {
			http.Error(w, err.Error(), http.StatusInternalServerError)
			return
		}
	}
	maps.Copy(w.Header(), answer.Header())
	w.WriteHeader(answer.Code)
	_, _ = answer.Body.WriteTo(w) // the client reports a lost answer
}

// Serve runs a registry at the address until ctx ends.
func Serve(ctx context.Context, address, dir string, log *slog.Logger) error {
	handler, err := Open(dir, log)
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	server := &http.Server{Handler: handler, ReadHeaderTimeout: headerTimeout}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	log.Info("serving images", "address", listener.Addr())
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}
