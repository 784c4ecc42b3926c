package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"zoneproof/internal/creds"
)

const (
	// oldestMinor is the first PgBouncer 1.x that can pool prepared statements.
	oldestMinor = 21
	// PgBouncer takes up to two fifths of the peer's CPU, and none of them should be the bottleneck.
	coresPerPrimaryBouncer, coresPerStandbyBouncer = 2, 6
	// The backends of a primary, unless they are tuned, and the most of a standby. A commit holds one until a standby has it.
	writingBackends, readingBackends = 128, 18
	// bouncerSweep is how often PgBouncer closes the backends that it has too many of.
	bouncerSweep = time.Second / 3
)

// findPgBouncer returns the path and version of the one on PATH.
func findPgBouncer(ctx context.Context) (path, version string, err error) {
	const advice = "put PgBouncer 1.21 or later on PATH, or leave the peer out with --side zoneproof"
	if path, err = exec.LookPath("pgbouncer"); err != nil {
		return "", "", errors.New("found no pgbouncer: " + advice)
	}
	output, err := exec.CommandContext(ctx, path, "--version").Output()
	var major, minor int
	if err == nil {
		_, err = fmt.Sscanf(string(output), "PgBouncer %d.%d", &major, &minor)
	}
	if err != nil {
		return "", "", fmt.Errorf("ask %s for its version: %w: %s", path, err, advice)
	}
	version = fmt.Sprintf("%d.%d", major, minor)
	if major == 1 && minor < oldestMinor {
		return "", "", fmt.Errorf("%s is version %s, which can't pool prepared statements and would be an unfair peer: %s", path, version, advice)
	}
	return path, version, nil
}

const bouncerConfig = `[databases]
postgres = host=%[1]s port=%[2]d
[pgbouncer]
listen_addr = %[3]s
listen_port = %[4]d
listen_backlog = 4096
so_reuseport = 1
unix_socket_dir =
pidfile = %[1]s/%[5]s
auth_type = scram-sha-256
auth_file = %[1]s/users
client_tls_sslmode = require
client_tls_cert_file = %[1]s/%[6]s
client_tls_key_file = %[1]s/%[7]s
pool_mode = transaction
ignore_startup_parameters = extra_float_digits
default_pool_size = %[8]d
max_client_conn = %[9]d
max_prepared_statements = 100
log_connections = 0
log_disconnections = 0
log_stats = 0
`

// usualBackends is the size of a primary's pool, unless that is tuned.
func (t *trial) usualBackends() int { return cmp.Or(t.Backends, writingBackends) }

// bouncerFile names a file of one of a server's PgBouncers.
func bouncerFile(i int, suffix string) string { return fmt.Sprintf("pgbouncer-%d.%s", i, suffix) }

// configureBouncers writes the settings of several that share one port, since each has one thread.
func (s *stock) configureBouncers() (count int, err error) {
	coresEach, backends := coresPerPrimaryBouncer, s.backends
	if s.role == replicaPostgres {
		coresEach, backends = coresPerStandbyBouncer, min(backends/2, readingBackends)
	}
	count = max(s.trial.Cores/s.trial.shards/coresEach, 1)
	for i := range count {
		err = errors.Join(err, s.workspace.WriteFile(bouncerFile(i, "ini"), fmt.Sprintf(bouncerConfig, s.workspace.ProgramPath(), postgresPort,
			s.address, bouncerPort, bouncerFile(i, "pid"), creds.CertificateFile, creds.KeyFile, max(backends/count, 1), 2*idleConnections)))
	}
	return count, err
}

func (s *stock) startBouncers(ctx context.Context) error {
	count, err := s.configureBouncers()
	if err != nil {
		return err
	}
	// A workspace finds programs from PostgreSQL's folder.
	binary, err := filepath.Rel(s.trial.pgBin, s.trial.pgBouncer)
	if err := errors.Join(err, s.workspace.WriteFile("users", fmt.Sprintf("%q %q\n", peerRole, s.password))); err != nil {
		return err
	}
	for i := range count {
		if err := s.launch(ctx, front, bouncerPort, bouncerFile(i, "pid"), binary, s.workspace.ProgramPath(bouncerFile(i, "ini"))); err != nil {
			return err
		}
	}
	return nil
}

// resizePools gives each primary's PgBouncers that many backends in all.
func (p *peer) resizePools(ctx context.Context, backends int) error {
	if backends == p.backends {
		return nil
	}
	p.backends = backends
	for _, s := range slices.Concat(p.shards...) {
		_, err := s.configureBouncers()
		for _, program := range s.programs {
			if program.own == front {
				err = errors.Join(err, program.Signal(syscall.SIGHUP))
			}
		}
		if err != nil {
			return err
		}
	}
	return sleep(ctx, bouncerSweep)
}
