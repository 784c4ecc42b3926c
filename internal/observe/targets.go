package observe

import (
	"encoding/json"
	"net"
	"net/http"
	"strconv"

	"zoneproof/internal/topology"
)

// PortOffset is how far above its port in the topology a process has its metrics.
const PortOffset = 2000

// Target is one process, in the format of Prometheus's service discovery.
type Target struct {
	Addresses []string          `json:"targets"`
	Labels    map[string]string `json:"labels"`
}

// Targets lists where each process has its metrics, unless it was given another port.
func Targets(t *topology.Topology) (targets []Target) {
	for _, p := range t.Processes() {
		if (p.Kind == topology.RouterKind && t.Retired(p.Index)) || (p.Kind == topology.HostKind && t.Spent(t.Machines[p.Index])) {
			continue
		}
		host, port, _ := net.SplitHostPort(p.Address) // the topology is valid
		number, _ := strconv.Atoi(port)
		targets = append(targets, Target{
			Addresses: []string{net.JoinHostPort(host, strconv.Itoa(number+PortOffset))},
			Labels:    map[string]string{"cluster": t.Cluster, "process": p.Name, "kind": string(p.Kind), "zone": t.Zones[p.Zone]},
		})
	}
	return targets
}

func writeTargets(w http.ResponseWriter, t *topology.Topology) {
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(Targets(t)) // the client has gone
}
