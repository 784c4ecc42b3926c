package scenario

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/changes"
	"zoneproof/internal/lab/changes/audit"
	"zoneproof/internal/lab/dev"
	"zoneproof/internal/lab/dev/devtest"
)

// tail is a running consumer. It stalls whenever the test doesn't read.
type tail struct {
	s      *stage
	cmd    *exec.Cmd
	pipe   *os.File
	lines  *bufio.Reader
	stderr strings.Builder
	// position is that of the last line read.
	position changes.Position
}

// tail runs "zoneproof changes" on shard 0, through the router in a node's zone.
func (s *stage) tail(near dev.Process, args ...string) *tail {
	return s.command(append([]string{"--url", s.URL(routerIn(near.Zone)), "--shard", "0"}, args...)...)
}

// caughtUp is a tail that has read all that the stage was set with.
func (s *stage) caughtUp(near dev.Process) *tail {
	t := s.tail(near)
	require.Equal(s.t, changes.Schema, t.next().Op)
	t.requireInserts(1, s.rows)
	return t
}

func (s *stage) command(args ...string) *tail {
	return s.consumer(exec.Command(devtest.Binary(s.t), append([]string{"changes"}, args...)...))
}

func (s *stage) consumer(cmd *exec.Cmd) *tail {
	pipe, stdout, err := os.Pipe()
	require.NoError(s.t, err)
	t := &tail{s: s, cmd: cmd, pipe: pipe, lines: bufio.NewReaderSize(pipe, 1<<16)}
	cmd.Stdout, cmd.Stderr = stdout, &t.stderr
	require.NoError(s.t, cmd.Start())
	require.NoError(s.t, stdout.Close())
	s.t.Cleanup(func() {
		t.kill()
		if _ = pipe.Close(); s.t.Failed() {
			s.t.Log("a consumer said:\n", t.stderr.String())
		}
	})
	return t
}

func (t *tail) read(wait time.Duration) (changes.Line, error) {
	require.NoError(t.s.t, t.pipe.SetReadDeadline(time.Now().Add(wait)))
	return t.lines.ReadBytes('\n')
}

func (t *tail) line() changes.Line {
	t.s.t.Helper()
	line, err := t.read(patience)
	require.NoError(t.s.t, err, "after %s", t.position)
	return line
}

// next requires positions to rise, so it suits one shard.
func (t *tail) next() changes.Change {
	t.s.t.Helper()
	change, err := t.line().Decode()
	require.NoError(t.s.t, err)
	require.True(t.s.t, t.position.Before(change.Position), "%s came after %s", change.Position, t.position)
	t.position = change.Position
	return change
}

func (t *tail) requireChange(op changes.Op, key int) {
	t.s.t.Helper()
	change := t.next()
	require.Equal(t.s.t, fmt.Sprintf(`%s {"k":%d}`, op, key), fmt.Sprintf("%s %s", change.Op, change.Key))
}

func (t *tail) requireInserts(from, to int) {
	t.s.t.Helper()
	for key := from; key <= to; key++ {
		t.requireChange(changes.Insert, key)
	}
}

func (t *tail) requireQuiet() {
	t.s.t.Helper()
	line, err := t.read(moment)
	require.ErrorIs(t.s.t, err, os.ErrDeadlineExceeded, "%s", line)
}

// kill leaves what the consumer had written still to be read.
func (t *tail) kill() {
	_ = t.cmd.Process.Kill() // it may have ended
	_ = t.cmd.Wait()
}

// stop interrupts the consumer, which is no failure.
func (t *tail) stop() {
	t.s.t.Helper()
	require.NoError(t.s.t, t.cmd.Process.Signal(syscall.SIGTERM))
	require.NoError(t.s.t, t.cmd.Wait())
}

// requireExit checks that the consumer prints no further line, and fails with a message.
func (t *tail) requireExit(message string) {
	t.s.t.Helper()
	line, err := t.read(patience)
	require.ErrorIs(t.s.t, err, io.EOF, "%s", line)
	require.Error(t.s.t, t.cmd.Wait())
	require.Contains(t.s.t, t.stderr.String(), message)
}

// audited starts an audit of every table, and waits for its snapshot.
func (s *stage) audited() *audit.Audit {
	s.t.Helper()
	a, err := audit.Start(s.t.Context(), s.URLs(), audit.Rules{})
	require.NoError(s.t, err)
	s.t.Cleanup(a.Stop)
	require.NoError(s.t, a.Ready(s.t.Context(), patience))
	return a
}

// requireSlotsFollow checks that only one slot on each node holds WAL, and lets
// go of what has been written so far, as more is written.
func (s *stage) requireSlotsFollow() {
	s.t.Helper()
	written := s.beneath(s.Primary(0)).must("SELECT pg_current_wal_lsn()")
	holding := fmt.Sprintf(`SELECT format('%%s of %%s', count(*) FILTER (WHERE restart_lsn < '%s'), count(*))
		FROM pg_replication_slots WHERE restart_lsn IS NOT NULL`, written)
	for _, node := range []dev.Process{s.p, s.a, s.b} {
		s.await("no slot holds old WAL on "+node.Name, func() bool {
			// On a quiet shard a slot moves only twice a minute.
			s.peek(s.Primary(0), "SELECT pg_logical_emit_message(true, 'padding', repeat('x', 1 << 19)); SELECT pg_log_standby_snapshot()")
			time.Sleep(20 * tick)
			return s.peek(node, holding).value == "0 of 1"
		})
	}
}

// peakBytes is the most memory that a process has had.
func (s *stage) peakBytes(pid int) int {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	require.NoError(s.t, err)
	_, rest, _ := strings.Cut(string(status), "VmHWM:")
	var kilobytes int
	_, err = fmt.Sscan(rest, &kilobytes)
	require.NoError(s.t, err)
	return kilobytes << 10
}
