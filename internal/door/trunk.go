package door

import (
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"zoneproof/internal/door/protocol"
	"zoneproof/internal/link"
)

// trunk is one link to a router, with the sessions on it.
type trunk struct {
	Router
	conn      *link.Conn
	status    atomic.Pointer[protocol.Status]
	positions atomic.Pointer[[]byte]

	// retired is closed once another link should take this one's place. It lasts while it has sessions.
	retired chan struct{}
	retire  func()
	// replaceable reports whether its zone has a router to spare.
	replaceable func() bool

	// silent, faded and slow are the watch's verdicts, and surplus is how many sessions should leave when that costs nothing.
	silent, faded, slow atomic.Bool
	surplus             atomic.Int64
	// drag is nil unless it has one.
	drag atomic.Pointer[float64]
	// load counts its sessions, and owed those that wait for an answer.
	load, owed atomic.Int64
	lingering  protocol.Lingering
	watched    watched

	mu sync.Mutex
	// lanes is nil once the link has ended.
	lanes    map[protocol.LaneID]*session
	lastLane protocol.LaneID
}

func newTrunk(r Router, conn *link.Conn) *trunk {
	t := &trunk{Router: r, conn: conn, retired: make(chan struct{}), lanes: map[protocol.LaneID]*session{}}
	t.retire = sync.OnceFunc(func() { close(t.retired) })
	t.positions.Store(new([]byte))
	return t
}

// read hands out what the router sends, without blocking, until the link ends.
func (t *trunk) read(known *directory, greeted func()) error {
	var out protocol.Output
	var asked uint64
	for {
		frame, err := t.conn.Receive()
		if err != nil {
			return err
		}
		switch frame.Kind {
		case protocol.KindOutput:
			if err = frame.Decode(&out); err == nil {
				t.onLane(out.Lane, func(s *session) { s.hear(&out) })
			}
		case protocol.KindWelcome:
			err = dispatch(frame, func(w *protocol.Welcome) { t.onLane(w.Lane, func(s *session) { s.welcome(w) }) })
		case protocol.KindRefusal:
			err = dispatch(frame, func(r *protocol.Refusal) { t.onLane(r.Lane, func(s *session) { s.refused(r) }) })
		case protocol.KindYield:
			err = dispatch(frame, func(id *protocol.LaneID) { t.onLane(*id, (*session).moveUnnoticed) })
		case protocol.KindQuestion:
			err = dispatch(frame, func(id *protocol.LaneID) { t.onLane(*id, func(s *session) { s.send(nil, 0) }) })
		case protocol.KindClose:
			err = dispatch(frame, func(id *protocol.LaneID) { t.onLane(*id, func(s *session) { s.end(nil) }) })
		case protocol.KindPositions:
			err = dispatch(frame, t.positions.Store)
		case protocol.KindStatus:
			if err = dispatch(frame, t.status.Store); err == nil {
				greeted()
				if version := t.status.Load().Topology; version > asked && known.lacks(version) {
					asked = version
					t.conn.Send(protocol.KindRouters, version)
				}
			}
		case protocol.KindRouters:
			err = dispatch(frame, known.learn)
		default:
			err = fmt.Errorf("a door takes no message of kind %d", frame.Kind)
		}
		if err != nil {
			return err
		}
	}
}

func dispatch[T any](frame link.Frame, handle func(*T)) error {
	message := new(T)
	err := frame.Decode(message)
	if err == nil {
		handle(message)
	}
	return err
}

// onLane acts on a lane's session with its lock, unless it has left. So nothing that a router says of a lane counts after that.
func (t *trunk) onLane(id protocol.LaneID, act func(*session)) {
	t.mu.Lock()
	s := t.lanes[id]
	t.mu.Unlock()
	if s == nil {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.lane.trunk == t && s.lane.id == id {
		act(s)
	}
}

// add returns a new lane, or zero if the link has ended.
func (t *trunk) add(s *session) protocol.LaneID {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.lanes == nil {
		return 0
	}
	t.lastLane++
	t.lanes[t.lastLane] = s
	t.load.Add(1)
	return t.lastLane
}

func (t *trunk) remove(id protocol.LaneID) {
	t.conn.Send(protocol.KindClose, id)
	t.mu.Lock()
	defer t.mu.Unlock()
	delete(t.lanes, id)
	t.load.Add(-1)
}

func (t *trunk) sessions() []*session {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.Collect(maps.Values(t.lanes))
}

// end returns the sessions that the link had to the last.
func (t *trunk) end() []*session {
	t.mu.Lock()
	defer t.mu.Unlock()
	last := slices.Collect(maps.Values(t.lanes))
	t.lanes = nil
	return last
}
