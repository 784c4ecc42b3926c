package upgrade

import (
	"fmt"
	"slices"
	"time"

	"zoneproof/internal/topology"
)

// stepper makes an upgrade's decisions, with no I/O. Its clocks are not stored, so
// the time that the control plane was down halts nothing, and soaks nothing.
type stepper struct {
	State
	// Each is when something began, or zero: the stage, trouble, and being well.
	entered, troubled, well time.Time
}

// action is what a step asks for. Either part may be repeated.
type action struct {
	publish  func(next *topology.Topology) error
	evacuate bool
}

// step advances the state by what it sees.
func (s *stepper) step(v view, now time.Time) action {
	if s.entered.IsZero() {
		s.entered = now
	}
	trouble := s.trouble(v)
	switch fatal := s.fatal(v); {
	case s.superseded(v.Topology):
		s.Stage, s.Progress = Halted, "the metadata store's record of it is older than the cluster, which has had another command since"
		return action{}
	case len(fatal) > 0:
		s.halt(v, summary(fatal))
	case lasts(&s.troubled, len(trouble) > 0, now, s.Pace.Grace):
		s.halt(v, fmt.Sprintf("%s, for %s", summary(trouble), s.Pace.Grace))
	case now.Sub(s.entered) > s.Pace.Timeout:
		s.Stage, s.Progress = Halted, fmt.Sprintf("%s, after %s", s.Progress, s.Pace.Timeout)
	case len(trouble) > 0:
		s.well = time.Time{}
		s.wait(v, trouble)
	case s.Stage == Fetching:
		return s.fetch(v, now)
	default:
		return s.roll(v, now)
	}
	if s.Stage == Halted {
		return action{publish: s.stage}
	}
	return action{}
}

// lasts says that a condition has held for d, and keeps since when.
func lasts(since *time.Time, holds bool, now time.Time, d time.Duration) bool {
	if !holds {
		*since = time.Time{}
	} else if since.IsZero() {
		*since = now
	}
	return holds && now.Sub(*since) >= d
}

// fatal is what halts at once. A rollback is for when things are wrong, so it halts
// only if there is nothing to go back to. The hosts still restart no seat that a shard needs.
func (s *stepper) fatal(v view) (problems []string) {
	if s.Rollback {
		return append(v.tooOld(s.Before[:]...), v.replaced(s.Before, s.Same)...)
	}
	if v.Policy.Paused {
		return []string{errPaused.Error()}
	}
	problems = v.tooOld(s.Image)
	for zone := range topology.Zone(topology.Zones) {
		if s.Finished[zone] || (zone == s.Zone && s.Stage != Fetching) {
			problems = append(problems, v.crashing(zone, s.Image)...)
		}
	}
	return problems
}

// trouble holds everything up, and halts if it lasts.
func (s *stepper) trouble(v view) (problems []string) {
	switch {
	case s.Rollback:
	case s.Stage == Fetching:
		_, problems = v.unfetched(s.Image)
	default:
		for zone := range topology.Zone(topology.Zones) {
			if zone != s.Zone {
				problems = append(problems, v.unwell(zone)...)
			}
		}
	}
	return problems
}

func (s *stepper) fetch(v view, now time.Time) action {
	if s.Rollback { // each host has kept its image, and restarts nothing without it
		s.nextZone(v, now)
		return action{}
	}
	if waiting, _ := v.unfetched(s.Image); len(waiting) > 0 {
		s.wait(v, waiting)
		return action{}
	}
	if v.inUse(s.Image) {
		s.Same = s.Image
	}
	s.nextZone(v, now)
	return action{}
}

// nextZone prefers one that is unwell, which is where a bad image would be.
func (s *stepper) nextZone(v view, now time.Time) {
	s.Zone = topology.Zone(slices.Index(s.Finished[:], false))
	if s.Zone < 0 {
		s.finish(v)
		return
	}
	for zone := range topology.Zone(topology.Zones) {
		if !s.Finished[zone] && len(v.unwell(zone)) > 0 {
			s.Zone = zone
			break
		}
	}
	// A rollback can't wait for a planned failover, which may need the zone well.
	if s.Rollback || len(s.outdated(v)) == 0 {
		s.enter(v, Restarting, now)
	} else {
		s.enter(v, Evacuating, now)
	}
}

// outdated lists what the zone in hand waits for. A rollback goes on without a
// silent machine, which takes its image when it returns.
func (s *stepper) outdated(v view) []string {
	waiting, unknown := v.outdated(s.Zone, s.target(s.Zone))
	if s.Rollback {
		return waiting
	}
	return append(waiting, unknown...)
}

func (s *stepper) finish(v view) {
	s.Zone, s.Stage, s.Progress = 0, Done, "every node and router runs it"
	var unknown []string
	for zone := range topology.Zone(topology.Zones) {
		_, silent := v.outdated(zone, s.target(zone))
		unknown = append(unknown, silent...)
	}
	if len(unknown) > 0 {
		s.Progress += ", except perhaps " + summary(unknown)
	}
}

func (s *stepper) roll(v view, now time.Time) action {
	zone, image := s.Zone, s.target(s.Zone)
	leading, outdated := v.primaries(zone), s.outdated(v)
	switch {
	case s.Stage == Evacuating && len(leading) > 0:
		s.wait(v, leading)
		return action{evacuate: true}
	case s.Stage == Evacuating:
		s.enter(v, Restarting, now)
	case slices.ContainsFunc(v.Machines, func(m topology.Machine) bool { return m.Zone == zone && m.Image != image }):
		return action{publish: assign(zone, image)}
	case s.Stage == Restarting && len(outdated) > 0:
		s.wait(v, outdated)
		return action{evacuate: len(leading) > 0} // an election may have brought one back
	case s.Stage == Restarting && !s.Rollback:
		s.enter(v, Soaking, now)
	case s.Rollback || s.soaked(v, slices.Concat(outdated, v.unwell(zone)), now):
		s.Finished[zone] = true
		s.nextZone(v, now)
	}
	return action{}
}

func assign(zone topology.Zone, image string) func(*topology.Topology) error {
	return func(next *topology.Topology) error {
		for i := range next.Machines {
			if next.Machines[i].Zone == zone {
				next.Machines[i].Image = image
			}
		}
		return nil
	}
}

func (s *stepper) soaked(v view, problems []string, now time.Time) bool {
	if len(problems) > 0 {
		s.wait(v, problems)
	} else {
		s.wait(v, []string{fmt.Sprintf("it must stay well for %s", s.Pace.Soak)})
	}
	return lasts(&s.well, len(problems) == 0, now, s.Pace.Soak)
}

func (s *stepper) enter(v view, stage Stage, now time.Time) {
	s.Stage, s.entered, s.well = stage, now, time.Time{}
	s.Progress = s.heading(v)
}

func (s *stepper) heading(v view) string {
	if s.Stage == Fetching {
		return "fetching the image on every machine"
	}
	nth := 1
	for _, finished := range s.Finished {
		if finished {
			nth++
		}
	}
	return fmt.Sprintf("zone %s (%d of %d), %s", v.Zones[s.Zone], nth, topology.Zones, s.Stage)
}

func (s *stepper) wait(v view, reasons []string) { s.Progress = s.heading(v) + ": " + summary(reasons) }

func (s *stepper) halt(v view, why string) { s.Stage, s.Progress = Halted, s.heading(v)+": "+why }
