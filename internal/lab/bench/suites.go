package bench

import (
	"context"
	"fmt"
	"math"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
)

// These experiments run other people's benchmarks, unchanged, with all their clients in one zone.

// suiteClients is where the search for their number begins.
const suiteClients = 32

// slotsSettle lets zoneproof's replicas move their slots past a set-up, which they do in bursts.
const slotsSettle = 12 * time.Second

// suite is a program that makes its own tables and its own load.
type suite struct {
	name string
	// The arguments of each run come first, and then the common ones.
	program       string
	common, setUp []string
	protocols     []protocol
	// load gives the arguments for a number of clients and of seconds.
	load func(clients, seconds int) []string
	// furnish is SQL that follows the set-up.
	furnish []string
	// count finds the numbers of transactions in a run's output.
	count *regexp.Regexp
	// invariant is a query that is true once the runs are over.
	invariant string
}

type protocol struct {
	name string
	args []string
}

// flagged is the load of a program with those two flags.
func flagged(clients, seconds string) func(int, int) []string {
	return func(c, s int) []string { return []string{fmt.Sprintf(clients, c), fmt.Sprintf(seconds, s)} }
}

func (t *trial) pgbench(ctx context.Context) error {
	run := func(mode string) protocol {
		return protocol{mode, []string{"--no-vacuum", "--max-tries=100", "--protocol=" + mode}}
	}
	return t.runSuite(ctx, suite{
		name: "pgbench", program: filepath.Join(t.pgBin, "pgbench"), common: t.system.sale(0).URLs[:1],
		setUp:     []string{"--initialize", "--quiet", "--scale=8"},
		protocols: []protocol{run("prepared"), run("extended"), run("simple")},
		// A thread waits for each of its clients to prepare a statement, which in a small pool may wait for another of them.
		load: func(clients, seconds int) []string {
			return append(flagged("--client=%d", "--time=%d")(clients, seconds), fmt.Sprint("--jobs=", clients))
		},
		count:     regexp.MustCompile(`actually processed: (\d+)`),
		invariant: "SELECT (SELECT sum(delta) FROM pgbench_history) = ALL (SELECT sum(abalance) FROM pgbench_accounts UNION SELECT sum(bbalance) FROM pgbench_branches)",
	})
}

func (t *trial) sysbench(ctx context.Context) error {
	const rows = 100_000
	db, err := pgconn.ParseConfig(t.system.sale(0).URLs[0])
	if err != nil {
		return err
	}
	run := func(name, prepare string) protocol {
		return protocol{name, []string{"oltp_read_write", "run", "--db-ps-mode=" + prepare}}
	}
	return t.runSuite(ctx, suite{
		name: "sysbench", program: "sysbench",
		common: []string{
			"--db-driver=pgsql", "--pgsql-host=" + db.Host, fmt.Sprint("--pgsql-port=", db.Port), "--pgsql-db=" + db.Database,
			"--pgsql-user=" + db.User, "--pgsql-password=" + db.Password, fmt.Sprint("--table-size=", rows),
			"--rand-type=uniform", // the default deadlocks, and then times how long PostgreSQL waits to look for that
		},
		setUp:     []string{"oltp_read_write", "prepare"},
		protocols: []protocol{run("prepared", "auto"), run("simple", "disable")},
		load:      flagged("--threads=%d", "--time=%d"),
		count:     regexp.MustCompile(`transactions: +(\d+)`),
		invariant: fmt.Sprintf("SELECT count(*) = %d FROM sbtest1", rows),
	})
}

func (t *trial) runSuite(ctx context.Context, s suite) error {
	if _, err := s.run(ctx, s.setUp); err != nil {
		return err
	}
	if err := execute(ctx, t.system.sale(0).URLs[0], s.furnish...); err != nil {
		return err
	}
	if t.side == Ours {
		if err := sleep(ctx, slotsSettle); err != nil {
			return err
		}
	}
	for _, p := range s.protocols {
		// The protocols share a search, which the first makes.
		m, err := t.tuned(ctx, loop{name: s.name, clients: suiteClients, measure: func(clients int, span time.Duration) (*measurement, error) {
			return t.measureSuite(ctx, s, slices.Concat(p.args, s.load(clients, int(math.Ceil(span.Seconds())))))
		}}, t.Duration)
		if err != nil {
			return err
		}
		name := s.name + ", " + p.name
		t.report(name, m)
		t.note(&row{name: name + ", per s"}, m.rate())
		t.note(&row{name: "  µs each, " + name}, m.cpu())
	}
	return t.ask(ctx, s.invariant, "t")
}

// ask runs a query of one value, on a connection of its own.
func (t *trial) ask(ctx context.Context, sql, want string) error {
	conn, err := pgconn.Connect(ctx, t.system.sale(0).URLs[0])
	if err != nil {
		return err
	}
	defer func() { _ = conn.Close(ctx) }()
	return expect(ctx, conn, sql, "SELECT 1", want)
}

// measureSuite counts the whole of a run, in which its clients also connect.
func (t *trial) measureSuite(ctx context.Context, s suite, args []string) (m *measurement, err error) {
	if err := t.awaitQuiet(ctx); err != nil {
		return nil, err
	}
	m = new(measurement)
	if m.before, err = t.usage(ctx); err != nil {
		return nil, err
	}
	output, err := s.run(ctx, args)
	if err != nil {
		return nil, err
	}
	for _, found := range s.count.FindAllSubmatch(output, -1) {
		count, _ := strconv.Atoi(string(found[1])) // it is all digits
		m.served += count
	}
	if m.served == 0 {
		return nil, fmt.Errorf("%s reported no transactions:\n%s", s.name, output)
	}
	m.after, err = t.usage(ctx)
	return m, err
}

func (s suite) run(ctx context.Context, args []string) ([]byte, error) {
	output, err := exec.CommandContext(ctx, s.program, slices.Concat(args, s.common)...).CombinedOutput()
	if err != nil {
		return nil, fmt.Errorf("run %s: %w\n%s", s.name, err, output)
	}
	return output, nil
}
