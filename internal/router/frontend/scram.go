package frontend

import (
	"crypto/hmac"
	"crypto/sha256"
	"crypto/sha512"
	"crypto/x509"
	"encoding/base64"
	"errors"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/xdg-go/scram"

	"zoneproof/internal/catalog"
	"zoneproof/internal/creds"
	"zoneproof/internal/handshake"
)

const (
	plainMechanism = "SCRAM-SHA-256"
	boundMechanism = "SCRAM-SHA-256-PLUS"
	// PostgreSQL's defaults, which a made-up verifier copies.
	usualSaltBytes  = 16
	usualIterations = 4096
)

type authenticator struct {
	// binding ties an exchange to the router's certificate.
	binding scram.ChannelBinding
	// secret gives an unknown user the same salt each time, as a real one has.
	secret []byte
}

func newAuthenticator(id *creds.Identity) *authenticator {
	key, err := x509.MarshalPKCS8PrivateKey(id.Certificate.PrivateKey)
	if err != nil {
		panic(err) // TLS takes no kind of key that this refuses
	}
	return &authenticator{
		binding: scram.ChannelBinding{Type: scram.ChannelBindingTLSServerEndpoint, Data: endpointHash(id.Certificate.Leaf)},
		secret:  key,
	}
}

// endpointHash is RFC 5929's tls-server-end-point. The library computes it only
// for the client's end of a connection.
func endpointHash(certificate *x509.Certificate) []byte {
	hash := sha256.New()
	switch certificate.SignatureAlgorithm {
	case x509.SHA384WithRSA, x509.SHA384WithRSAPSS, x509.ECDSAWithSHA384:
		hash = sha512.New384()
	case x509.SHA512WithRSA, x509.SHA512WithRSAPSS, x509.ECDSAWithSHA512:
		hash = sha512.New()
	default:
	}
	hash.Write(certificate.Raw)
	return hash.Sum(nil)
}

// authenticate runs a SCRAM exchange. An unknown user goes through the same steps
// as one with a wrong password, and gets the same error.
func (a *authenticator) authenticate(c *Client, user string, roles []catalog.Role) (catalog.Role, error) {
	role, credentials := a.lookUp(user, roles)
	server, err := scram.SHA256.NewServer(func(string) (scram.StoredCredentials, error) { return credentials, nil })
	if err != nil {
		return catalog.Role{}, err
	}
	conversation, offered := server.NewConversation(), []string{plainMechanism}
	if binding, secured := a.bindingOf(c); secured {
		conversation, offered = server.NewConversationWithChannelBinding(binding), []string{boundMechanism, plainMechanism}
	}

	var first pgproto3.SASLInitialResponse
	if err := c.challenge(&pgproto3.AuthenticationSASL{AuthMechanisms: offered}, &first); err != nil {
		return catalog.Role{}, err
	}
	bound := strings.HasPrefix(string(first.Data), "p=")
	if !slices.Contains(offered, first.AuthMechanism) || bound != (first.AuthMechanism == boundMechanism) {
		return catalog.Role{}, handshake.Violation("the client selected an invalid SASL mechanism")
	}
	answer, err := conversation.Step(string(first.Data))
	if err != nil {
		return catalog.Role{}, handshake.Violation("malformed SCRAM message: " + err.Error())
	}

	var final pgproto3.SASLResponse
	if err := c.challenge(&pgproto3.AuthenticationSASLContinue{Data: []byte(answer)}, &final); err != nil {
		return catalog.Role{}, err
	}
	if answer, err = conversation.Step(string(final.Data)); err != nil || !conversation.Valid() || role.Name == "" || role.Expired(time.Now()) {
		failed := `password authentication failed for user "` + user + `"`
		if c.Unconfirmed { // the password may be newer than the catalog
			return catalog.Role{}, fatal("57P03", failed+", by a catalog that no primary has confirmed", hintAnotherRouter)
		}
		return catalog.Role{}, fatal("28P01", failed, "")
	}
	c.Send(&pgproto3.AuthenticationSASLFinal{Data: []byte(answer)})
	c.Send(&pgproto3.AuthenticationOk{})
	return role, nil
}

// bindingOf returns that of the certificate which a client has been shown.
func (a *authenticator) bindingOf(c *Client) (_ scram.ChannelBinding, secured bool) {
	if c.Lane == nil || c.Lane.Certificate() == nil {
		return a.binding, c.encrypted()
	}
	return scram.ChannelBinding{Type: a.binding.Type, Data: endpointHash(c.Lane.Certificate())}, true
}

// lookUp returns no role, and made-up credentials, for a user who can't log in.
func (a *authenticator) lookUp(user string, roles []catalog.Role) (catalog.Role, scram.StoredCredentials) {
	mac := hmac.New(sha256.New, a.secret)
	mac.Write([]byte(user))
	salt, noKey := mac.Sum(nil)[:usualSaltBytes], make([]byte, sha256.Size)
	if i := slices.IndexFunc(roles, func(role catalog.Role) bool { return role.Name == user }); i >= 0 {
		if credentials, err := parseVerifier(roles[i].Verifier); err == nil {
			return roles[i], credentials
		}
	}
	factors := scram.KeyFactors{Salt: string(salt), Iters: usualIterations}
	return catalog.Role{}, scram.StoredCredentials{KeyFactors: factors, StoredKey: noKey, ServerKey: noKey}
}

// parseVerifier reads SCRAM-SHA-256$iterations:salt$storedKey:serverKey.
func parseVerifier(verifier string) (scram.StoredCredentials, error) {
	fields := strings.FieldsFunc(verifier, func(r rune) bool { return r == '$' || r == ':' })
	if len(fields) != 5 || fields[0] != plainMechanism {
		return scram.StoredCredentials{}, errors.New("not a SCRAM verifier")
	}
	iterations, err1 := strconv.Atoi(fields[1])
	salt, err2 := base64.StdEncoding.DecodeString(fields[2])
	stored, err3 := base64.StdEncoding.DecodeString(fields[3])
	server, err4 := base64.StdEncoding.DecodeString(fields[4])
	factors := scram.KeyFactors{Salt: string(salt), Iters: iterations}
	return scram.StoredCredentials{KeyFactors: factors, StoredKey: stored, ServerKey: server}, errors.Join(err1, err2, err3, err4)
}

// challenge sends a step of authentication, and reads the client's response.
func (c *Client) challenge(step pgproto3.BackendMessage, response pgproto3.FrontendMessage) error {
	c.Send(step)
	if err := c.Flush(); err != nil {
		return err
	}
	kind, size, err := c.header()
	if err != nil {
		return err
	}
	if kind != 'p' || size > handshake.MaxBytes {
		return handshake.Violation("expected a SASL response")
	}
	body, err := c.take(size)
	if err == nil && response.Decode(body) != nil {
		return handshake.Violation("malformed SASL response")
	}
	return err
}
