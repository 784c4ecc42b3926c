package damage

import (
	"crypto/rand"
	"crypto/x509"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/creds"
	"zoneproof/internal/lab/dev"
	"zoneproof/internal/provision"
	"zoneproof/internal/wire"
)

// fillBuffers leaves the WAL so far only on the disk. A walsender would sooner read it from memory.
const fillBuffers = "SELECT pg_logical_emit_message(false, 'test', repeat('x', 2 << 20), true)"

func TestPrimaryWithDamagedWALKeepsNoReplicaOut(t *testing.T) {
	s := newShard(t, dev.Options{})
	s.Kill(s.a.Name)
	spoil := s.writeRecord()
	s.beneath(s.p, fillBuffers)
	s.must("INSERT INTO notes VALUES ('later')")
	s.Kill(s.b.Name) // so that P has nobody to yield to
	spoil(s.p)
	s.Start(s.a.Name)
	s.must("INSERT INTO notes VALUES ('on P and A')")
	s.Start(s.b.Name)
	s.requireMended()
}

// expireAt gives a killed node a certificate that ends at a time. It returns what undoes that.
func (s *shard) expireAt(node dev.Process, end time.Time) (renew func()) {
	dir := provision.Home(filepath.Dir(node.DataDir)).Config()
	authority, err := creds.Load(filepath.Join(s.Dir(), "authority"))
	require.NoError(s.t, err)
	lasting, err := creds.Load(dir)
	require.NoError(s.t, err)
	template, brief := *lasting.Certificate.Leaf, *lasting
	template.NotAfter = end
	der, err := x509.CreateCertificate(rand.Reader, &template, authority.Certificate.Leaf, template.PublicKey, authority.Certificate.PrivateKey)
	require.NoError(s.t, err)
	brief.Certificate.Leaf, err = x509.ParseCertificate(der)
	require.NoError(s.t, err)
	require.NoError(s.t, brief.Save(dir))
	return func() { require.NoError(s.t, lasting.Save(dir)) }
}

func TestStatusNamesTheCertificateOfANodeThatCanMakeNoLink(t *testing.T) {
	s := newShard(t, dev.Options{})
	s.Kill(s.a.Name)
	s.expireAt(s.a, time.Now().Add(-time.Second))
	s.Start(s.a.Name)
	s.await("status names the certificate", func() bool {
		status, err := s.operator().Status(t.Context())
		return err == nil && strings.Contains(status.Shards[0].Why, "the certificate of "+s.a.Name)
	})
}

// Each relay starts again at the damaged segment, while the heartbeats flow.
func TestPrimaryWithDamagedWALForBothReplicasGivesWay(t *testing.T) {
	s := newShard(t, dev.Options{})
	s.beneath(s.p, "SELECT pg_switch_wal()")
	spoil := s.writeRecord()
	s.beneath(s.p, "SELECT pg_logical_emit_message(false, 'test', repeat('x', 20000))") // or P would write that page again
	s.awaitReplay()
	spoil(s.p)
	s.Pause(s.a.Name, s.b.Name)
	s.beneath(s.p, "SELECT count(pg_terminate_backend(pid, 60000)) FROM pg_stat_activity WHERE backend_type = 'walsender'")
	s.beneath(s.p, fillBuffers)
	s.Resume(s.a.Name, s.b.Name)
	s.must("INSERT INTO notes VALUES ('after')")
	require.Greater(t, s.Primary(0).Epoch, s.p.Epoch)
	s.requireMended()
}

func (s *shard) awaitBriefly(condition func() bool) {
	began := time.Now()
	s.await("a while has passed", func() bool { return condition() || time.Since(began) > 10*time.Second })
}

func TestSeatWhoseCertificateExpiresDoesNotStopItsShard(t *testing.T) {
	s := newShard(t, dev.Options{})
	// It must join before the certificate ends, so on a slow machine it gets a longer one.
	var renew func()
	for life, joined := 4*time.Second, false; !joined; life *= 2 {
		require.Less(t, life, patience)
		if s.Kill(s.a.Name); renew != nil {
			renew()
		}
		end := time.Now().Add(life)
		renew = s.expireAt(s.a, end)
		s.Start(s.a.Name)
		for !joined && time.Until(end) > 2*time.Second {
			time.Sleep(20 * time.Millisecond)
			status, err := s.operator().Status(t.Context())
			joined = err == nil && status.Shards[0].Why == ""
		}
	}
	s.await("status names the certificate", func() bool {
		status, err := s.operator().Status(t.Context())
		if err != nil {
			return false
		}
		why := status.Shards[0].Why
		if strings.Contains(why, s.a.Name+" is down") { // a busy machine has cost it the router's link
			why = dev.LogTail(s.a.Log, 10000)
		}
		return strings.Contains(why, "the certificate of "+s.a.Name)
	})
	require.NoError(t, s.AwaitShard(t.Context(), 0, func(nodes dev.Shard) bool {
		return slices.ContainsFunc(nodes, func(node dev.Process) bool { return node.Role == wire.Primary && node.Name != s.a.Name })
	}))

	t.Log("it wins all the same, since only it has the last write, and then nobody can connect to it")
	primary := s.Primary(0)
	third := s.b
	if third.Name == primary.Name {
		third = s.p
	}
	s.Pause(third.Name)
	s.CutLink(primary.Name, third.Name)
	end := s.beneath(primary, "SELECT pg_logical_emit_message(false, 'test', 'not on the third seat', true)")
	// If a busy machine has cost A its links, neither comes to pass, and the other two elect.
	s.awaitBriefly(func() bool {
		received, _ := s.peek(s.a, "SELECT pg_last_wal_receive_lsn() >= '"+end+"'")
		return received == "t"
	})
	s.Kill(primary.Name)
	s.Resume(third.Name)
	s.awaitBriefly(func() bool {
		recovering, _ := s.peek(s.a, "SELECT pg_is_in_recovery()")
		return recovering == "f"
	})
	s.Heal(primary.Name, third.Name)
	s.Start(primary.Name)
	s.must("INSERT INTO notes VALUES ('after')")
}
