package logfile

import (
	"sort"

	"zoneproof/internal/changes"
)

// waypointBytes is about how much a new reader of the latest lines has to skip. After a
// failover every consumer and peer starts one, just when the machine is short of CPU.
const waypointBytes = 32 << 10

// waypoint is where a block begins in its segment, and the tip before it. Only the last two segments have any, in memory.
type waypoint struct {
	offset  int64
	through changes.Position
}

// noteWaypoint comes before a block is counted in the segment's size.
func (s *segment) noteWaypoint(through changes.Position) {
	if n := len(s.waypoints); n == 0 && s.size >= waypointBytes || n > 0 && s.size >= s.waypoints[n-1].offset+waypointBytes {
		s.waypoints = append(s.waypoints, waypoint{s.size, through})
	}
}

// skipAhead takes a new reader to the last waypoint before a position.
func (r *Reader) skipAhead(to changes.Position) {
	all := r.segment.waypoints
	if next := sort.Search(len(all), func(i int) bool { return !all[i].through.Before(to) }); next > 0 {
		r.offset, r.through = all[next-1].offset, all[next-1].through
		r.extend(r.segment)
	}
}
