package bench

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"zoneproof/internal/creds"
	"zoneproof/internal/postgres"
	"zoneproof/internal/postgres/workspace"
)

const (
	peerRole     = "bench"
	postgresPort = 5432
	bouncerPort  = 6432
	// farOffset leads from a port to the one at which the delay proxy stands in for it.
	farOffset = 10000

	startTimeout = 2 * time.Minute
	pollInterval = 20 * time.Millisecond
	// spareSegments of WAL are made ready, as on a server that has run for a while.
	spareSegments = 16
)

// peerSettings go on top of a node's defaults, so that the peer gains from every one of those.
var peerSettings = map[string]string{
	"synchronous_commit":        "on",
	"synchronous_standby_names": "ANY 1 (*)",
	"ssl":                       "on",
	"shared_buffers":            sharedBuffers,
	"max_connections":           "400",

	// These cost less than what a node has.
	"checkpoint_timeout":       "30min",
	"min_wal_size":             "1GB",
	"max_wal_size":             "8GB",
	"wal_keep_size":            "0",
	"wal_recycle":              "on",
	"backend_flush_after":      "0",
	"random_page_cost":         "1.1",
	"shared_preload_libraries": "",
}

// stock is one PostgreSQL of the peer's, and the PgBouncers beside it.
type stock struct {
	*peer
	name      string
	role      part
	address   netip.Addr
	workspace *workspace.Workspace
	programs  []program
}

type program struct {
	server
	*workspace.Process
}

func (s *stock) near(port uint16) netip.AddrPort { return netip.AddrPortFrom(s.address, port) }
func (s *stock) far(port uint16) netip.AddrPort  { return s.near(port + farOffset) }

func startShard(ctx context.Context, primary *stock, standbys []*stock) error {
	if err := primary.startPrimary(ctx); err != nil {
		return err
	}
	for _, standby := range standbys {
		if err := standby.follow(ctx, primary); err != nil {
			return err
		}
	}
	// Each checkpoint recycles the segments before it.
	fill := slices.Repeat([]string{"SELECT pg_logical_emit_message(true, 'bench', '')", "SELECT pg_switch_wal()"}, spareSegments)
	if err := execute(ctx, primary.url(primary.near(postgresPort)), append(fill, "CHECKPOINT")...); err != nil {
		return err
	}
	for _, standby := range standbys {
		err := execute(ctx, standby.url(standby.near(postgresPort)), "SELECT pg_sleep(0.1)", "CHECKPOINT")
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *stock) startPrimary(ctx context.Context) error {
	if err := s.furnish(); err != nil {
		return err
	}
	_, err := s.workspace.Run(ctx, "initdb", "--pgdata", s.workspace.ProgramPath("data"), "--username", peerRole,
		"--pwfile", s.workspace.ProgramPath("password"), "--auth-local=trust", "--auth-host=scram-sha-256", "--no-sync", "--no-locale")
	if err != nil {
		return err
	}
	return s.serve(ctx, primaryPostgres, nil)
}

func (s *stock) follow(ctx context.Context, primary *stock) error {
	if err := s.furnish(); err != nil {
		return err
	}
	_, err := s.workspace.Run(ctx, "pg_basebackup", "--dbname", s.url(primary.near(postgresPort)), "--create-slot", "--slot", s.slot(),
		"--pgdata", s.workspace.ProgramPath("data"), "--checkpoint=fast", "--no-sync", "--no-manifest")
	if err := errors.Join(err, s.workspace.WriteFile("data/standby.signal", "")); err != nil {
		return err
	}
	return s.serve(ctx, replicaPostgres, map[string]string{
		"primary_conninfo": s.url(primary.far(postgresPort)), "primary_slot_name": s.slot(),
	})
}

func (s *stock) slot() string { return strings.ReplaceAll(s.name, "-", "_") }

// furnish makes the server's folder, with the secrets that its programs read.
func (s *stock) furnish() (err error) {
	log := s.trial.log.With("server", s.name)
	if s.workspace, err = workspace.Open(s.trial.pgBin, filepath.Join(s.trial.dir, s.name), log); err != nil {
		return err
	}
	for _, name := range []string{creds.CertificateFile, creds.KeyFile} {
		content, err := os.ReadFile(filepath.Join(s.tls, name))
		if err := errors.Join(err, s.workspace.WriteFile(name, string(content))); err != nil {
			return err
		}
	}
	return s.workspace.WriteFile("password", s.password)
}

func (s *stock) serve(ctx context.Context, role part, own map[string]string) error {
	s.role = role
	path := s.workspace.ProgramPath
	settings := postgres.DefaultSettings()
	maps.Copy(settings, peerSettings)
	if s.trial.experiment.cramped {
		maps.Copy(settings, s.trial.coldSettings())
	}
	maps.Copy(settings, s.trial.Settings)
	maps.Copy(settings, own)
	maps.Copy(settings, map[string]string{
		"listen_addresses": s.address.String(), "port": strconv.Itoa(postgresPort), "unix_socket_directories": path(),
		"ssl_cert_file": path(creds.CertificateFile), "ssl_key_file": path(creds.KeyFile),
	})
	var text strings.Builder
	for name, value := range settings {
		fmt.Fprintf(&text, "%s = '%s'\n", name, strings.ReplaceAll(value, "'", "''"))
	}
	if err := s.workspace.WriteFile("data/postgresql.auto.conf", text.String()); err != nil {
		return err
	}
	if err := s.launch(ctx, role, postgresPort, "data/postmaster.pid", "postgres", "-D", path("data")); err != nil {
		return err
	}
	if s.trial.experiment.cramped {
		return nil
	}
	return s.startBouncers(ctx)
}

// launch starts a program, and waits until it has written its id and the port answers a query.
func (s *stock) launch(ctx context.Context, role part, port uint16, pidFile, name string, args ...string) error {
	process, err := s.workspace.Spawn(name, args...)
	if err != nil {
		return err
	}
	for deadline := time.Now().Add(startTimeout); ; {
		var pid int
		text, _ := os.ReadFile(s.workspace.Path(pidFile))
		if _, err = fmt.Sscan(string(text), &pid); err == nil {
			err = execute(ctx, s.url(s.near(port)), "SELECT 1")
		}
		if err == nil {
			s.programs = append(s.programs, program{server{pid: pid, own: role, below: role, first: s == s.shards[0][0]}, process})
			return nil
		}
		if ended := endedAlone(process); ended != nil {
			return ended
		}
		if sleep(ctx, pollInterval) != nil || time.Now().After(deadline) {
			process.Kill()
			return fmt.Errorf("%s of %s did not start: %w", filepath.Base(name), s.name, err)
		}
	}
}

func endedAlone(process *workspace.Process) error {
	select {
	case <-process.Done():
		return errors.Join(errors.New("a process of the peer's ended by itself"), process.Wait(context.Background()))
	default:
		return nil
	}
}

func (s *stock) close() (err error) {
	for _, program := range slices.Backward(s.programs) {
		err = errors.Join(err, endedAlone(program.Process))
		// A kill would leave PostgreSQL's System V segment behind.
		ctx, cancel := context.WithTimeout(context.Background(), startTimeout)
		err = errors.Join(err, program.Signal(syscall.SIGQUIT))
		_ = program.Wait(ctx) // it reports the signal
		cancel()
	}
	if s.workspace != nil {
		err = errors.Join(err, s.workspace.Close())
	}
	return err
}
