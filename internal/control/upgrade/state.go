// Package upgrade moves a fleet to another image, one zone at a time.
//
// It changes nothing but the topology and who leads. Hosts restart the processes,
// each when its shard can spare it. Every step may be repeated, and progress is
// kept in etcd, so another instance of the control plane carries on where one died.
package upgrade

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"zoneproof/internal/host"
	"zoneproof/internal/topology"
)

const stateFormat = 1

// Stage is how far an upgrade has got.
type Stage string

// The stages. The middle three are repeated for each zone.
const (
	Fetching   Stage = "fetching"
	Evacuating Stage = "moving primaries out"
	Restarting Stage = "restarting"
	Soaking    Stage = "watching"
	Done       Stage = "done"
	Halted     Stage = "halted"
)

// Pace says how long an upgrade waits.
type Pace struct {
	// Soak is how long a zone must be well before the next is begun.
	Soak time.Duration `json:"soak_ns"`
	// Grace is how long trouble elsewhere may last, and Timeout how long a stage may.
	Grace   time.Duration `json:"grace_ns"`
	Timeout time.Duration `json:"timeout_ns"`
}

// DefaultPace is that of a plain "zoneproof upgrade".
var DefaultPace = Pace{Soak: time.Minute, Grace: 30 * time.Second, Timeout: 15 * time.Minute}

// Request starts an upgrade to an image, or the rollback of the last one.
type Request struct {
	Image    string `json:"image,omitempty"`
	Rollback bool   `json:"rollback,omitempty"`
	Pace     Pace   `json:"pace"`
}

// State is an upgrade that is under way, or the last one.
type State struct {
	Format int `json:"format"`
	Request
	// Before has each zone's image from when the fleet was last settled.
	Before [topology.Zones]string `json:"before"`
	// Same is an image of the very program that ran then, if the fleet ran its hosts' own binary.
	Same string `json:"same,omitempty"`
	// Moved is always set. Without it, the previous release's control plane refuses some rollbacks.
	Moved bool `json:"moved,omitempty"`

	Stage Stage `json:"stage"`
	// Zone is the one in hand, once the fetch is over.
	Zone     topology.Zone        `json:"zone"`
	Finished [topology.Zones]bool `json:"finished"`
	// Progress says in a line what it waits for, or why it halted.
	Progress string `json:"progress"`
}

// Running is false once it is done or halted.
func (s *State) Running() bool { return s.Stage != Done && s.Stage != Halted }

func (s *State) target(zone topology.Zone) string {
	if s.Rollback {
		return s.Before[zone]
	}
	return s.Image
}

// images are those that every host keeps: the new one, and those of a rollback.
func (s *State) images() (images []string) {
	for _, image := range append([]string{s.Image}, s.Before[:]...) {
		if image != "" && !slices.Contains(images, image) {
			images = append(images, image)
		}
	}
	return images
}

// Title says what it is, such as "Upgrade to example.com/zoneproof@0123456789ab".
func (s *State) Title() string {
	if s.Rollback {
		return "Rollback to " + host.Short(s.Before[0])
	}
	return "Upgrade to " + host.Short(s.Image)
}

// begin returns what a request leads to. A repeated one changes nothing, except
// that it starts a halted upgrade again. last is nil if none is recorded.
func begin(request Request, last *State, t *topology.Topology) (*State, error) {
	if err := check(request, t); err != nil {
		return nil, err
	}
	next := &State{Format: stateFormat, Request: request, Moved: true, Stage: Fetching, Progress: "starting"}
	if last == nil || !last.concerns(t) { // etcd is empty or old
		last = recoveredFor(request, t)
	} else if last.Running() && last.superseded(t) {
		halted := *last
		halted.Stage, last = Halted, &halted
	}
	switch {
	case last == nil && request.Rollback:
		return nil, fmt.Errorf("no upgrade is recorded: go back with --image; the hosts keep %q", t.Staged)
	case last == nil:
	case last.Stage != Halted && last.Rollback == request.Rollback && last.Image == request.Image:
		if last.Running() || last.reached(t) {
			return last, nil
		}
	case last.Running() && !request.Rollback:
		return nil, fmt.Errorf("%s is under way: wait for it, or use --halt or --rollback", last.Title())
	}
	if last != nil && (request.Rollback || last.Stage == Halted) {
		next.Before, next.Same = last.Before, last.Same
		return next, nil
	}
	for _, m := range t.Machines {
		next.Before[m.Zone] = cmp.Or(next.Before[m.Zone], m.Image)
	}
	return next, nil
}

func (s *State) reached(t *topology.Topology) bool {
	return !slices.ContainsFunc(t.Machines, func(m topology.Machine) bool { return m.Image != s.target(m.Zone) })
}

func check(request Request, t *topology.Topology) error {
	switch pace := request.Pace; {
	case request.Rollback == (request.Image != ""):
		return errors.New("give --image or --rollback")
	case pace.Soak < 0 || pace.Grace <= 0 || pace.Timeout <= pace.Soak:
		return errors.New("--soak cannot be negative, --grace must be positive, and --timeout must be longer than --soak")
	case t.Policy.Paused && !request.Rollback:
		return errPaused
	}
	for _, p := range t.Processes() {
		if p.Machine == "" && (p.Kind == topology.NodeKind || p.Kind == topology.RouterKind) {
			return fmt.Errorf("no host runs %s, so it cannot be upgraded this way: zoneproof init makes clusters with hosts", p.Name)
		}
	}
	if request.Rollback {
		return nil
	}
	trial := t.Next()
	trial.Staged = []string{request.Image}
	return trial.Validate()
}

var errPaused = errors.New("planned failovers are paused, and an upgrade needs them: zoneproof drills resume ends the pause")

// String is the state in two lines.
func (s *State) String() string {
	if s.Running() {
		return s.Title() + " is under way\n" + s.Progress
	}
	return fmt.Sprintf("%s is %s\n%s", s.Title(), s.Stage, s.Progress)
}
