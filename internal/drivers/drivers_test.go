package drivers

import (
	"bufio"
	"bytes"
	"context"
	"io"
	"maps"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/dev"
	"zoneproof/internal/lab/dev/devtest"
	"zoneproof/internal/postgres/workspace"
)

// patience is far longer than any program should take.
const patience = 3 * time.Minute

// tool returns the path that one of the set-up's scripts prints.
func tool(t *testing.T, name string) string {
	path, err := exec.Command("../../scripts/" + name + "-bin").Output()
	require.NoError(t, err, "run scripts/%s-bin to see why", name)
	return strings.TrimSpace(string(path))
}

func mustRun(t *testing.T, program string, args ...string) {
	output, err := exec.Command(program, args...).CombinedOutput()
	require.NoError(t, err, "%s", output)
}

// programs returns each client's command line.
func programs(t *testing.T) map[string][]string {
	built, python, node, javac, jdbc := t.TempDir(), tool(t, "python"), tool(t, "node"), tool(t, "javac"), tool(t, "jdbc")
	bin, err := workspace.FindBin()
	require.NoError(t, err)
	mustRun(t, node, "node/node_modules/typescript/bin/tsc", "-p", "node", "--outDir", built)
	mustRun(t, javac, "-cp", jdbc, "-d", built, "java/Client.java")
	mustRun(t, "go", "build", "-o", filepath.Join(built, "pgx"), "./pgx")
	return map[string][]string{
		"pgx":           {filepath.Join(built, "pgx")},
		"psql":          {filepath.Join(bin, "psql"), "--no-psqlrc", "--file=psql/client.sql"},
		"node-postgres": {node, filepath.Join(built, "client.js")},
		"TypeORM":       {node, filepath.Join(built, "with_typeorm.js")},
		"JDBC":          {filepath.Join(filepath.Dir(javac), "java"), "-cp", jdbc + ":" + built, "Client"},
		"psycopg":       {python, "-B", "python/with_psycopg.py"},
		"SQLAlchemy":    {python, "-B", "python/with_sqlalchemy.py"},
		"asyncpg":       {python, "-B", "python/with_asyncpg.py"},
		"Django":        {python, "-B", "python/with_django.py"},
	}
}

// environment says where a router or the door is, and nothing else: all that a driver does is its default.
func environment(t *testing.T, cluster *devtest.Cluster, server string) []string {
	address, err := url.Parse(server)
	require.NoError(t, err)
	password, _ := address.User.Password()
	authority := filepath.Join(cluster.Dir(), "authority", "ca.pem")
	require.FileExists(t, authority)
	return append(os.Environ(),
		"PGHOST="+address.Hostname(), "PGPORT="+address.Port(), "PGUSER="+address.User.Username(), "PGPASSWORD="+password,
		"PGDATABASE="+address.Path[1:], "PGSSLMODE=verify-full", "PGSSLROOTCERT="+authority,
		"NODE_EXTRA_CA_CERTS="+authority, "NODE_PATH=node/node_modules", "SCRATCH="+t.TempDir())
}

// program is a running client.
type program struct {
	*exec.Cmd
	input  io.Writer
	output *bufio.Reader
	errors bytes.Buffer
}

func start(t *testing.T, args, env []string) *program {
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	t.Cleanup(cancel)
	p := &program{Cmd: exec.CommandContext(ctx, args[0], args[1:]...)}
	p.Env, p.Stderr = env, &p.errors
	input, err := p.StdinPipe()
	require.NoError(t, err)
	output, err := p.StdoutPipe()
	require.NoError(t, err)
	p.input, p.output = input, bufio.NewReader(output)
	require.NoError(t, p.Start())
	return p
}

// await reports whether the program prints a line before it ends.
func (p *program) await(want string) bool {
	for {
		if line, err := p.output.ReadString('\n'); err != nil || line == want+"\n" {
			return err == nil
		}
	}
}

func TestDriversWorkUnchangedThroughAFailover(t *testing.T) {
	t.Parallel()
	commands := programs(t)
	t.Run("on routers", func(t *testing.T) {
		t.Parallel()
		cluster := devtest.Start(t, dev.Options{Shards: 2}).Steady()
		running := startAll(t, commands, cluster)
		cluster.Kill("primary:0", "primary:1")
		finish(t, running, slices.Collect(maps.Keys(running))...)
	})
	t.Run("behind a door whose routers are killed too", func(t *testing.T) {
		t.Parallel()
		cluster := devtest.Start(t, dev.Options{Shards: 2, FrontDoor: true}).Steady()
		running := startAll(t, commands, cluster)
		cluster.Kill("primary:0", "primary:1")
		finish(t, running, "psycopg", "Django") // their held cursors can't move
		cluster.Start(cluster.Kill("router:0", "router:1", "router:2")...)
		require.NoError(t, cluster.BeSteady())
		finish(t, running, slices.Collect(maps.Keys(running))...)
	})
}

func TestADjangoShopNeedsOnlyShardTable(t *testing.T) {
	t.Parallel()
	const shards = 4
	commands := map[string][]string{"Django": {tool(t, "python"), "-B", "python/with_django_store.py"}}
	cluster := devtest.Start(t, dev.Options{Shards: shards}).Steady()
	running := startAll(t, commands, cluster) // on zone a's router
	cluster.Kill("zone:b")
	for shard := range shards {
		cluster.AwaitWritable(0, shard)
	}
	finish(t, running, "Django")
}

// startAll runs each program until it asks for a failover.
func startAll(t *testing.T, commands map[string][]string, cluster *devtest.Cluster) map[string]*program {
	running, urls := map[string]*program{}, cluster.ApplicationURLs()
	for name, args := range devtest.InOrder(commands) {
		running[name] = start(t, args, environment(t, cluster, urls[len(running)%len(urls)]))
		running[name].await("fail over") // one that fails says why at its end
	}
	return running
}

// finish runs some of them to their ends.
func finish(t *testing.T, running map[string]*program, names ...string) {
	var all sync.WaitGroup
	for _, name := range names {
		p := running[name]
		delete(running, name)
		all.Go(func() {
			t.Run(name, func(t *testing.T) {
				_, _ = io.WriteString(p.input, "done\n") // it may have ended
				passed := p.await("passed")
				require.NoError(t, p.Wait(), "%s", &p.errors)
				require.True(t, passed, "%s", &p.errors)
			})
		})
	}
	all.Wait()
}
