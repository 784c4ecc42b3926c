// Package faultydisk slows, stalls or fills the disk of one process tree. The tree runs
// under a seccomp filter that refers its positioned writes and its syncs to this
// process, which lets them through, holds them or fails them. That needs no
// privilege and no mount, and touches nothing else on the file system.
package faultydisk

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"zoneproof/internal/lab/dev/proctree"
)

// Condition is how a disk treats writes and syncs.
type Condition string

// The conditions.
const (
	Sound   Condition = ""
	Stalled Condition = "stalled" // they hang
	Slow    Condition = "slow"    // each sync takes slowSync
	Full    Condition = "full"    // they fail with ENOSPC
	// Exhausted fails only the writes that need a new block, as most file systems do when full.
	Exhausted Condition = "exhausted"
	// Failing takes writes into the page cache, and fails each sync with EIO.
	Failing Condition = "failing"
)

const slowSync = 200 * time.Millisecond

// Disk is one folder, as one process tree sees it.
type Disk struct {
	folder string
	exited chan struct{}

	mu        sync.Mutex
	listener  int // -1 once closed
	condition Condition
	held      []notification
	syncs     int
}

// Start starts a command whose disk is the given folder, named without links.
// Wait takes the place of the command's own.
func Start(cmd *exec.Cmd, folder string) (*Disk, error) {
	d := &Disk{folder: folder + "/", exited: make(chan struct{}), listener: -1}
	wait, err := proctree.Start(cmd, func() (err error) {
		if d.listener, err = filterThread(); err != nil {
			return fmt.Errorf("disk faults need seccomp's user notifications (Linux 5.5): %w", err)
		}
		return nil
	})
	if err != nil {
		d.close()
		return nil, err
	}
	go func() {
		wait()
		close(d.exited)
	}()
	go d.serve()
	return d, nil
}

func (d *Disk) close() {
	d.mu.Lock()
	defer d.mu.Unlock()
	_ = unix.Close(d.listener)
	d.listener, d.held = -1, nil
}

// Wait returns once the command has ended, and its ProcessState is set.
func (d *Disk) Wait() { <-d.exited }

// Condition is Sound for a nil Disk.
func (d *Disk) Condition() Condition {
	if d == nil {
		return Sound
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.condition
}

// Syncs counts those that the tree has asked for.
func (d *Disk) Syncs() int {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.syncs
}

// Set changes the condition. The calls that a stall held then meet the new one.
func (d *Disk) Set(condition Condition) {
	d.mu.Lock()
	defer d.mu.Unlock()
	held := d.held
	d.condition, d.held = condition, nil
	for _, call := range held {
		d.treat(call, condition)
	}
}

func (d *Disk) serve() {
	for {
		select {
		case <-d.exited:
			d.close()
			return
		default:
		}
		if call, found := receive(d.listener); found {
			d.decide(call)
		}
	}
}

func (d *Disk) decide(call notification) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if call.isSync() {
		d.syncs++
	}
	condition := d.condition
	if condition != Sound {
		path, _ := os.Readlink(call.file()) // the caller may be gone
		if !strings.HasPrefix(path+"/", d.folder) {
			condition = Sound
		}
	}
	d.treat(call, condition)
}

func (n notification) isSync() bool {
	return n.number == unix.SYS_FSYNC || n.number == unix.SYS_FDATASYNC
}

// treat answers a call, or holds it. The caller holds mu.
func (d *Disk) treat(call notification, condition Condition) {
	switch syncs := call.isSync(); {
	case condition == Failing && syncs:
		respond(d.listener, response{id: call.id, errno: -int32(unix.EIO)})
	case condition == Stalled:
		d.held = append(d.held, call)
	case condition == Slow && syncs:
		time.AfterFunc(slowSync, func() {
			d.mu.Lock()
			defer d.mu.Unlock()
			d.treat(call, Sound)
		})
	case condition == Full, condition == Exhausted && call.needsBlock():
		respond(d.listener, response{id: call.id, errno: -int32(unix.ENOSPC)})
	default:
		respond(d.listener, response{id: call.id, flags: unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE})
	}
}
