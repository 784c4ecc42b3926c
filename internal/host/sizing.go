package host

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"zoneproof/internal/topology"
)

// share is what a machine has for each seat, in bytes.
type share struct{ memory, disk int64 }

// SeatSettings are PostgreSQL's, as name=value, for a seat with so many bytes.
func SeatSettings(memory, disk int64) []string { return share{memory, disk}.settings() }

// settings are PostgreSQL's for a seat with that share. journal/decisions/sizing.md has the reasons.
func (s share) settings() []string {
	megabytes := func(name string, bytes, least, most int64) string {
		return fmt.Sprintf("%s=%dMB", name, min(max(bytes>>20, least), most))
	}
	buffers := s.memory / 4
	settings := []string{
		// More buffers make a failover longer, since a dead PostgreSQL must give its memory back first.
		megabytes("shared_buffers", buffers, 32, 4096),
		megabytes("effective_cache_size", s.memory*3/4, 128, 1<<20),
		megabytes("maintenance_work_mem", s.memory/32, 64, 1024),
		megabytes("wal_buffers", buffers/32, 1, 16),
		// A restart replays up to this much, which may be a gigabyte of pages.
		megabytes("max_wal_size", s.disk/32, 128, 512),
		megabytes("wal_keep_size", s.disk/32, 128, 1024),
	}
	// Fewer buffers fill in a moment, and the list of them takes a process.
	const worthWarming = 128 << 20
	if buffers >= worthWarming {
		settings = append(settings, "bgwriter_delay=200ms", "bgwriter_lru_maxpages=1000",
			"shared_preload_libraries=pg_stat_statements,pg_prewarm", "pg_prewarm.autoprewarm_interval=60s")
	}
	return settings
}

// sizingFlags come before the operator's, which thus override them.
func (h *Host) sizingFlags(t *topology.Topology) (flags []string) {
	seats := 0
	for _, p := range t.Processes() {
		if p.Kind == topology.NodeKind && p.Machine == h.machine {
			seats++
		}
	}
	if machine := t.Machine(h.machine); machine != nil {
		seats = max(seats, machine.Seats)
	}
	var disk unix.Statfs_t
	_ = unix.Statfs(h.dir, &disk) // the node reports a folder that it can't use
	parts := int64(max(seats, 1))
	for _, setting := range SeatSettings(h.options.Memory/parts, int64(disk.Blocks)*disk.Bsize/parts) {
		flags = append(flags, "--pg-set", setting)
	}
	return flags
}

// Memory is the machine's in bytes, or the limit of this process's control group if that is lower.
func Memory() int64 {
	var machine unix.Sysinfo_t
	_ = unix.Sysinfo(&machine) // it fails only for a bad pointer
	bytes := int64(machine.Totalram) * int64(machine.Unit)
	groups, _ := os.ReadFile("/proc/self/cgroup") // without groups there is no limit
	_, group, _ := strings.Cut(string(groups), "0::")
	for group = filepath.Join("/", strings.TrimSpace(group)); ; group = filepath.Dir(group) {
		text, _ := os.ReadFile(filepath.Join("/sys/fs/cgroup", group, "memory.max"))
		if limit, err := strconv.ParseInt(strings.TrimSpace(string(text)), 10, 64); err == nil {
			bytes = min(bytes, limit)
		}
		if group == "/" {
			return bytes
		}
	}
}
