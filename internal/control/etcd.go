package control

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"time"

	etcd "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
	"go.uber.org/zap"
	"google.golang.org/grpc"

	"zoneproof/internal/chans"
	"zoneproof/internal/control/api"
)

const (
	// leaseSeconds is how long a dead or frozen instance stays active.
	leaseSeconds   = 5
	electionFolder = "election"
	etcdTimeout    = 3 * time.Second
	campaignRest   = 500 * time.Millisecond
)

// errDeposed refuses a write by an instance that is no longer the active one.
var errDeposed = errors.New("this instance is no longer active")

// campaign stands for election again and again, until ctx ends.
func (p *Plane) campaign(ctx context.Context) {
	for {
		err := p.serveTerm(ctx)
		if ctx.Err() != nil {
			return
		}
		if trouble := err.Error(); *p.trouble.Swap(&trouble) != trouble {
			p.Process.Log.Warn("standing by without the metadata store: serving is unaffected", "err", err)
		}
		chans.Sleep(ctx, campaignRest)
	}
}

// serveTerm waits to be elected, and leads until the lease is lost. It has a
// client of its own, which knows nothing of an etcd that has since been emptied.
func (p *Plane) serveTerm(ctx context.Context) error {
	client, err := p.dialEtcd()
	if err != nil {
		return err
	}
	defer func() { _ = client.Close() }()
	granting, cancel := context.WithTimeout(ctx, etcdTimeout)
	lease, err := client.Grant(granting, leaseSeconds)
	cancel()
	if err != nil {
		return fmt.Errorf("etcd at %v does not answer: %w", client.Endpoints(), err)
	}
	session, err := concurrency.NewSession(client, concurrency.WithLease(lease.ID))
	if err != nil {
		return err
	}
	term, end := context.WithCancelCause(ctx)
	defer end(nil)
	defer context.AfterFunc(session.Ctx(), func() { end(errors.New("the lease in etcd was lost")) })()
	// Resigning lets a standby take over at once. The close that follows ends a
	// campaign, which would otherwise wait for a dead etcd to let it withdraw.
	resigned := make(chan struct{})
	context.AfterFunc(term, func() {
		defer close(resigned)
		revoking, cancel := context.WithTimeout(context.WithoutCancel(ctx), time.Second)
		defer cancel()
		_, _ = client.Revoke(revoking, lease.ID) // else it expires
		_ = client.Close()
	})
	p.trouble.Store(new(""))

	s := store{client: client, prefix: "/zoneproof/1/" + p.fleet.Topology().Cluster + "/", end: end}
	election := concurrency.NewElection(session, s.prefix+electionFolder)
	if err = s.withdraw(term, p.Process.Identity.Name()); err == nil {
		err = election.Campaign(term, p.Process.Identity.Name())
	}
	if err == nil {
		s.elected = etcd.Compare(etcd.CreateRevision(election.Key()), "=", election.Rev())
		err = p.lead(term, s)
	}
	end(err)
	<-resigned
	return context.Cause(term)
}

func (p *Plane) etcdAddresses() []string {
	addresses := p.options.Metadata
	if len(addresses) == 0 {
		for _, control := range p.fleet.Topology().Controls {
			addresses = append(addresses, control.Metadata)
		}
	}
	return addresses
}

func (p *Plane) dialEtcd() (*etcd.Client, error) {
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: p.Process.Listener.Addr().(*net.TCPAddr).IP}}
	if dialer.LocalAddr.(*net.TCPAddr).IP.IsUnspecified() {
		dialer.LocalAddr = nil
	}
	return etcd.New(etcd.Config{
		Endpoints: p.etcdAddresses(), TLS: api.TLS(p.Process.Identity), Logger: zap.NewNop(),
		DialKeepAliveTime: 10 * time.Second, DialKeepAliveTimeout: etcdTimeout,
		DialOptions: []grpc.DialOption{grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
			return dialer.DialContext(ctx, "tcp", address)
		})},
	})
}

// store keeps JSON documents in etcd, for one term. The "1" in its prefix is the
// version of all their formats.
type store struct {
	client  *etcd.Client
	prefix  string
	elected etcd.Cmp
	end     context.CancelCauseFunc
}

// withdraw ends any candidacy that an instance has left behind, so that after a
// restart nobody waits for its old lease.
func (s store) withdraw(ctx context.Context, instance string) error {
	candidates, err := s.client.Get(ctx, s.prefix+electionFolder, etcd.WithPrefix())
	if err != nil {
		return err
	}
	for _, candidate := range candidates.Kvs {
		if string(candidate.Value) == instance {
			_, _ = s.client.Revoke(ctx, etcd.LeaseID(candidate.Lease)) // else it expires
		}
	}
	return nil
}

// do applies operations only if the term has not ended.
func (s store) do(ctx context.Context, ops ...etcd.Op) (*etcd.TxnResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, etcdTimeout)
	defer cancel()
	response, err := s.client.Txn(ctx).If(s.elected).Then(ops...).Commit()
	if err != nil {
		return nil, fmt.Errorf("etcd: %w", err)
	}
	if !response.Succeeded {
		s.end(errDeposed)
		return nil, errDeposed
	}
	return response, nil
}

// Load reads the document that Save last wrote under a key, on any instance.
func (s store) Load(ctx context.Context, key string, document any) (found bool, _ error) {
	response, err := s.do(ctx, etcd.OpGet(s.prefix+key))
	if err != nil {
		return false, err
	}
	values := response.Responses[0].GetResponseRange().Kvs
	if len(values) == 0 {
		return false, nil
	}
	if err := unpack(values[0].Value, document); err != nil {
		return false, fmt.Errorf("%s%s in etcd is %w: %w", s.prefix, key, errDamaged, err)
	}
	return true, nil
}

var errDamaged = errors.New("damaged")

// Save writes a document, unless this instance is no longer the active one.
func (s store) Save(ctx context.Context, key string, document any) error {
	encoded, err := pack(document)
	if err == nil {
		_, err = s.do(ctx, etcd.OpPut(s.prefix+key, string(encoded)))
	}
	return err
}

const jobsFolder = "jobs/"

// Job reads the state of a job that is under way.
func (s store) Job(ctx context.Context, name string, state any) (found bool, _ error) {
	return s.Load(ctx, jobsFolder+name, state)
}

// SaveJob starts a job, or records its progress. Drills, balancing and new moves
// wait until it has ended.
func (s store) SaveJob(ctx context.Context, name string, state any) error {
	return s.Save(ctx, jobsFolder+name, state)
}

// EndJob forgets a job.
func (s store) EndJob(ctx context.Context, name string) error {
	_, err := s.do(ctx, etcd.OpDelete(s.prefix+jobsFolder+name))
	return err
}

// anyJob returns the name of a job that is under way, or "".
func (s store) anyJob(ctx context.Context) (string, error) {
	response, err := s.do(ctx, etcd.OpGet(s.prefix+jobsFolder, etcd.WithPrefix(), etcd.WithKeysOnly(), etcd.WithLimit(1)))
	if err != nil {
		return "", err
	}
	if jobs := response.Responses[0].GetResponseRange().Kvs; len(jobs) > 0 {
		return string(jobs[0].Key[len(s.prefix+jobsFolder):]), nil
	}
	return "", nil
}

const failoversFolder = "failovers/"

func failoverKey(f api.Failover) string {
	return fmt.Sprintf("%s%020d-%d", failoversFolder, f.At.UnixNano(), f.Shard)
}

// loadFailovers skips any record that is damaged.
func (s store) loadFailovers(ctx context.Context) (records []api.Failover, _ error) {
	response, err := s.do(ctx, etcd.OpGet(s.prefix+failoversFolder, etcd.WithPrefix()))
	if err != nil {
		return nil, err
	}
	for _, value := range response.Responses[0].GetResponseRange().Kvs {
		var f api.Failover
		if json.Unmarshal(value.Value, &f) == nil {
			records = append(records, f)
		}
	}
	return records, nil
}

// dropFailoversBefore deletes the records that are older than one.
func (s store) dropFailoversBefore(ctx context.Context, oldest api.Failover) error {
	_, err := s.do(ctx, etcd.OpDelete(s.prefix+failoversFolder, etcd.WithRange(s.prefix+failoverKey(oldest))))
	return err
}
