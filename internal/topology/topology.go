// Package topology defines the versioned document that lists a cluster's
// shards, hash ranges, seats and addresses. It does not say who leads.
package topology

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"math/bits"
	"regexp"
	"slices"
	"strings"
)

const (
	// Format is the version of the document's layout.
	Format = 1
	// CollatedFormat has the same layout, and marks a cluster that may have a collation of its own. It keeps
	// out release 0.2.0, whose routers would merge text by code point.
	CollatedFormat = 2
	// GrownFormat may also have added shards. It keeps out the releases that would give those hashes.
	GrownFormat = 3
	// Zones is the number of zones, and so of seats in a shard.
	Zones = 3
	// MaxShards is the most shards that a cluster can have.
	MaxShards = 4096
)

// Zone is an index into Topology.Zones. Within a shard it also names a seat.
type Zone int

// Topology is one version of the document. It is never changed once shared.
type Topology struct {
	Format  int           `json:"format"`
	Cluster string        `json:"cluster"`
	Version uint64        `json:"version"`
	Parent  string        `json:"parent,omitempty"` // Digest of the version before
	Zones   [Zones]string `json:"zones"`
	Shards  []Shard       `json:"shards"`
	Routers []Router      `json:"routers"`
	// Added counts the last shards, which were not there at the founding.
	Added int `json:"added,omitempty"`

	// The rest is for hosts and the control plane. A cluster can do without both.
	Machines []Machine `json:"machines,omitempty"`
	// Staged are images that every host keeps in its cache, besides the one it runs.
	Staged   []string  `json:"staged,omitempty"`
	Controls []Control `json:"controls,omitempty"`
	Policy   Policy    `json:"policy,omitzero"`
}

// Shard begins with the key hashes from Start up to the next founder's Start. An added one begins with none.
type Shard struct {
	Start uint64      `json:"start,string"`
	Seats [Zones]Seat `json:"seats"`
	// Move is zero unless a seat is moving.
	Move Move `json:"move,omitzero"`
}

// Seat is a shard's place in one zone.
type Seat struct {
	Address string `json:"address"`
	// Incarnation starts at 1 and rises when the seat moves to another machine.
	Incarnation uint32 `json:"incarnation"`
	// Machine is empty for a node that no host runs.
	Machine string `json:"machine,omitempty"`
}

// Router is where clients connect.
type Router struct {
	Zone    Zone   `json:"zone"`
	Address string `json:"address"`
	// Machine is empty for a router that no host runs.
	Machine string `json:"machine,omitempty"`
}

// Control is where an instance of the control plane takes commands.
type Control struct {
	Zone    Zone   `json:"zone"`
	Address string `json:"address"`
	// Metadata is the client address of the member of etcd that runs beside it.
	Metadata string `json:"metadata"`
}

// EvenStart is the Start of shard i when n shards share the hashes equally.
func EvenStart(i, n int) uint64 {
	start, _ := bits.Div64(uint64(i), 0, uint64(n))
	return start
}

// NodeName is the name of a seat's node, such as "node:3b".
func (t *Topology) NodeName(shard int, zone Zone) string {
	return fmt.Sprintf("node:%d%s", shard, t.Zones[zone])
}

// RouterName is the name of a router, such as "router:0".
func RouterName(index int) string { return fmt.Sprintf("router:%d", index) }

// IsRouterName reports whether a name is one of those.
func IsRouterName(name string) bool { return strings.HasPrefix(name, "router:") }

// ZoneNamed looks up a zone by its name.
func (t *Topology) ZoneNamed(name string) (Zone, error) {
	i := slices.Index(t.Zones[:], name)
	if i < 0 {
		return 0, fmt.Errorf("no zone %q: the zones are %v", name, t.Zones)
	}
	return Zone(i), nil
}

// Digest identifies this version's content.
func (t *Topology) Digest() string {
	encoded, err := json.Marshal(t)
	if err != nil {
		panic(err) // the document holds only strings and integers
	}
	sum := sha256.Sum256(encoded)
	return hex.EncodeToString(sum[:])
}

var zoneName = regexp.MustCompile(`^[a-z][a-z0-9-]{0,31}$`)

// Validate checks the document on its own, without regard to other versions.
func (t *Topology) Validate() error {
	switch {
	case t.Format < Format || t.Format > GrownFormat:
		return fmt.Errorf("format %d is not supported: this release reads formats up to %d", t.Format, GrownFormat)
	case t.Cluster == "" || t.Version == 0:
		return errors.New("cluster and version must be set")
	case (t.Version == 1) != (t.Parent == ""):
		return errors.New("every version but the first must name its parent")
	case len(t.Shards) == 0 || len(t.Shards) > MaxShards:
		return fmt.Errorf("%d shards: a cluster has 1 to %d", len(t.Shards), MaxShards)
	}
	for i, name := range t.Zones {
		if !zoneName.MatchString(name) || slices.Index(t.Zones[:], name) != i {
			return fmt.Errorf("zone %q: names must differ and match %s", name, zoneName)
		}
	}
	if err := t.validateRanges(); err != nil {
		return err
	}
	return t.validateProcesses()
}
