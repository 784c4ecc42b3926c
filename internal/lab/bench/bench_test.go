package bench

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	budget "zoneproof/internal/lab/cores"
	"zoneproof/internal/lab/dev"
	"zoneproof/internal/lab/dev/devtest"
	"zoneproof/internal/lab/onsale"
	"zoneproof/internal/terse"
)

func TestSmallRunFillsItsRowsAndLeavesNothing(t *testing.T) {
	budget.Take(t, 6)
	binary, scratch := devtest.Binary(t), t.TempDir()
	t.Setenv("TMPDIR", scratch)
	t.Setenv("GOMAXPROCS", "2")
	config := DefaultConfig()
	config.Only, config.Side = []string{"latency", "switchover", "simple-read"}, Ours
	config.Duration, config.Repeats, config.Shards, config.Rate = time.Second, 1, 1, 100
	summary, err := Run(t.Context(), binary, config, t.Output())
	require.NoError(t, err)
	require.NoError(t, summary.Print(t.Output()))

	figures := map[string]float64{}
	for _, result := range summary.Results {
		figures[result.Name] = result.Figures[Ours]
	}
	assert.Len(t, figures, 6)
	assert.Positive(t, figures[simpleReads.name+", per s"])
	assert.Greater(t, figures[medianCommit.name], millis(roundTrip), "a commit must reach another zone")
	assert.Greater(t, figures[switchoverStall.name], millis(roundTrip))
	assert.Zero(t, figures[switchoverErrors.name])
	left, err := os.ReadDir(scratch)
	require.NoError(t, err)
	assert.Empty(t, left)
}

func TestADrillsWrongAnswerIsCaught(t *testing.T) {
	result := &pgconn.Result{CommandTag: pgconn.NewCommandTag("SELECT 2"), Rows: [][][]byte{{[]byte("1")}, {[]byte("2")}}}
	require.NoError(t, compare(result, "SELECT 2", "1", "2"))
	assert.ErrorContains(t, compare(result, "SELECT 2", "2", "1"), "wrong answer")
	assert.ErrorContains(t, compare(result, "SELECT 2", "1"), "wrong answer")
	assert.ErrorContains(t, compare(result, "UPDATE 2", "1", "2"), "wrong answer")
}

func TestOnlyLatenessIsForgivenThePeer(t *testing.T) {
	report := &onsale.Report{Violations: map[onsale.Rule]onsale.Violation{}}
	assert.False(t, onlyLate(report))
	report.Violations[onsale.Unanswered] = onsale.Violation{Count: 1}
	assert.True(t, onlyLate(report))
	report.Violations[onsale.LostOrder] = onsale.Violation{Count: 1}
	assert.False(t, onlyLate(report))
}

// fixedServers is a system of which only the processes are asked.
type fixedServers struct {
	system
	list []server
}

func (f fixedServers) servers(context.Context) ([]server, error) { return f.list, nil }

func TestChildrenThatEndedAreCounted(t *testing.T) {
	// The inner shell spins until the kernel ends it, after one second of CPU.
	parent := exec.CommandContext(t.Context(), "sh", "-c", `sh -c 'ulimit -t 1; while :; do :; done'; echo; exec sleep 600`)
	output, err := parent.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, parent.Start())
	t.Cleanup(func() { _ = parent.Wait() })
	_, err = output.Read(make([]byte, 1))
	require.NoError(t, err)

	measured := &trial{system: fixedServers{list: []server{{pid: parent.Process.Pid, own: primaryNode, below: primaryPostgres}}}}
	used, err := measured.usage(t.Context())
	require.NoError(t, err)
	assert.InDelta(t, 1, used.servers[primaryBackends].Seconds(), 0.3)
	assert.Positive(t, used.servers[primaryNode])
	assert.Less(t, used.servers[primaryNode], used.servers[primaryBackends]/2)
}

func TestATraceFindsAndNamesPostgresProcesses(t *testing.T) {
	node := exec.CommandContext(t.Context(), "sh", "-c", `sh -c 'sh -c "echo; read line" walsender; :'; :`)
	input, err := node.StdinPipe()
	require.NoError(t, err)
	output, err := node.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, node.Start())
	t.Cleanup(func() { _, _ = input.Close(), node.Wait() })
	_, err = output.Read(make([]byte, 1))
	require.NoError(t, err)

	pids := postgresOf(dev.Process{Seat: new(dev.Seat), PID: node.Process.Pid})
	require.Len(t, pids, 2)
	assert.Equal(t, "walsenders", jobOf(pids[1]))
}

func TestSearchEndsJustUnderTheLimit(t *testing.T) {
	const limit = 10_000
	for _, guess := range []int{limit / 3, limit * 2 / 3, limit, 2 * limit} {
		found, err := search(guess, func(rate int) (bool, error) { return rate <= limit, nil })
		require.NoError(t, err)
		assert.LessOrEqual(t, found, limit)
		assert.GreaterOrEqual(t, resolution*float64(found), float64(limit))
	}
	found, err := search(limit, func(int) (bool, error) { return false, nil })
	require.NoError(t, err)
	assert.Zero(t, found)
}

func TestClimbFindsThePeakOnEitherSide(t *testing.T) {
	for peak, want := range map[int]int{1: 4, 8: 8, 32: 32, 128: 128, 4096: 256} {
		found, err := climb(32, 4, 256, func(n int) (float64, error) { return float64(min(n, peak)) / float64(max(n, peak)), nil })
		require.NoError(t, err)
		assert.Equal(t, want, found)
	}
	_, err := climb(32, 4, 256, func(n int) (float64, error) { return 1, terse.Choose(n == 32, nil, errNoneServed) })
	assert.ErrorIs(t, err, errNoneServed)
}

func TestCostsAreJudgedByTheMedianAndStallsByTheWorst(t *testing.T) {
	var s Summary
	for _, figure := range []float64{100, 900, 200} {
		s.add(cpuAtPeak, Ours, figure)
		s.add(zoneCut, Ours, figure)
	}
	cost, stall := s.Results[0], s.Results[1]
	assert.Empty(t, cost.Verdict, "a ratio needs the peer")
	s.add(cpuAtPeak, Peer, 400)
	assert.Equal(t, "met", cost.Verdict)
	assert.Equal(t, "missed", stall.Verdict)

	var text strings.Builder
	require.NoError(t, s.Print(&text))
	assert.Contains(t, strings.Join(strings.Fields(text.String()), " "), "200 400 0.50× ≤0.5× met 100 900 200 | 400")
}

func TestBadInputIsRefused(t *testing.T) {
	old := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(old, "pgbouncer"), []byte("#!/bin/sh\necho PgBouncer 1.18.0\n"), 0o700))
	t.Setenv("PATH", old+":"+os.Getenv("PATH"))
	for want, spoil := range map[string]func(*Config){
		"1.18, which can't pool": func(*Config) {},
		"choose from":            func(c *Config) { c.Only = []string{"speed"} },
		"--side":                 func(c *Config) { c.Side = "both" },
		"--load":                 func(c *Config) { c.Load = 60 },
		"must be positive":       func(c *Config) { c.Repeats = 0 },
		"lower --cores":          func(c *Config) { c.Side, c.Cores = Ours, 1<<20 },
	} {
		config := DefaultConfig()
		spoil(&config)
		_, err := Run(t.Context(), "", config, t.Output())
		assert.ErrorContains(t, err, want)
	}
}
