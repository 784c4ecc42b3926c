package provision

import (
	"bytes"
	"cmp"
	"os"
	"path/filepath"

	"zoneproof/internal/frontdoor"
	"zoneproof/internal/topology"
)

const (
	// FrontDoorDir holds, within a cluster's folder, HAProxy's configuration for each zone.
	FrontDoorDir = "front-door"
	outsideFile  = "outside.cfg"
)

// FrontDoorFile is the configuration for a zone, or for outside the zones if that is empty.
func FrontDoorFile(dir, zone string) string {
	if zone != "" {
		zone = "zone-" + zone + ".cfg"
	}
	return filepath.Join(dir, FrontDoorDir, cmp.Or(zone, outsideFile))
}

// WriteFrontDoors writes each FrontDoorFile. They hold no secret.
func WriteFrontDoors(dir string, t *topology.Topology) error {
	if err := os.MkdirAll(filepath.Join(dir, FrontDoorDir), 0o755); err != nil {
		return err
	}
	for _, zone := range append(t.Zones[:], "") {
		var text bytes.Buffer
		if err := frontdoor.Write(&text, t, zone); err != nil {
			return err
		}
		if err := os.WriteFile(FrontDoorFile(dir, zone), text.Bytes(), 0o644); err != nil {
			return err
		}
	}
	return nil
}
