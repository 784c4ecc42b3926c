package doorway

import (
	"crypto/x509"
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"zoneproof/internal/door/protocol"
	"zoneproof/internal/link"
	"zoneproof/internal/router/doorway/ticket"
)

const (
	maxFrameBytes = 2 * protocol.MaxInputBytes
	// So much may be queued for a door before one of its sessions has logged in, and after.
	strangerQueueBytes, queueBytes = 1 << 20, 512 << 20
)

// door is one link.
type door struct {
	doors *Doors
	raw   net.Conn
	conn  *link.Conn
	name  ticket.Door
	// certified is its certificate, if that is from the cluster's authority.
	certified *x509.Certificate
	// positioned is when the last positions that it was sent were true.
	positioned atomic.Pointer[time.Time]
	// trust follows each login.
	trust func()
	// reserved counts the output that lanes are about to queue.
	reserved  atomic.Int64
	lingering protocol.Lingering

	mu    sync.Mutex
	lanes map[protocol.LaneID]*Lane
}

// Serve runs a door's link until it ends, and each of its lanes on a goroutine. The door has proved that it holds
// a certificate's key. LoggedIn is called once any of its clients has.
func (ds *Doors) Serve(raw net.Conn, certificate *x509.Certificate, loggedIn func(), serve func(*Lane)) error {
	d := &door{doors: ds, raw: raw, conn: link.NewShared(raw), name: ticket.DoorOf(certificate), lanes: map[protocol.LaneID]*Lane{}}
	if certificate.CheckSignatureFrom(ds.Identity.Authority) == nil {
		d.certified = certificate
	}
	d.conn.Limit(maxFrameBytes, strangerQueueBytes)
	d.trust = sync.OnceFunc(func() {
		d.conn.Limit(maxFrameBytes, queueBytes)
		loggedIn()
	})
	defer ds.join(d)()
	var serving sync.WaitGroup
	defer serving.Wait()
	d.conn.Fail(d.receive(func(l *Lane) {
		serving.Go(func() {
			defer d.forget(l)
			serve(l)
		})
	}))
	for _, l := range d.allLanes() {
		_ = l.Close() // it never fails
	}
	return d.conn.Err()
}

func (d *door) receive(start func(*Lane)) error {
	var in protocol.Input
	for {
		frame, err := d.conn.Receive()
		if err != nil {
			return err
		}
		switch frame.Kind {
		case protocol.KindInput:
			err = frame.Decode(&in)
			if l := d.lane(in.Lane); l != nil && err == nil {
				err = l.receive(&in)
			}
		case protocol.KindOpen:
			err = d.open(frame, start)
		case protocol.KindCancel:
			err = d.onLane(frame, (*Lane).cancel)
		case protocol.KindClose:
			err = d.onLane(frame, func(l *Lane) { _ = l.end(func() {}) })
		case protocol.KindYield:
			err = d.onLane(frame, func(l *Lane) { l.wanted.Store(true) })
		case protocol.KindRouters:
			d.conn.Send(protocol.KindRouters, protocol.RoutersOf(d.doors.Cluster.Topology()))
		case protocol.KindInputEnd:
			err = d.onLane(frame, func(l *Lane) { _ = l.change(func() { l.complete = true }) })
		default:
			err = fmt.Errorf("a router takes no message of kind %d from a door", frame.Kind)
		}
		if err != nil {
			return err
		}
	}
}

func (d *door) open(frame link.Frame, start func(*Lane)) error {
	l := &Lane{door: d}
	l.changed.L = &l.mu
	if err := frame.Decode(&l.open); err != nil {
		return err
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.lanes[l.open.Lane] != nil {
		return errors.New("the door has opened a lane twice")
	}
	d.lanes[l.open.Lane] = l
	start(l)
	return nil
}

// reserve reports whether output fits in half of the link's queue, which would end the link if it overflowed.
// If so, the caller takes its size from reserved once it is queued.
func (d *door) reserve(bytes int64) bool {
	fits := d.reserved.Add(bytes)+int64(d.conn.Backlog()) <= queueBytes/2 || bytes == 0
	if !fits {
		d.reserved.Add(-bytes)
	}
	return fits
}

func (d *door) onLane(frame link.Frame, act func(*Lane)) error {
	var id protocol.LaneID
	err := frame.Decode(&id)
	if l := d.lane(id); l != nil && err == nil {
		act(l)
	}
	return err
}

func (d *door) lane(id protocol.LaneID) *Lane {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.lanes[id]
}

func (d *door) allLanes() []*Lane {
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.Collect(maps.Values(d.lanes))
}

func (d *door) forget(l *Lane) {
	_ = l.Close() // it never fails
	d.mu.Lock()
	defer d.mu.Unlock()
	delete(d.lanes, l.open.Lane)
}
