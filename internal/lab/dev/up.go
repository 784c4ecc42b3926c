package dev

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"zoneproof/internal/lab/dev/proctree"
)

// dyingTime is how long a process that was just killed may take to go.
const dyingTime = time.Second

func supervisorLog(dir string) string { return filepath.Join(dir, "supervisor.log") }

// Up is the whole life of a supervisor's process: it runs the cluster in dir until
// ctx ends or "dev down" is given. It calls started once the cluster is ready, or
// with ErrNotReady: a cluster that is only waiting is left running, to be looked into.
// So is a restored one whose constraints fail their check.
func Up(ctx context.Context, dir string, options Options, log *slog.Logger, started func(*Cluster, error)) error {
	binary, err := os.Executable()
	if err != nil {
		return err
	}
	if err := retireIdleSupervisor(ctx, dir); err != nil {
		return err
	}
	undo := undoRestore(dir, options)
	s, err := Start(dir, binary, options, log)
	if err != nil {
		return err
	}
	// Down waits for the lock, so a copy is kept open until this process has gone.
	if _, err := unix.FcntlInt(s.lock.Fd(), unix.F_DUPFD_CLOEXEC, 0); err != nil {
		return errors.Join(err, s.Close())
	}
	if err = s.Boot(ctx); err != nil && !errors.Is(err, ErrNotReady) {
		return errors.Join(err, s.Close(), undo())
	}
	if err == nil && options.Restore != nil {
		err = s.checkConstraints(ctx)
	}
	started(s.Cluster, err)
	select {
	case <-ctx.Done():
	case <-s.Stopping():
	}
	return s.Close()
}

// retireIdleSupervisor makes way for a restart after every node and router was killed.
func retireIdleSupervisor(ctx context.Context, dir string) error {
	c, err := Open(dir)
	if errors.Is(err, ErrNoCluster) {
		return nil
	}
	if err != nil {
		return err
	}
	records, _, err := c.readRoster()
	if err != nil {
		return err
	}
	deadline := time.Now().Add(dyingTime)
	for _, m := range slices.Concat(c.members[:c.layout.servingCount()], c.addedMembers()) {
		for records[m.Name].State() != proctree.Gone {
			if time.Now().After(deadline) {
				return nil
			}
			time.Sleep(pollInterval)
		}
	}
	return c.Down(ctx)
}

// Detach starts a supervisor that outlives this process, by running this binary
// with args, which must lead to Supervise. It returns when that has started.
func Detach(ctx context.Context, dir string, options Options, args ...string) error {
	order, err := json.Marshal(options)
	if err != nil {
		return err
	}
	binary, err := os.Executable()
	if err != nil {
		return err
	}
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	log, err := os.OpenFile(supervisorLog(dir), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	cmd := exec.Command(binary, args...)
	cmd.Stdin, cmd.Stderr, cmd.SysProcAttr = strings.NewReader(string(order)), log, &syscall.SysProcAttr{Setsid: true}
	answers, err := cmd.StdoutPipe()
	if err == nil {
		err = cmd.Start()
	}
	if err := errors.Join(err, log.Close()); err != nil {
		return fmt.Errorf("start the supervisor: %w", err)
	}
	defer context.AfterFunc(ctx, func() { _ = cmd.Process.Signal(syscall.SIGTERM) })()
	var answer reply
	if err := json.NewDecoder(answers).Decode(&answer); err != nil {
		return exitError("the supervisor", fmt.Sprint("ended with ", cmd.Wait()), supervisorLog(dir))
	}
	if answer.Error != "" {
		return errors.New(answer.Error)
	}
	return nil
}

// Supervise is the other end of Detach: it reads options from in, and tells out
// how the start went.
func Supervise(ctx context.Context, dir string, in io.Reader, out io.Writer, log *slog.Logger) error {
	var options Options
	if err := json.NewDecoder(in).Decode(&options); err != nil {
		return fmt.Errorf("read the options that \"dev up --detach\" sends: %w", err)
	}
	tell := func(err error) {
		var answer reply
		if err != nil {
			answer.Error = err.Error()
		}
		_ = json.NewEncoder(out).Encode(answer) // the caller may have left
		out = io.Discard
	}
	err := Up(ctx, dir, options, log, func(_ *Cluster, err error) {
		if err != nil {
			err = fmt.Errorf("%w\nThe cluster is left running: \"zoneproof dev down --dir %s\" stops it", err, dir)
		}
		tell(err)
	})
	tell(err)
	return err
}
