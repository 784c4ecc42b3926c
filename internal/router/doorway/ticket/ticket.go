// Package ticket lets a door resume a session on any router without its password.
//
// A router signs a ticket with its own key, so no secret is shared, and a role's stored password is not enough to make one.
package ticket

import (
	"crypto"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"
	lru "github.com/hashicorp/golang-lru/v2"

	"zoneproof/internal/catalog"
	"zoneproof/internal/creds"
	"zoneproof/internal/terse"
	"zoneproof/internal/topology"
)

const (
	// Lifetime is how long a ticket lasts.
	Lifetime = time.Hour
	// Renewal is how often a session gets a new one.
	Renewal = 5 * time.Minute

	remembered = 4096
	// prefix keeps a signature from meaning anything else.
	prefix = "zoneproof ticket 1\x00"
)

var (
	// ErrTooNew says that this router's catalog is older than the login.
	ErrTooNew  = errors.New("this router does not know of the session's role yet")
	errExpired = errors.New("its ticket has expired")
	errDoor    = errors.New("its ticket is another door's")
	errRole    = errors.New("its role has another password now, or may no longer log in")
)

// Door names a door by the key that it has proved to hold.
type Door [sha256.Size]byte

// DoorOf returns the name of one that has shown a certificate.
func DoorOf(certificate *x509.Certificate) Door {
	return sha256.Sum256(certificate.RawSubjectPublicKeyInfo)
}

// grant is what a ticket says.
type grant struct {
	Door     Door
	Role     string
	LoggedIn uint64
	Expires  int64
	// Bound is one more than the role's connection limit, or zero for none. Release 0.4.0 leaves it out.
	Bound int `cbor:",omitempty"`
}

type signed struct {
	Grant, Certificate, Signature []byte
	// Chain joins the Certificate to an authority that is being replaced.
	Chain [][]byte `cbor:",omitempty"`
}

// Office issues and checks one router's tickets. A pool's sessions share one, so both are rarely more than a lookup.
type Office struct {
	identity *creds.Identity
	issued   *lru.Cache[grant, []byte]
	verified *lru.Cache[[sha256.Size]byte, grant]
}

// NewOffice returns that of a router.
func NewOffice(identity *creds.Identity) *Office {
	o := &Office{identity: identity}
	o.issued, _ = lru.New[grant, []byte](remembered) // both fail only for a size below 1
	o.verified, _ = lru.New[[sha256.Size]byte, grant](remembered)
	return o
}

// Issue makes a ticket for a role as it logged in.
func (o *Office) Issue(door Door, role catalog.Role, now time.Time) ([]byte, error) {
	g := grant{Door: door, Role: role.Name, LoggedIn: role.LoggedIn, Expires: now.Truncate(Renewal).Add(Lifetime).Unix()}
	if role.Connections != nil {
		g.Bound = *role.Connections + 1
	}
	if ticket, ok := o.issued.Get(g); ok {
		return ticket, nil
	}
	text, _ := cbor.Marshal(g) // its types always encode
	own := o.identity.Certificate
	signature, err := crypto.SignMessage(own.PrivateKey.(crypto.Signer), rand.Reader, slices.Concat([]byte(prefix), text), crypto.SHA256)
	if err != nil {
		return nil, fmt.Errorf("sign a ticket: %w", err)
	}
	ticket, _ := cbor.Marshal(signed{text, own.Leaf.Raw, signature, own.Certificate[1:]})
	o.issued.Add(g, ticket)
	return ticket, nil
}

// Redeem returns the role that a door's ticket logs in as. Its limit is no lower than the session has had, since a lower one ends no session.
func (o *Office) Redeem(door Door, ticket []byte, known *catalog.Catalog, now time.Time) (catalog.Role, error) {
	g, ok := o.verified.Get(sha256.Sum256(ticket))
	if !ok {
		var err error
		if g, err = o.verify(ticket); err != nil {
			return catalog.Role{}, fmt.Errorf("its ticket is not from a router of this cluster: %w", err)
		}
		o.verified.Add(sha256.Sum256(ticket), g)
	}
	login := catalog.Role{Name: g.Role, LoggedIn: g.LoggedIn}
	switch {
	case g.Door != door:
		return catalog.Role{}, errDoor
	case now.Unix() >= g.Expires:
		return catalog.Role{}, errExpired
	case known.Version < g.LoggedIn:
		return catalog.Role{}, ErrTooNew
	case !known.Lasts(login):
		return catalog.Role{}, errRole
	}
	role := known.Current(login)
	role.LoggedIn = known.Version
	if role.Connections != nil {
		role.Connections = terse.Choose(g.Bound > 0, new(max(*role.Connections, g.Bound-1)), nil)
	}
	return role, nil
}

func (o *Office) verify(ticket []byte) (g grant, _ error) {
	var s signed
	if err := cbor.Unmarshal(ticket, &s); err != nil {
		return g, err
	}
	signer, err := x509.ParseCertificate(s.Certificate)
	if err != nil {
		return g, err
	}
	if !topology.IsRouterName(signer.Subject.CommonName) {
		return g, errors.New("its signer is no router")
	}
	if err := o.checkIssuer(signer, s.Chain); err != nil {
		return g, err
	}
	if err := signer.CheckSignature(x509.ECDSAWithSHA256, slices.Concat([]byte(prefix), s.Grant), s.Signature); err != nil {
		return g, err
	}
	err = cbor.Unmarshal(s.Grant, &g)
	return g, err
}

// checkIssuer follows a chain to the authority. It reads no clock, since a router's own may be wrong.
func (o *Office) checkIssuer(certificate *x509.Certificate, chain [][]byte) error {
	if err := certificate.CheckSignatureFrom(o.identity.Authority); err == nil || len(chain) == 0 {
		return err
	}
	voucher, err := x509.ParseCertificate(chain[0])
	if err == nil {
		err = certificate.CheckSignatureFrom(voucher)
	}
	if err != nil {
		return err
	}
	return o.checkIssuer(voucher, chain[1:])
}
