package bench

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"zoneproof/internal/postgres"
	"zoneproof/internal/postgres/workspace"
)

// part is what some CPU time is charged to.
type part int

const (
	front part = iota // routers, or PgBouncer
	primaryNode
	replicaNode
	primaryBackends // those that serve clients
	replicaBackends
	primaryPostgres // the rest of it, with the node's own sessions
	replicaPostgres
	parts
)

var partNames = map[Side][parts]string{
	Ours: {"routers", "primary nodes", "replica nodes", "primary backends", "replica backends", "other primary PG", "other replica PG"},
	Peer: {"PgBouncer", "", "", "primary backends", "replica backends", "other primary PG", "other replica PG"},
}

// backends is the part that a PostgreSQL's backends belong to. Any other part has none apart.
func (p part) backends() part {
	switch p {
	case primaryPostgres:
		return primaryBackends
	case replicaPostgres:
		return replicaBackends
	default:
		return p
	}
}

// servesClients reads a process's title, which for a backend on a Unix socket ends in "ROLE DATABASE [local]".
func servesClients(pid int) bool {
	text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", pid))
	title := strings.Fields(string(text))
	return slices.Contains(title, "[local]") && !slices.Contains(title, "walsender") && !slices.Contains(title, postgres.Superuser)
}

// server is a process, with the parts that it and its descendants belong to.
type server struct {
	pid        int
	own, below part
	// first says that it is in zone a, whose clients use the first URL.
	first bool
}

// processes lists the servers and all their descendants, parents first.
func (t *trial) processes(ctx context.Context) ([]server, error) {
	all, err := t.system.servers(ctx)
	return descend(all), err
}

func pidsOf(servers []server) (pids []int) {
	for _, s := range servers {
		pids = append(pids, s.pid)
	}
	return pids
}

func descend(servers []server) []server {
	all := slices.Clone(servers)
	for i := 0; i < len(all); i++ {
		for _, thread := range threadsOf([]int{all[i].pid}) {
			for _, child := range workspace.ChildrenOf(thread) {
				all = append(all, server{pid: child, own: all[i].below, below: all[i].below})
			}
		}
	}
	return all
}

// Fields of /proc/PID/stat, counted from 1.
const (
	childrenUserField   = 16
	childrenSystemField = 17
	residentField       = 24

	tick = 10 * time.Millisecond // USER_HZ is 100 on every Linux
)

// readStat returns zeros for a process that has ended.
func readStat(pid int) (fields [residentField + 1]int64) {
	const afterName = 3
	text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	for i, field := range strings.Fields(string(text[bytes.LastIndexByte(text, ')')+1:])) {
		if i+afterName < len(fields) {
			fields[i+afterName], _ = strconv.ParseInt(field, 10, 64)
		}
	}
	return fields
}

// ownCPU reads a process's CPU clock, as clock_getcpuclockid names it. /proc only has ticks.
func ownCPU(pid int) time.Duration {
	const scheduler = 2
	var used unix.Timespec
	_ = unix.ClockGettime(int32(^pid<<3|scheduler), &used) // one that has ended is in its parent's account
	return time.Duration(used.Nano())
}

// usage is the CPU time that had been used at one moment.
type usage struct {
	at        time.Time
	servers   [parts]time.Duration
	generator time.Duration
}

func (t *trial) usage(ctx context.Context) (usage, error) {
	servers, err := t.system.servers(ctx)
	return usageOf(servers), err
}

// usageOf must be quick. It runs on the generator's cores, so the requests that it delays would count against the servers.
func usageOf(servers []server) usage {
	processes := descend(servers)
	u := usage{at: time.Now(), generator: ownCPU(os.Getpid())}
	for _, p := range processes {
		stat := readStat(p.pid)
		if servesClients(p.pid) {
			p.own = p.own.backends()
		}
		u.servers[p.own] += ownCPU(p.pid)
		// Of PostgreSQL's processes, nearly all that end are backends.
		u.servers[p.below.backends()] += time.Duration(stat[childrenUserField]+stat[childrenSystemField]) * tick
	}
	return u
}

// frontMemory is the resident bytes of what answers at the first URL.
func (t *trial) frontMemory(ctx context.Context) (total int64, err error) {
	servers, err := t.system.servers(ctx)
	for _, s := range servers {
		if s.own == front && s.first {
			total += readStat(s.pid)[residentField] * int64(os.Getpagesize())
		}
	}
	return total, err
}
