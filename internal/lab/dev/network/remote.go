package network

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os/exec"
	"slices"
)

// Split divides a plan into parts that each listen for at most size hosts. A
// proxy holds two sockets for each connection, so the links of hundreds of nodes
// to dozens of routers are more than one process may have open.
func (p Plan) Split(size int) (parts []Plan) {
	private := slices.Clone(p.Hosts)
	var public []int
	for i, host := range p.Hosts {
		if host.Public.IsValid() {
			private[i], public = Host{Zone: host.Zone, Private: host.Private}, append(public, i)
		}
	}
	for share := range slices.Chunk(public, size) {
		part := Plan{Hosts: slices.Clone(private), RoundTrip: p.RoundTrip}
		for _, i := range share {
			part.Hosts[i] = p.Hosts[i]
		}
		parts = append(parts, part)
	}
	return parts
}

// remote is a Proxy in a child process of the same binary. It is sent a Plan and
// then Rules, as JSON, and answers each with an empty object.
type remote struct {
	cmd     *exec.Cmd
	orders  io.WriteCloser
	answers *json.Decoder
}

// Spawn starts a proxy by running a command that calls Serve.
func Spawn(cmd *exec.Cmd, plan Plan) (Proxy, error) {
	orders, err := cmd.StdinPipe()
	if err != nil {
		return nil, err
	}
	answers, err := cmd.StdoutPipe()
	if err != nil {
		return nil, err
	}
	if err := cmd.Start(); err != nil {
		return nil, fmt.Errorf("start a proxy: %w", err)
	}
	r := &remote{cmd, orders, json.NewDecoder(answers)}
	if err := r.order(plan); err != nil {
		return nil, errors.Join(err, r.Close())
	}
	return r, nil
}

func (r *remote) order(message any) error {
	err := json.NewEncoder(r.orders).Encode(message)
	if err == nil {
		err = r.answers.Decode(new(struct{}))
	}
	if err != nil {
		return fmt.Errorf("the proxy in process %d did not answer, and the supervisor's log says why: %w", r.cmd.Process.Pid, err)
	}
	return nil
}

func (r *remote) Enforce(rules Rules) error { return r.order(rules) }

func (r *remote) Close() error { return errors.Join(r.orders.Close(), r.cmd.Wait()) }

// Serve is the other end of Spawn. It returns when its input ends.
func Serve(in io.Reader, out io.Writer, log *slog.Logger) error {
	orders, answers := json.NewDecoder(in), json.NewEncoder(out)
	var plan Plan
	if err := orders.Decode(&plan); err != nil {
		return fmt.Errorf("read the plan that a supervisor sends: %w", err)
	}
	n, err := Start(plan, log)
	if err != nil {
		return err
	}
	for err == nil {
		var rules Rules
		if err = errors.Join(answers.Encode(struct{}{}), orders.Decode(&rules)); err == nil {
			err = n.Enforce(rules)
		}
	}
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return errors.Join(err, n.Close())
}
