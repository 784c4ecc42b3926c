package bench

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"sync"
	"time"

	"zoneproof/internal/chans"
	"zoneproof/internal/lab/dev"
	"zoneproof/internal/observe"
	"zoneproof/internal/postgres"
	"zoneproof/internal/postgres/workspace"
)

const traceStep = 50 * time.Millisecond

// trace records, step by step, what each process of an ordeal spent on CPU and what its requests spent on each wait.
type trace struct {
	*ordeal
	stop func()

	mu    sync.Mutex
	steps bytes.Buffer
	logs  map[string]string
}

func (o *ordeal) startTrace(ctx context.Context) *trace {
	ctx, cancel := context.WithCancel(ctx)
	var followers sync.WaitGroup
	t := &trace{ordeal: o, logs: map[string]string{}, stop: func() { cancel(); followers.Wait() }}
	t.steps.WriteString("at_ms,process,zone,spent_on,ms\n")
	followers.Go(func() { t.followCPU(ctx) })
	for _, p := range t.roster() {
		t.logs[p.Name] = p.Log
		if p.Zone != "" {
			followers.Go(func() { t.followWaits(ctx, p) })
		}
	}
	return t
}

func (t *trace) roster() []dev.Process {
	processes, err := t.trial.ours.Roster()
	if err != nil {
		t.trial.say("the trace has a gap: %v", err)
	}
	return processes
}

// step waits for the next multiple of traceStep, so that all followers look at the same moments.
func (t *trace) step(ctx context.Context) bool { return chans.Sleep(ctx, traceStep-t.now()%traceStep) }

func (t *trace) note(p dev.Process, spent map[string]time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for what, d := range spent {
		if d > 0 {
			fmt.Fprintf(&t.steps, "%d,%s,%s,%s,%.2f\n", t.now().Milliseconds(), p.Name, p.Zone, what, millis(d))
		}
	}
}

func (t *trace) followCPU(ctx context.Context) {
	var before map[int]time.Duration
	for t.step(ctx) {
		now := map[int]time.Duration{}
		since := func(pid int) time.Duration {
			now[pid] = ownCPU(pid)
			return now[pid] - before[pid]
		}
		for _, p := range append(t.roster(), dev.Process{Name: "generator", PID: os.Getpid()}) {
			if p.PID == 0 {
				continue
			}
			spent := map[string]time.Duration{"cpu": since(p.PID)}
			for _, pid := range postgresOf(p) {
				if used := since(pid); used > 0 {
					spent["cpu of "+jobOf(pid)] += used
				}
			}
			if before != nil {
				t.note(p, spent)
			}
		}
		before = now
	}
}

// postgresOf lists a node's postmaster and its children. It is far cheaper than a walk of all processes.
func postgresOf(node dev.Process) (pids []int) {
	if node.Seat == nil {
		return nil
	}
	for _, thread := range threadsOf([]int{node.PID}) {
		for _, postmaster := range workspace.ChildrenOf(thread) {
			pids = append(append(pids, postmaster), workspace.ChildrenOf(postmaster)...)
		}
	}
	return pids
}

// jobOf reads the title of one of PostgreSQL's processes.
func jobOf(pid int) string {
	title, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", pid))
	for _, job := range []struct{ word, name string }{
		{"walsender", "walsenders"}, {"startup", "replay"}, {"checkpointer", "checkpoints"}, {"autovacuum", "vacuums"},
		{postgres.Superuser, "own sessions"}, {"[local]", "backends"},
	} {
		if bytes.Contains(title, []byte(job.word)) {
			return job.name
		}
	}
	return "other PostgreSQL"
}

// followWaits gets nothing from a process that is frozen or down, or of release 0.2.0.
func (t *trace) followWaits(ctx context.Context, p dev.Process) {
	address := netip.MustParseAddrPort(p.Address)
	url := fmt.Sprintf("http://%s%s", netip.AddrPortFrom(address.Addr(), address.Port()+observe.PortOffset), observe.WaitsPath)
	var before map[string]time.Duration
	for t.step(ctx) {
		now, err := fetchWaits(ctx, url)
		if err != nil {
			continue
		}
		spent := map[string]time.Duration{}
		for kind, total := range before {
			spent["wait for "+kind] = now[kind] - total
		}
		t.note(p, spent)
		before = now
	}
}

func fetchWaits(ctx context.Context, url string) (spent map[string]time.Duration, _ error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	err = json.NewDecoder(response.Body).Decode(&spent)
	return spent, errors.Join(err, response.Body.Close())
}

// save follows the end of the sale.
func (t *trace) save(parent string) error {
	dir := filepath.Join(parent, t.trial.experiment.name+t.Start.Format("-150405"))
	phases, history := bytes.NewBufferString("at_ms,phase\n"), new(bytes.Buffer)
	for _, p := range t.phases {
		fmt.Fprintf(phases, "%d,%s\n", p.from.Milliseconds(), p.name)
	}
	err := errors.Join(os.MkdirAll(dir, 0o700), t.history.Write(history))
	files := map[string][]byte{"steps.csv": t.steps.Bytes(), "phases.csv": phases.Bytes(), "history.jsonl": history.Bytes()}
	for name, path := range t.logs {
		log, unread := os.ReadFile(path)
		files[name+".log"], err = log, errors.Join(err, unread)
	}
	for name, content := range files {
		err = errors.Join(err, os.WriteFile(filepath.Join(dir, name), content, 0o600))
	}
	t.trial.say("the trace is in %s", dir)
	return err
}
