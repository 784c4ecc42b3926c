package api

import (
	"time"

	"zoneproof/internal/health"
	"zoneproof/internal/topology"
	"zoneproof/internal/wal"
)

// The operators' commands. Those that change the topology answer with its new version.
const (
	StatusCommand        = "status"         // answers with a Status
	PauseCommand         = "pause"          // takes whether to pause or to resume
	DrainCommand         = "drain"          // takes a Drain
	AddMachineCommand    = "add-machine"    // takes a topology.Machine
	AddRouterCommand     = "add-router"     // takes a topology.Router
	PlaceControlCommand  = "place-control"  // takes a topology.Control
	SpreadCommand        = "spread"         // takes whether to begin or to stop
	AddShardCommand      = "add-shard"      // takes an AddShard
	RetireMachineCommand = "retire-machine" // takes its name
)

// Drain keeps primaries off a target, or with Undo lets them back.
type Drain struct {
	// Target is such as "zone:a" or "machine:10.0.1.1".
	Target string `json:"target"`
	Undo   bool   `json:"undo,omitempty"`
}

// Status is what an instance knows. It is never changed once shared.
type Status struct {
	Instance string `json:"instance"`
	// Active says that this instance won the election. A standby only watches.
	Active bool `json:"active"`
	// Metadata is what is wrong with etcd, or empty.
	Metadata string             `json:"metadata,omitempty"`
	Topology *topology.Topology `json:"topology"`
	// Cluster is nil until the first survey, and Surveyed is when the last began.
	Cluster  *health.Cluster `json:"cluster"`
	Surveyed time.Time       `json:"surveyed"`
	// Silent gives, for each machine that has fallen wholly silent, since when.
	Silent map[string]time.Time `json:"silent,omitempty"`
	// Answering has the machines whose hosts answered.
	Answering map[string]bool `json:"answering,omitempty"`
	// Holds say what the active instance would do and cannot, and why.
	Holds []string `json:"holds,omitempty"`
	// Spreading says that seats are being evened out over the machines.
	Spreading bool `json:"spreading,omitempty"`
	// Failovers are the most recent, oldest first.
	Failovers []Failover `json:"failovers"`
}

// Reason says why a shard failed over.
type Reason string

// The reasons. A job, such as an upgrade, gives its own.
const (
	Unplanned Reason = "unplanned"
	// Handover is a planned failover that this instance did not ask for, such as an operator's switchover.
	Handover Reason = "handover"
	Drill    Reason = "drill"
	Balance  Reason = "balance"
	Draining Reason = "drain"
	// Spreading frees a seat that is to move to an emptier machine.
	Spreading Reason = "spread"
)

// Failover is one change of a shard's epoch.
type Failover struct {
	At     time.Time `json:"at"`
	Shard  int       `json:"shard"`
	From   string    `json:"from"`
	To     string    `json:"to"`
	Epoch  wal.Epoch `json:"epoch"`
	Reason Reason    `json:"reason"`
	// Stall is how long the control plane saw no primary admit transactions. It
	// leaves out the time that it took to notice a primary that fell silent.
	Stall time.Duration `json:"stall_ns"`
}

// AddShard lists one more shard, whose number must be Shard.
type AddShard struct {
	Shard int `json:"shard"`
	// Files has the credentials and the charter of each of its nodes.
	Files [topology.Zones]map[string][]byte `json:"files"`
}
