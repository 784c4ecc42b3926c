package follow

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/move"
	"zoneproof/internal/pgsql"
	"zoneproof/internal/postgres/pgtest"
)

const readOnly = "25006"

// stock is a single PostgreSQL that can be followed.
type stock struct {
	*pgtest.Stock
	scratch *pgtest.Scratch
}

func startStock(t testing.TB) *stock {
	scratch := pgtest.NewScratch(t)
	scratch.InitDB("stock")
	return &stock{scratch.Serve("stock", "fsync=off", "wal_level=logical"), scratch}
}

// restart crashes it, and doesn't wait for its recovery.
func (s *stock) restart() (err error) {
	s.Crash()
	s.Process, err = s.scratch.Spawn("postgres", "-D", s.scratch.ProgramPath("stock"), "-h", "127.0.0.1", "-p", fmt.Sprint(s.Port),
		"--unix-socket-directories=", "--dynamic-shared-memory-type=mmap", "--fsync=off", "--wal-level=logical")
	return err
}

func run(t testing.TB, input, program string, args ...string) string {
	t.Helper()
	var complaints bytes.Buffer
	cmd := exec.CommandContext(t.Context(), filepath.Join(pgtest.Bin(t), program), args...)
	cmd.Stdin, cmd.Stderr, cmd.Env = strings.NewReader(input), &complaints, append(cmd.Environ(), "PGCLIENTENCODING=UTF8")
	output, err := cmd.Output()
	require.NoError(t, err, "%s: %s", program, &complaints)
	return string(output)
}

func psql(t testing.TB, url, script string) string {
	t.Helper()
	return run(t, script, "psql", "--no-psqlrc", "--quiet", "--no-align", "--tuples-only", "--set", "ON_ERROR_STOP=on", url)
}

// dumped is all that a single PostgreSQL's database holds, whatever the order of its rows.
func dumped(t *testing.T, url string) []string {
	t.Helper()
	dump := run(t, "", "pg_dump", "--no-owner", "--no-privileges", "--restrict-key=same", "--encoding=UTF8", url+"&options=-cTimeZone%3DUTC")
	return slices.Sorted(strings.Lines(dump))
}

func file(t *testing.T, name string) string {
	text, err := os.ReadFile(name)
	require.NoError(t, err)
	return string(text)
}

func execute(ctx context.Context, url, sql string) error {
	conn, err := pgconn.Connect(ctx, url)
	if err != nil {
		return err
	}
	defer func() { _ = conn.Close(ctx) }()
	return conn.Exec(ctx, sql).Close()
}

// refusal is the SQLSTATE of a write, which is rolled back.
func refusal(t *testing.T, url, sql string) string {
	t.Helper()
	err := execute(t.Context(), url, "BEGIN; "+sql+"; ROLLBACK")
	if pgsql.State(err) == "" {
		require.NoError(t, err)
	}
	return pgsql.State(err)
}

// newFollow takes keys as TABLE=COLUMN, or the name of a reference table.
func newFollow(t testing.TB, source, url string, keys ...string) Follow {
	f := Follow{Source: source, URL: url, AcceptCollation: true, MaxPause: time.Minute, Progress: t.Output()}
	for _, key := range keys {
		table, column, _ := strings.Cut(key, "=")
		f.Keys = append(f.Keys, move.NewKey(table, column))
	}
	return f
}

// at acts the first time that a moment is reached.
func (f Follow) at(wanted moment, act func()) Follow {
	earlier, act := f.reached, sync.OnceFunc(act)
	f.reached = func(m moment) {
		if m == wanted {
			act()
		} else if earlier != nil {
			earlier(m)
		}
	}
	return f
}

// stopAt interrupts a command at a moment.
func (f Follow) stopAt(t testing.TB, m moment, command func(Follow, context.Context) error) error {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	return command(f.at(m, cancel), ctx)
}
