package provision_test

import (
	"crypto/tls"
	"crypto/x509"
	"net"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/creds"
	"zoneproof/internal/door"
	"zoneproof/internal/provision"
	"zoneproof/internal/topology"
)

func TestADoorOfTheNewAuthorityServesAllClientsAndTrustsNoOldKey(t *testing.T) {
	dir, cluster := t.TempDir(), &topology.Topology{Cluster: "tickets"}
	old, err := creds.NewAuthority(cluster.Cluster)
	require.NoError(t, err)
	require.NoError(t, old.Save(filepath.Join(dir, "old")))
	require.NoError(t, provision.Reissue(filepath.Join(dir, "new"), cluster, filepath.Join(dir, "old"), filepath.Join(dir, "next")))
	require.NoError(t, provision.WriteDoor(filepath.Join(dir, "next"), filepath.Join(dir, "door"), cluster))
	next, err := creds.Load(filepath.Join(dir, "next"))
	require.NoError(t, err)
	identity, err := creds.Load(filepath.Join(dir, "door"))
	require.NoError(t, err)

	shown := x509.NewCertPool()
	for _, encoded := range identity.Certificate.Certificate {
		certificate, err := x509.ParseCertificate(encoded)
		require.NoError(t, err)
		shown.AddCert(certificate)
	}
	for _, authority := range []*creds.Identity{old, next} {
		trusted := x509.NewCertPool()
		trusted.AddCert(authority.Authority)
		_, err := identity.Certificate.Leaf.Verify(x509.VerifyOptions{DNSName: "localhost", Roots: trusted, Intermediates: shown})
		require.NoError(t, err, "a client that trusts %s", authority.Name())
	}

	reach := func(authority *creds.Identity) error {
		router, err := authority.Issue("router:0")
		require.NoError(t, err)
		listener, err := tls.Listen("tcp", "127.0.0.1:0", &tls.Config{Certificates: []tls.Certificate{router.Certificate}})
		require.NoError(t, err)
		defer func() { _ = listener.Close() }()
		go func() {
			if conn, err := listener.Accept(); err == nil {
				_, _ = conn.Read(make([]byte, 1))
				_ = conn.Close()
			}
		}()
		raw, err := net.Dial("tcp", listener.Addr().String())
		require.NoError(t, err)
		defer func() { _ = raw.Close() }()
		_, err = door.Secure(t.Context(), raw, identity, "router:0")
		return err
	}
	require.NoError(t, reach(next))
	require.ErrorContains(t, reach(old), "unknown authority")
}
