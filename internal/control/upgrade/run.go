package upgrade

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"zoneproof/internal/control"
	"zoneproof/internal/control/api"
	"zoneproof/internal/host"
	"zoneproof/internal/topology"
)

// The commands. Each answers with a State.
const (
	StartCommand  = "upgrade" // takes a Request
	HaltCommand   = "upgrade-halt"
	StatusCommand = "upgrade-status"
)

const (
	// key names the job while it runs, and its result afterwards.
	key          = "upgrade"
	idleInterval = time.Second
	stepInterval = 250 * time.Millisecond
	// evacuationSlice lets health be checked, and a halt be heard, while primaries move.
	evacuationSlice = 5 * time.Second

	reason api.Reason = "upgrade"
)

var errNone = errors.New("no upgrade is recorded: zoneproof upgrade --image starts one")

// runner's lock keeps a command from coming between a step and its record.
type runner struct{ mu sync.Mutex }

// Extension adds upgrades to the control plane.
func Extension() control.Extension {
	r := new(runner)
	return control.Extension{Lead: r.lead, Commands: map[string]control.Command{
		StartCommand: control.Typed(r.start), HaltCommand: control.Typed(r.halt), StatusCommand: control.Typed(status),
	}}
}

// Current returns the upgrade that is under way, or else the last, or else nil.
func Current(ctx context.Context, l *control.Leader) (*State, error) {
	var state State
	found, err := l.Job(ctx, key, &state)
	if err == nil && !found {
		found, err = l.Load(ctx, key, &state)
	}
	switch {
	case err != nil:
		return nil, err
	case !found:
		return nil, nil
	case state.Format != stateFormat:
		return nil, fmt.Errorf("the upgrade's record has format %d, and this control plane reads format %d: run the newer release", state.Format, stateFormat)
	}
	return &state, nil
}

// save ends the job of an upgrade that has stopped, so that a halt holds up no repair.
func save(ctx context.Context, l *control.Leader, state *State) error {
	l.Process.Log.Info("upgrade", "what", state.Title(), "stage", state.Stage, "progress", state.Progress)
	if state.Running() {
		return l.SaveJob(ctx, key, state)
	}
	if err := l.Save(ctx, key, state); err != nil {
		return err
	}
	return l.EndJob(ctx, key)
}

func status(ctx context.Context, l *control.Leader, _ any) (any, error) {
	state, err := Current(ctx, l)
	if err == nil && state == nil {
		err = errNone
	}
	return state, err
}

func (r *runner) start(ctx context.Context, l *control.Leader, request Request) (any, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	last, err := Current(ctx, l)
	if err != nil {
		return nil, err
	}
	t, err := l.Publish(ctx, func(*topology.Topology) error { return nil }) // to have the fleet's newest
	if err != nil {
		return nil, err
	}
	state, err := begin(request, last, t)
	if err != nil || state == last {
		return state, err
	}
	if _, err := l.Publish(ctx, state.stage); err != nil {
		return nil, err
	}
	return state, save(ctx, l, state)
}

func (r *runner) halt(ctx context.Context, l *control.Leader, _ any) (any, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	state, err := Current(ctx, l)
	if err != nil || state == nil {
		return nil, cmp.Or(err, errNone)
	}
	if !state.Running() {
		return state, nil
	}
	running := *state
	state.Stage, state.Progress = Halted, "by an operator, at "+state.Progress
	if err := save(ctx, l, state); err != nil {
		return nil, err
	}
	if _, err := l.Publish(ctx, running.unlessSuperseded(state.stage)); err != nil {
		l.Process.Log.Warn("the upgrade is halted, but only etcd knows", "err", err)
	}
	return state, nil
}

func (r *runner) lead(ctx context.Context, l *control.Leader) {
	var s stepper
	for lastErr := ""; ; {
		wait := idleInterval
		if err := r.advance(ctx, l, &s); err != nil && ctx.Err() == nil && err.Error() != lastErr {
			lastErr = err.Error()
			l.Process.Log.Warn("a step of the upgrade is tried again", "err", err)
		} else if err == nil && s.Format != 0 && s.Running() {
			wait = stepInterval
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(wait):
		}
	}
}

// advance takes one step, if an upgrade is under way.
func (r *runner) advance(ctx context.Context, l *control.Leader, s *stepper) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	stored, err := Current(ctx, l)
	if err != nil {
		return err
	}
	if stored == nil || !stored.Running() {
		*s = stepper{}
		return nil
	}
	if *stored != s.State {
		*s = stepper{State: *stored}
		// A new instance may hold an older topology than the nodes, and would judge the record by it.
		if _, err := l.Publish(ctx, func(*topology.Topology) error { return nil }); err != nil {
			*s = stepper{}
			return err
		}
	}
	next := s.step(look(ctx, l), time.Now())
	if s.State != *stored {
		if err := save(ctx, l, &s.State); err != nil {
			return err
		}
	}
	switch {
	case next.publish != nil:
		_, err = l.Publish(ctx, stored.unlessSuperseded(next.publish))
	case next.evacuate:
		slice, cancel := context.WithTimeout(ctx, evacuationSlice)
		defer cancel()
		if err = l.Evacuate(slice, s.Zone, reason); slice.Err() != nil {
			return nil
		}
	}
	return err
}

// look surveys the shards and asks every host, all at once.
func look(ctx context.Context, l *control.Leader) view {
	t, _ := l.Process.Topology.Current()
	v := view{Topology: t}
	var asking sync.WaitGroup
	asking.Go(func() { v.hosts = host.AskAll(ctx, l.Process.Endpoint, t.Machines) }) // the checks name one that is silent
	v.cluster = l.Survey(ctx)
	asking.Wait()
	return v
}
