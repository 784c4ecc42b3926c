package doorway

import (
	"crypto/x509"
	"net/netip"

	"zoneproof/internal/catalog"
	"zoneproof/internal/door/protocol"
)

// Client is the address that the door gives for its client.
func (l *Lane) Client() netip.AddrPort { return l.open.Client }

// Certificate is the one that the client has been shown, if the cluster's authority has issued it to this door.
// A password is bound to no other, or anyone between a client and a router could pose as a door.
func (l *Lane) Certificate() *x509.Certificate {
	if l.open.Secured {
		return l.door.certified
	}
	return nil
}

// TakesOver reports whether the session has logged in before.
func (l *Lane) TakesOver() bool { return l.open.Ticket != nil }

// FirstPID is the process ID that such a session got at its login, by the door's word alone.
func (l *Lane) FirstPID() uint32 { return l.open.FirstPID }

// Redeem returns the role of such a session.
func (l *Lane) Redeem(known *catalog.Catalog) (catalog.Role, error) {
	return l.door.doors.tickets.Redeem(l.door.name, l.open.Ticket, known, l.door.doors.Now())
}

// Welcome follows a login. It gives the door a ticket, and the key by which a client would have cancel called.
func (l *Lane) Welcome(role catalog.Role, cancelKey []byte, cancel func()) {
	l.door.trust()
	l.mu.Lock()
	defer l.mu.Unlock()
	l.role, l.onCancel = role, cancel
	l.sendTicket(cancelKey)
}

func (l *Lane) renewTicket() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.role.Name != "" {
		l.sendTicket(nil)
	}
}

func (l *Lane) sendTicket(cancelKey []byte) {
	issued, err := l.door.doors.tickets.Issue(l.door.name, l.role, l.door.doors.Now())
	if err != nil {
		l.door.conn.Fail(err)
	}
	l.door.conn.Send(protocol.KindWelcome, protocol.Welcome{Lane: l.open.Lane, Ticket: issued, CancelKey: cancelKey})
}

// lacksTicket reports whether no router would honour the session's. Like one of PostgreSQL's, it goes on where it is.
func (l *Lane) lacksTicket() bool {
	if known := l.door.doors.Cluster.Catalog(); known != l.catalog && l.role.Name != "" {
		l.catalog, l.ticketEnded = known, !known.Lasts(l.role)
	}
	return l.ticketEnded
}

func (l *Lane) cancel() {
	l.mu.Lock()
	cancel := l.onCancel
	l.mu.Unlock()
	if cancel != nil {
		cancel()
	}
}
