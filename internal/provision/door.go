package provision

import (
	"errors"
	"path/filepath"
	"slices"

	"zoneproof/internal/frontdoor"
	"zoneproof/internal/topology"
)

// WriteDoor writes the folder of one door, from that of the authority. Its certificate lets clients
// verify it on its own machine and at some hosts. No process of the cluster takes that for one of its own.
// If the authority has replaced another, clients may trust either, and the door trusts only the new one.
func WriteDoor(authorityDir, out string, t *topology.Topology, hosts ...string) error {
	authority, err := loadAuthority(authorityDir, t)
	if err != nil {
		return err
	}
	identity, err := authority.IssueServer("door", slices.Concat(frontdoor.Hosts, hosts)...)
	if err != nil {
		return err
	}
	return errors.Join(saveWithChain(identity, out, authority.Certificate.Certificate[1:]), t.Write(filepath.Join(out, topology.File)))
}
