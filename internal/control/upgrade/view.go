package upgrade

import (
	"cmp"
	"fmt"
	"slices"

	"zoneproof/internal/health"
	"zoneproof/internal/host"
	"zoneproof/internal/topology"
	"zoneproof/internal/wire"
)

// A process that has ended this often on its new image halts the upgrade at once.
const maxFailures = 2

// view is the fleet at one time. Each of its checks lists what fails it.
type view struct {
	*topology.Topology
	cluster *health.Cluster
	// hosts has the status of each machine whose host answered.
	hosts map[string]*host.Status
}

// hosted lists a zone's nodes and routers, but for a router that is retired or whose machine has been
// given up, which the topology goes on listing.
func (v view) hosted(zone topology.Zone) []topology.Process {
	return slices.DeleteFunc(v.Processes(), func(p topology.Process) bool {
		wanted := p.Kind == topology.NodeKind || (p.Kind == topology.RouterKind && !v.Retired(p.Index) && !v.givenUp(p.Machine))
		return p.Zone != zone || !wanted
	})
}

func (v view) givenUp(machine string) bool {
	if v.hosts[machine] != nil {
		return false
	}
	m := v.Machine(machine)
	return m != nil && m.Retiring
}

// report is nil if the process's host has said nothing of it.
func (v view) report(p topology.Process) *host.Process {
	if status := v.hosts[p.Machine]; status != nil {
		return status.Process(p.Name)
	}
	return nil
}

// unwell lists a zone's seats that don't serve, and its routers that aren't ready.
func (v view) unwell(zone topology.Zone) (problems []string) {
	for _, p := range v.hosted(zone) {
		if p.Kind == topology.NodeKind {
			if p.Index >= len(v.cluster.Shards) {
				problems = append(problems, p.Name+" has just been added")
			} else if seat := v.cluster.Shards[p.Index].Seats[zone]; seat.Role != wire.Primary && (seat.Role != wire.Replica || !seat.CaughtUp) {
				problems = append(problems, p.Name+" is not caught up")
			}
		} else if report := v.report(p); report == nil || !report.Ready {
			problems = append(problems, p.Name+" is not ready")
		}
	}
	return problems
}

func (v view) primaries(zone topology.Zone) (names []string) {
	for _, shard := range v.cluster.Shards {
		if shard.Primary == v.Zones[zone] {
			names = append(names, shard.Seats[zone].Name+" still leads")
		}
	}
	return names
}

// unfetched lists the machines that lack an image, and those among them that are
// in trouble. One that runs nothing may be silent: it fetches when it returns.
func (v view) unfetched(image string) (waiting, trouble []string) {
	busy := map[string]bool{}
	for zone := range topology.Zone(topology.Zones) {
		for _, p := range v.hosted(zone) {
			busy[p.Machine] = true
		}
	}
	for _, m := range v.Machines {
		switch status := v.hosts[m.Name]; {
		case status == nil && busy[m.Name]:
			trouble = append(trouble, topology.HostName(m.Name)+" does not answer")
		case status == nil || status.Image(image).Ready:
		case status.Image(image).Problem != "":
			trouble = append(trouble, m.Name+": "+status.Image(image).Problem)
		default:
			waiting = append(waiting, m.Name+" is fetching")
		}
	}
	return append(slices.Clone(trouble), waiting...), trouble
}

// outdated lists a zone's processes that are not yet ready on an image, and apart
// from them those that no host answers for.
func (v view) outdated(zone topology.Zone, image string) (waiting, unknown []string) {
	for _, p := range v.hosted(zone) {
		switch report := v.report(p); {
		case report == nil:
			unknown = append(unknown, p.Name+": "+topology.HostName(p.Machine)+" does not answer for it")
		case report.Image != image || !report.Ready:
			waiting = append(waiting, p.Name+": "+cmp.Or(report.Problem, "restarting"))
		}
	}
	return waiting, unknown
}

func (v view) crashing(zone topology.Zone, image string) (problems []string) {
	for _, p := range v.hosted(zone) {
		if report := v.report(p); report != nil && report.Image == image && !report.Ready && report.Failures >= maxFailures {
			problems = append(problems, fmt.Sprintf("%s keeps ending on the new image: see its log on %s", p.Name, p.Machine))
		}
	}
	return problems
}

// unspoken are the releases that this one does not run beside.
var unspoken = []string{"0.1.0", "0.2.0", "0.3.0", "0.3.1"}

// tooOld names an image of one of those. The empty one is a host's own program.
func (v view) tooOld(images ...string) []string {
	for _, m := range v.Machines {
		status := v.hosts[m.Name]
		for _, image := range images {
			switch {
			case status == nil:
			case slices.Contains(unspoken, status.Image(image).Release):
				return []string{fmt.Sprintf("the image has release %s, which does not run beside this one", status.Image(image).Release)}
			case image == "" && !status.GrowsFromOne:
				return []string{m.Name + " has a release from before 0.4.0 installed, which does not run beside this one"}
			}
		}
	}
	return nil
}

// inUse says that an image would change no process's program.
func (v view) inUse(image string) bool {
	return !slices.ContainsFunc(v.Machines, func(m topology.Machine) bool { return v.hosts[m.Name] != nil && !v.hosts[m.Name].Image(image).InUse })
}

// replaced lists the machines that would go back to their host's own binary, although that has become the upgrade's.
func (v view) replaced(before [topology.Zones]string, same string) (problems []string) {
	isNew := func(image host.Image) bool {
		return image.Installed && image.Name != same && !slices.Contains(before[:], image.Name)
	}
	for _, m := range v.Machines {
		if status := v.hosts[m.Name]; status != nil && before[m.Zone] == "" && slices.ContainsFunc(status.Images, isNew) {
			problems = append(problems, m.Name+" has the new release installed: push an image of the earlier one, and give that as --image")
		}
	}
	return problems
}

// summary gives the first of a list, and counts the rest.
func summary(list []string) string {
	if len(list) == 1 {
		return list[0]
	}
	return fmt.Sprintf("%s (and %d more)", list[0], len(list)-1)
}
