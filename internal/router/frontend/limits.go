package frontend

import (
	"math"

	"golang.org/x/sys/unix"
)

const (
	// DefaultMaxClients is how many sessions a router holds, unless it is
	// configured otherwise or may open too few files.
	DefaultMaxClients = 40_000
	// adminReserve is room past that limit for admin-only sessions.
	adminReserve = 16
	// spareFiles is kept for links to nodes, and as much again for handshakes.
	spareFiles = 1024
)

type limits struct {
	clients int64
	// connections also counts those in their handshake. For any more, the oldest of those gives way.
	connections int64
}

// limitsFor leaves files to spare. With none, clients would hang instead of being
// refused, and no link could be dialled.
func limitsFor(clients, files int64) limits {
	spare := min(spareFiles, files/8)
	clients = min(clients, files-2*spare)
	return limits{clients: clients, connections: min(2*clients+adminReserve, files-spare)}
}

func fileLimit() int64 {
	var limit unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) != nil {
		return math.MaxInt32
	}
	return int64(min(limit.Cur, math.MaxInt32))
}
