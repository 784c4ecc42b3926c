package bench

import (
	"fmt"
	"path/filepath"

	"golang.org/x/sys/unix"

	"zoneproof/internal/config"
	"zoneproof/internal/lab/dev"
	"zoneproof/internal/provision"
	"zoneproof/internal/topology"
)

// divideMachines divides the servers' cores evenly. A zone is one machine, except in the uneven fleet.
func (t *trial) divideMachines() (machines [topology.Zones][]dev.Machine, _ error) {
	cores, perZone := listCores(&t.cores.servers), 1
	if t.experiment.name == unevenFleet {
		perZone = min(max(len(cores)/topology.Zones, 1), mostMachinesPerZone)
	}
	all := perZone * topology.Zones
	if len(cores)%all != 0 {
		return machines, fmt.Errorf("each of %d machines needs cores of its own: give --cores a multiple of that, not %d", all, len(cores))
	}
	for i := range all {
		var machine dev.Machine
		for _, core := range cores[i*len(cores)/all : (i+1)*len(cores)/all] {
			machine.Cores.Set(core)
		}
		if t.experiment.name == unevenFleet && !t.Unseen {
			machine.StolenFile = filepath.Join(t.dir, fmt.Sprint("stolen-", i))
		}
		machines[i/perZone] = append(machines[i/perZone], machine)
	}
	return machines, nil
}

// machineOf leaves the uneven fleet's routers with the generator, since real ones have machines of their own.
func (t *trial) machineOf(p provision.Process) *dev.Machine {
	switch {
	case p.Zone < 0 || p.Zone >= topology.Zones:
		return nil
	case p.Kind == config.Node:
		return t.seatsMachine(p.Index, p.Zone)
	case t.experiment.name == unevenFleet:
		return &dev.Machine{Cores: t.cores.generator}
	}
	return &t.machines[p.Zone][0]
}

// seatsMachine gives all machines as many homes, and as many different partners as it can.
func (t *trial) seatsMachine(shard int, zone topology.Zone) *dev.Machine {
	machines, nth := t.machines[zone], shard/topology.Zones
	round := nth / len(machines)
	shifts := [topology.Zones]int{0, 1 + round, 2 * round}
	return &machines[(nth+shifts[(int(zone)+2*shard)%topology.Zones])%len(machines)]
}

func listCores(set *unix.CPUSet) (cores []int) {
	for core := 0; len(cores) < set.Count(); core++ {
		if set.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores
}
