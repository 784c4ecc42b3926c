package node

import "golang.org/x/sys/unix"

const (
	// A backend costs memory only while it is open, and then up to about this much.
	backendBytes = 12 << 20
	// Each connection also takes shared memory for its locks, whether it is used or not.
	fewestConnections, mostConnections = 120, 400
)

// fittingConnections is a max_connections that fits the machine. The pool of backends follows that.
func fittingConnections() int {
	var machine unix.Sysinfo_t
	_ = unix.Sysinfo(&machine) // it fails only for a bad pointer
	return int(min(max(machine.Totalram*uint64(machine.Unit)/backendBytes, fewestConnections), mostConnections))
}
