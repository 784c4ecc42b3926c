// Package readings measures a seat's links, disk, clock and machine, for the election's choice of where to lead from.
package readings

import (
	"context"
	"net"
	"os"
	"slices"
	"sync"
	"time"

	"zoneproof/internal/chans"
	"zoneproof/internal/clocks"
	"zoneproof/internal/cpu"
	"zoneproof/internal/election"
	"zoneproof/internal/election/preference"
	"zoneproof/internal/link"
	"zoneproof/internal/postgres"
	"zoneproof/internal/postgres/workspace"
	"zoneproof/internal/pulse"
	"zoneproof/internal/wal"
)

const (
	// loadInterval shares a wake-up with the node's other chores.
	loadInterval = 200 * time.Millisecond
	// probeInterval gives enough packets to tell 3% of loss from 1% in a second.
	probeInterval = 3 * time.Millisecond
	// A flush is timed for each flushBytes, since a bulk load is slow on any disk.
	flushBytes = 1 << 20
	// flushMemory is how long an idle disk is taken to be as it last was.
	flushMemory = 5 * time.Second
	// keptTrips are a second's.
	keptTrips = time.Second / election.TickInterval
)

// Instruments take the machine's preference.Readings. Their owner guards all but Disk.
type Instruments struct {
	Disk FlushTimer

	// roundTrips has each link's latest first.
	roundTrips [election.Seats][keptTrips]time.Duration
	packets    [election.Seats][connections]packets
	// postgresSkew is how far this seat's PostgreSQL is ahead of its node, and skews how far the peers' are ahead of that.
	postgresSkew time.Duration
	skews        [election.Seats]time.Duration
	clocks       [election.Seats]peerClock
	load         preference.Load
	queued       int
}

// Read returns what they know of a tick.
func (in *Instruments) Read(self election.Seat) preference.Readings {
	r := preference.Readings{Flush: in.Disk.reading(time.Now()), Load: in.load, Queued: in.queued}
	for _, peer := range self.Peers() {
		r.Links[peer].RoundTrip, r.Links[peer].Skew = in.roundTrips[peer][0], clocks.Tolerances(in.skews[peer])
		for i := range connections {
			in.packets[peer][i].addTo(&r.Links[peer])
		}
	}
	return r
}

// Now is the time that this seat's now() would give.
func (in *Instruments) Now() time.Time { return time.Now().Add(in.postgresSkew) }

// PostgresSkew is what NotePostgresSkew was told.
func (in *Instruments) PostgresSkew() time.Duration { return in.postgresSkew }

// NotePostgresSkew says how far PostgreSQL's clock is ahead of this process's.
func (in *Instruments) NotePostgresSkew(skew time.Duration) { in.postgresSkew = skew }

// NoteLoad takes what WatchLoad has found, and how many transactions wait to begin.
func (in *Instruments) NoteLoad(load preference.Load, queued int) {
	in.load, in.queued = load, queued
}

// NoteEcho takes a peer's answer to a heartbeat. Clock is its Now in microseconds since 1970, or zero.
func (in *Instruments) NoteEcho(peer election.Seat, roundTrip time.Duration, clock int64) {
	trips := &in.roundTrips[peer]
	copy(trips[1:], trips[:])
	trips[0], in.skews[peer] = roundTrip, 0
	if clock != 0 {
		in.clocks[peer] = peerClock{time.UnixMicro(clock).Add(roundTrip), time.Now()}
		in.skews[peer] = clocks.Measure(time.UnixMicro(clock), in.Now(), roundTrip).Skew(0)
	}
}

// Distance is the quickest of a link's recent round trips, or zero while it has had few. Busy cores delay some, and a slow link all.
func (in *Instruments) Distance(peer election.Seat) time.Duration {
	return slices.Min(in.roundTrips[peer][:])
}

// Count counts a new connection's packets from now on.
func (in *Instruments) Count(peer election.Seat, which Connection, conn net.Conn) {
	in.packets[peer][which] = packets{conn: conn}
}

// Probe adds packets to the links for a few ticks.
func Probe(conns [election.Seats]*link.Conn) {
	for range 4 * election.TickInterval / probeInterval {
		for _, conn := range conns {
			if conn != nil {
				conn.Ping()
			}
		}
		time.Sleep(probeInterval)
	}
}

// WatchLoad follows the machine's load, and the part in it of this process and its PostgreSQL, which is nil
// while none accepts connections. A resting shard has none to move, and looks rarely.
func WatchLoad(ctx context.Context, seat func() (resting bool, _ *postgres.Server), found func(preference.Load)) {
	const restingRounds = 10
	var account cpu.Account
	backends := family{childrenOf: workspace.ChildrenOf, timeUsedBy: cpu.TimeUsedBy}
	for round, ticks := 0, pulse.NewTicker(ctx, loadInterval).C; chans.Await(ctx, ticks); round++ {
		resting, server := seat()
		if resting && round%restingRounds != 0 {
			continue
		}
		pids := []int{os.Getpid()}
		if server != nil {
			pids = append(append(pids, server.Postmaster()), backends.of(server.Postmaster())...)
		}
		usage := account.Since(pids)
		found(preference.Load{Cores: float32(usage.Cores), Busy: float32(usage.Busy), Own: float32(usage.Own), Stolen: float32(usage.Stolen)})
	}
}

// Connection is one of those to a peer.
type Connection int

// The connections to a peer whose packets are counted.
const (
	HeartbeatsOut Connection = iota
	HeartbeatsIn
	WALOut
	connections
)

// packets are a connection's counts at the last tick.
type packets struct {
	conn       net.Conn
	sent, lost uint32
}

func (p *packets) addTo(r *preference.LinkReadings) {
	if p.conn == nil {
		return
	}
	sent, lost := link.Packets(p.conn)
	if sent < p.sent { // it has closed, or its count has wrapped
		p.sent, p.lost = sent, lost
	}
	r.Sent, r.Lost = r.Sent+int(sent-p.sent), r.Lost+int(lost)-int(p.lost)
	p.sent, p.lost = sent, lost
}

// FlushTimer times the WAL's flushes, whether a primary's or a replica's. Any goroutine may use it.
type FlushTimer struct {
	mu    sync.Mutex
	took  [2]time.Duration // the last, and the one before
	ended time.Time
}

// Add takes a flush that has just ended.
func (t *FlushTimer) Add(began time.Time, bytes wal.LSN) {
	now := time.Now()
	t.mu.Lock()
	defer t.mu.Unlock()
	t.took, t.ended = [2]time.Duration{now.Sub(began) / time.Duration(1+bytes/flushBytes), t.took[0]}, now
}

// reading is the quicker of the last two flushes, since any disk has hiccups.
func (t *FlushTimer) reading(now time.Time) time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	if now.Sub(t.ended) > flushMemory {
		return 0
	}
	return min(t.took[0], t.took[1])
}
