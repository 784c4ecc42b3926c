package host

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"zoneproof/internal/chans"
	"zoneproof/internal/host/image"
	"zoneproof/internal/link"
	"zoneproof/internal/topology"
)

const (
	// blobsPurpose takes an image.Blob as JSON, and answers with its bytes, if it has them.
	blobsPurpose link.Purpose = "zoneproof-blobs/1"

	maxStaged       = 8
	peersPerAttempt = 3
	maxRequestBytes = 4 << 10
	// scrubInterval is how often the cache is checked, so that damage is repaired
	// before a restart finds it.
	scrubInterval = 10 * time.Minute
	blobTimeout   = 10 * time.Minute
	trialTimeout  = 30 * time.Second
)

var errNotFetched = errors.New("not fetched yet")

// images keeps in the cache what the machine runs, ran last, and may run next.
// The empty image is the host's own binary.
type images struct {
	host  *Host
	cache *image.Cache
	own   string
	// damaged wakes keep.
	damaged chan struct{}

	mu sync.Mutex
	// states has an entry for each wanted image, which is nil once it is ready.
	states map[string]error
	// installed has those whose binary is the host's own, each with that file.
	installed map[string]os.FileInfo
	releases  map[string]string
}

func newImages(h *Host) (*images, error) {
	own, err := os.Executable()
	if err != nil {
		return nil, err
	}
	data, err := filepath.Abs(h.process.Data)
	return &images{
		host: h, cache: image.NewCache(filepath.Join(data, "images")), own: own, damaged: make(chan struct{}, 1),
		installed: map[string]os.FileInfo{}, releases: map[string]string{},
	}, err
}

// check says why an image was not ready when keep last looked.
func (im *images) check(name string) error {
	im.mu.Lock()
	defer im.mu.Unlock()
	err, known := im.states[name]
	switch {
	case name == "" || (known && err == nil):
		return nil
	case !known:
		err = errNotFetched
	}
	return fmt.Errorf("waiting for image %s: %w", name, err)
}

// program returns an image's binary, checked just now. It never waits for a fetch.
func (im *images) program(ctx context.Context, name string) (string, error) {
	if name == "" {
		return im.own, nil
	}
	program, err := im.cache.Program(name)
	switch wasReady := im.check(name) == nil; {
	case err == nil && !wasReady:
		err = try(ctx, program)
	case err != nil && wasReady:
		im.note(name, err)
		chans.Signal(im.damaged)
	}
	return program, err
}

// try finds a binary that this machine can't run, before a process is stopped for it.
func try(ctx context.Context, program string) error {
	ctx, cancel := context.WithTimeout(ctx, trialTimeout)
	defer cancel()
	var complaint bytes.Buffer
	cmd := exec.CommandContext(ctx, program, "--help")
	cmd.Stderr, cmd.WaitDelay = &complaint, time.Second
	if err := cmd.Run(); err != nil {
		return fmt.Errorf("its binary does not run on this machine: %w %.200s", err, bytes.TrimSpace(complaint.Bytes()))
	}
	return nil
}

// releaseOf is empty for a program that doesn't say.
func releaseOf(ctx context.Context, program string) (release string) {
	ctx, cancel := context.WithTimeout(ctx, trialTimeout)
	defer cancel()
	said, _ := exec.CommandContext(ctx, program, "--version").Output()
	_, _ = fmt.Sscanf(string(said), "zoneproof version %s", &release)
	return release
}

func (im *images) note(name string, err error) {
	im.mu.Lock()
	defer im.mu.Unlock()
	was, known := im.states[name]
	switch log := im.host.process.Log; {
	case err == nil && (was != nil || !known):
		log.Info("an image is ready", "image", name)
	case err != nil && was == nil:
		log.Warn("an image is not ready", "image", name, "err", err)
	}
	if im.states == nil {
		im.states = map[string]error{}
	}
	im.states[name] = err
}

// keep fetches, checks and prunes until ctx ends.
func (im *images) keep(ctx context.Context) {
	for failures := 0; ctx.Err() == nil; {
		t, changed := im.host.process.Topology.Current()
		wait := scrubInterval
		if im.refresh(ctx, t) {
			failures = 0
		} else {
			failures++
			wait = backoff(failures + 1)
		}
		select {
		case <-ctx.Done():
		case <-changed:
		case <-im.damaged:
		case <-time.After(wait):
		}
	}
}

// refresh returns true if every wanted image is ready.
func (im *images) refresh(ctx context.Context, t *topology.Topology) (complete bool) {
	wanted := slices.Clone(t.Staged[:min(len(t.Staged), maxStaged)])
	if m := t.Machine(im.host.machine); m != nil && m.Image != "" && !slices.Contains(wanted, m.Image) {
		wanted = slices.Insert(wanted, 0, m.Image)
	}
	kept := slices.Clone(wanted)
	for _, s := range im.host.listSlots() {
		kept = append(kept, s.published.Load().images...)
	}
	im.mu.Lock()
	maps.DeleteFunc(im.states, func(name string, _ error) bool { return !slices.Contains(wanted, name) })
	maps.DeleteFunc(im.installed, func(name string, _ os.FileInfo) bool { return !slices.Contains(wanted, name) })
	maps.DeleteFunc(im.releases, func(name, _ string) bool { return !slices.Contains(wanted, name) })
	im.mu.Unlock()
	if err := im.cache.Prune(kept); err != nil {
		im.host.process.Log.Warn("cannot prune the image cache", "err", err)
	}
	complete = true
	for _, name := range wanted {
		program, err := im.cache.Fetch(ctx, name, im.sources(t)...)
		release := ""
		if err == nil {
			release, err = releaseOf(ctx, program), try(ctx, program)
		}
		own, _ := os.Stat(im.own) // it is nil if the file has gone
		if !im.cache.Holds(name, im.own) {
			own = nil
		}
		im.mu.Lock()
		im.installed[name], im.releases[name] = own, release
		im.mu.Unlock()
		if ctx.Err() == nil {
			im.note(name, err)
		}
		complete = complete && err == nil
	}
	return complete
}

// sources are the registry, and then a few other hosts in case it is down.
func (im *images) sources(t *topology.Topology) []image.Source {
	sources := []image.Source{image.Registry{Insecure: im.host.options.InsecureRegistry}}
	for _, i := range rand.Perm(len(t.Machines)) {
		if m := t.Machines[i]; m.Name != im.host.machine && len(sources) <= peersPerAttempt {
			sources = append(sources, peer{im.host.process.Endpoint, m})
		}
	}
	return sources
}

// peer is another host's cache.
type peer struct {
	endpoint *link.Endpoint
	machine  topology.Machine
}

func (p peer) Open(ctx context.Context, blob image.Blob) (io.ReadCloser, error) {
	conn, err := p.endpoint.Dial(ctx, p.machine.Address, topology.HostName(p.machine.Name), blobsPurpose)
	if err != nil {
		return nil, err
	}
	link.CloseWith(ctx, conn)
	return conn, json.NewEncoder(conn).Encode(blob)
}

func (im *images) serveBlob(ctx context.Context, conn net.Conn, _ string) error {
	var blob image.Blob
	if err := errors.Join(conn.SetDeadline(time.Now().Add(blobTimeout)), json.NewDecoder(io.LimitReader(conn, maxRequestBytes)).Decode(&blob)); err != nil {
		return err
	}
	content, err := im.cache.Open(ctx, blob)
	if err != nil {
		return err
	}
	_, err = io.Copy(conn, content)
	return errors.Join(err, content.Close())
}
