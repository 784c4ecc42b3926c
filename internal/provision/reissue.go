package provision

import (
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"zoneproof/internal/config"
	"zoneproof/internal/creds"
	"zoneproof/internal/topology"
)

// Reissue writes a new key and certificate for every process and for the operator, laid
// out in dir as init lays them out, and nothing else. It overwrites nothing.
//
// If successorDir is set, it makes a new authority there, which signs them instead. The
// old one vouches for that, and stays the one that is trusted, so processes with old and
// new credentials admit each other. A second Reissue, by the successor, ends that trust.
func Reissue(dir string, t *topology.Topology, authorityDir, successorDir string) error {
	authority, err := loadAuthority(authorityDir, t)
	if err != nil {
		return err
	}
	if err := checkAbsent([]string{dir, successorDir}); err != nil {
		return err
	}
	from := issuerOf(authority)
	if successorDir != "" {
		if err := inheritBackups(successorDir, authorityDir); err != nil {
			return err
		}
		if from.signer, err = writeSuccessor(successorDir, t.Cluster, authority); err != nil {
			return err
		}
	}
	err = forEach(append(everyProcess(t), MetadataMembers(t)...), func(p Process) error {
		return from.issueProcess(OnMachine(dir)(p), p, t)
	})
	return errors.Join(err, from.issueOperator(dir, t))
}

func loadAuthority(dir string, t *topology.Topology) (*creds.Identity, error) {
	authority, err := creds.Load(dir)
	if err != nil {
		return nil, err
	}
	if !authority.Certificate.Leaf.IsCA || !strings.Contains(authority.Name(), t.Cluster) {
		return nil, fmt.Errorf("%q is not an authority of cluster %s: name the authority folder that init wrote", authority.Name(), t.Cluster)
	}
	return authority, nil
}

// issuer writes credentials.
type issuer struct {
	// The signer's chain may go on to a certificate by which its predecessor vouches for it.
	signer *creds.Identity
	// trusted is the authority that they trust: the signer, or that predecessor.
	trusted *x509.Certificate
}

func issuerOf(authority *creds.Identity) issuer {
	return issuer{signer: authority, trusted: authority.Certificate.Leaf}
}

func writeSuccessor(dir, cluster string, old *creds.Identity) (*creds.Identity, error) {
	successor, err := creds.NewAuthority(cluster + " " + time.Now().UTC().Format(time.RFC3339))
	if err != nil {
		return nil, err
	}
	own := successor.Certificate.Leaf
	voucher, err := x509.CreateCertificate(rand.Reader, own, old.Certificate.Leaf, own.PublicKey, old.Certificate.PrivateKey)
	if err != nil {
		return nil, fmt.Errorf("vouch for the new authority: %w", err)
	}
	if err := saveWithChain(successor, dir, [][]byte{voucher}); err != nil {
		return nil, err
	}
	return creds.Load(dir)
}

func (i issuer) issueProcess(home Home, p Process, t *topology.Topology) error {
	if err := i.issue(home.Config(), p.Name, p.serverNames()...); err != nil || p.Kind != config.Control {
		return err
	}
	return forEach(Processes(t)[:len(t.Shards)*topology.Zones], func(node Process) error {
		return i.issue(SeatCredentials(home.Config(), node.Name), node.Name)
	})
}

func (i issuer) issueOperator(dir string, t *topology.Topology) error {
	if len(t.Controls) == 0 {
		return nil
	}
	return i.issue(filepath.Join(dir, OperatorDir), OperatorDir)
}

func (i issuer) issue(dir, name string, hosts ...string) error {
	identity, err := i.signer.Issue(name, hosts...)
	if err != nil {
		return err
	}
	identity.Authority = i.trusted
	return saveWithChain(identity, dir, i.signer.Certificate.Certificate[1:])
}

func saveWithChain(identity *creds.Identity, dir string, chain [][]byte) error {
	if err := identity.Save(dir); err != nil {
		return err
	}
	file, err := os.OpenFile(filepath.Join(dir, creds.CertificateFile), os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	for _, certificate := range chain {
		err = errors.Join(err, pem.Encode(file, &pem.Block{Type: "CERTIFICATE", Bytes: certificate}))
	}
	return errors.Join(err, file.Close())
}
