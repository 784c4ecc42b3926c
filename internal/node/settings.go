package node

import (
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

const (
	// A backend costs memory only while it is open, and then up to about this much.
	backendBytes = 12 << 20
	// Each connection also takes shared memory for its locks, whether it is used or not.
	fewestConnections, mostConnections = 120, 400
)

// sizedSettings adds to an operator's settings a max_connections that fits the machine.
// The pool of backends follows that.
func sizedSettings(given map[string]string) map[string]string {
	var machine unix.Sysinfo_t
	_ = unix.Sysinfo(&machine) // it fails only for a bad pointer
	connections := min(max(machine.Totalram*uint64(machine.Unit)/backendBytes, fewestConnections), mostConnections)
	settings := map[string]string{"max_connections": strconv.FormatUint(connections, 10)}
	for name, value := range given {
		settings[strings.ToLower(name)] = value
	}
	return settings
}
