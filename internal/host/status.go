package host

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"text/tabwriter"
	"time"

	"zoneproof/internal/link"
	"zoneproof/internal/topology"
)

const (
	// statusPurpose answers with a Status as JSON.
	statusPurpose  link.Purpose = "zoneproof-host/1"
	statusFormat                = 1
	maxStatusBytes              = 16 << 20
)

// Status is a host's account of its machine.
type Status struct {
	Format  int    `json:"format"`
	Machine string `json:"machine"`
	// Topology is the version that the host holds.
	Topology  uint64    `json:"topology"`
	Images    []Image   `json:"images"`
	Processes []Process `json:"processes"`
	// GrowsFromOne says that it takes a topology with shards that were added to a lone one. A host of release 0.3.1 doesn't.
	GrowsFromOne bool `json:"grows_from_one,omitempty"`
}

// Image is one that the topology wants on the machine.
type Image struct {
	Name string `json:"name"`
	// Ready says that it is in the cache, matches its digest, and runs.
	Ready   bool   `json:"ready"`
	Problem string `json:"problem,omitempty"`
	// Release is what its binary says, if anything. A host of release 0.2.0 doesn't ask.
	Release string `json:"release,omitempty"`
	// Installed says that the host's own binary is the same as the image's.
	Installed bool `json:"installed,omitempty"`
	// InUse says that every process runs that very file, too.
	InUse bool `json:"in_use,omitempty"`
}

// Process is a node or a router.
type Process struct {
	Name string `json:"name"`
	// PID is 0 while it doesn't run. Image is empty for the host's own binary.
	PID   int    `json:"pid"`
	Image string `json:"image"`
	// Ready says that it has run for a second, and listens.
	Ready bool `json:"ready"`
	// Outdated says that it waits to be restarted on another image or address.
	Outdated bool `json:"outdated"`
	// Restarts counts the times that it ended by itself under this host. Failures
	// counts those since it last ran for a minute, or got another image.
	Restarts int `json:"restarts"`
	Failures int `json:"failures"`
	// Lingering are the ids of replaced routers that still serve their clients.
	Lingering []int  `json:"lingering,omitempty"`
	Problem   string `json:"problem,omitempty"`

	// images are those that it runs, or may fall back on.
	images []string
	// gone says that the machine has nothing left to do for it.
	gone bool
}

func (s *slot) publish(problem error) {
	report := &Process{
		Name: s.name, Image: s.image, Outdated: s.outdated(), Restarts: s.restarts, Failures: s.failures,
		images: slices.Clone(s.held.Images), gone: s.held.Address == "" && len(s.running()) == 0,
	}
	for _, p := range s.running() {
		if report.images = append(report.images, p.image); p == s.current {
			report.PID, report.Image, report.Ready = p.pid, p.image, p.ready
		} else {
			report.Lingering = append(report.Lingering, p.pid)
		}
	}
	if problem != nil {
		report.Problem = strings.Join(strings.Fields(strings.ReplaceAll(problem.Error(), ":\n", ": ")), " ")
	}
	if was := s.published.Swap(report); problem != nil && was.Problem != report.Problem {
		s.log.Warn("waiting", "why", report.Problem)
	}
}

// Status reads no file.
func (h *Host) Status() Status {
	t, _ := h.process.Topology.Current()
	status := Status{Format: statusFormat, Machine: h.machine, Topology: t.Version, GrowsFromOne: true}
	for _, s := range h.listSlots() {
		if p := s.published.Load(); !p.gone {
			status.Processes = append(status.Processes, *p)
		}
	}
	h.images.mu.Lock()
	defer h.images.mu.Unlock()
	for _, name := range slices.Sorted(maps.Keys(h.images.states)) {
		own := h.images.installed[name]
		image := Image{Name: name, Ready: true, Release: h.images.releases[name], Installed: own != nil, InUse: own != nil && allRun(status.Processes, own)}
		if err := h.images.states[name]; err != nil {
			image.Ready, image.Problem = false, err.Error()
		}
		status.Images = append(status.Images, image)
	}
	return status
}

// allRun is false if any process was started from an image, or from a file that a package has replaced since.
func allRun(processes []Process, program os.FileInfo) bool {
	return !slices.ContainsFunc(processes, func(p Process) bool {
		running, err := os.Stat(fmt.Sprintf("/proc/%d/exe", p.PID))
		return err != nil || !os.SameFile(program, running)
	})
}

func (h *Host) serveStatus(_ context.Context, conn net.Conn, _ string) error {
	return errors.Join(conn.SetDeadline(time.Now().Add(askTimeout)), json.NewEncoder(conn).Encode(h.Status()))
}

// Ask returns the status of a machine's host.
func Ask(ctx context.Context, endpoint *link.Endpoint, m topology.Machine) (*Status, error) {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	name := topology.HostName(m.Name)
	conn, err := endpoint.Dial(ctx, m.Address, name, statusPurpose)
	if err != nil {
		return nil, err
	}
	defer link.CloseWith(ctx, conn)()
	var status Status
	if err := json.NewDecoder(io.LimitReader(conn, maxStatusBytes)).Decode(&status); err != nil {
		return nil, fmt.Errorf("read the status of %s: %w", name, cmp.Or(ctx.Err(), err))
	}
	return &status, nil
}

// AskAll asks all those machines at once. A host that is silent has nil under its machine's name.
func AskAll(ctx context.Context, endpoint *link.Endpoint, machines []topology.Machine) map[string]*Status {
	statuses := make([]*Status, len(machines))
	var asking sync.WaitGroup
	for i, m := range machines {
		asking.Go(func() { statuses[i], _ = Ask(ctx, endpoint, m) })
	}
	asking.Wait()
	byName := map[string]*Status{}
	for i, m := range machines {
		byName[m.Name] = statuses[i]
	}
	return byName
}

// CannotGrow is true of a host of release 0.2.0 under a later image. It takes no topology with an added shard.
func (s *Status) CannotGrow() bool {
	return slices.ContainsFunc(s.Images, func(image Image) bool { return image.Ready }) &&
		!slices.ContainsFunc(s.Images, func(image Image) bool { return image.Release != "" })
}

// Process returns the named one, or nil.
func (s *Status) Process(name string) *Process {
	if i := slices.IndexFunc(s.Processes, func(p Process) bool { return p.Name == name }); i >= 0 {
		return &s.Processes[i]
	}
	return nil
}

// Image returns the state of the named one. The host's own binary is always ready.
func (s *Status) Image(name string) Image {
	if i := slices.IndexFunc(s.Images, func(image Image) bool { return image.Name == name }); i >= 0 {
		return s.Images[i]
	}
	return Image{Name: name, Ready: name == ""}
}

// Short abbreviates an image's name for a person.
func Short(image string) string {
	const digits = 12
	repository, digest, pinned := strings.Cut(image, "@sha256:")
	if !pinned {
		return cmp.Or(image, "the host's own binary")
	}
	return repository + "@" + digest[:min(len(digest), digits)]
}

// Print writes the status as tables.
func (s *Status) Print(w io.Writer) error {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "Machine %s, topology version %d\n\nPROCESS\tSTATE\tPID\tRESTARTS\tIMAGE\t\n", s.Machine, s.Topology)
	for _, p := range s.Processes {
		state, notes := "starting", p.Problem
		switch {
		case p.PID == 0:
			state = "down"
		case p.Ready:
			state = "ready"
		}
		if len(p.Lingering) > 0 {
			notes = fmt.Sprintf("replaced routers %v still serve their clients. %s", p.Lingering, notes)
		}
		fmt.Fprintf(table, "%s\t%s\t%d\t%d\t%s\t%s\n", p.Name, state, p.PID, p.Restarts, Short(p.Image), notes)
	}
	if len(s.Images) > 0 {
		fmt.Fprint(table, "\nIMAGE\tSTATE\n")
	}
	for _, image := range s.Images {
		fmt.Fprintf(table, "%s\t%s\n", Short(image.Name), cmp.Or(image.Problem, "ready"))
	}
	return table.Flush()
}
