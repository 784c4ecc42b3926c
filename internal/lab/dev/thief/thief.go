// Package thief withholds cores from everything else, as a busy host does from its virtual machines.
// It takes them with real-time threads, since a cgroup's quota would leave them looking idle.
package thief

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os/exec"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// Most is the greatest share of a core that can be taken.
const Most = 0.9

// order is for one core. Its answer is an error's text, or an empty string.
type order struct {
	Core  int
	Share float64
}

// Thief is a process that runs Serve.
type Thief struct {
	cmd     *exec.Cmd
	orders  io.WriteCloser
	answers *json.Decoder
}

// Start runs "dev steal" from this program's own file. It takes nothing yet.
func Start(ctx context.Context) (*Thief, error) {
	t := &Thief{cmd: exec.CommandContext(ctx, "/proc/self/exe", "dev", "steal")}
	answers, err := t.cmd.StdoutPipe()
	if err != nil {
		return nil, err
	}
	if t.orders, err = t.cmd.StdinPipe(); err != nil {
		return nil, err
	}
	t.answers = json.NewDecoder(answers)
	return t, t.cmd.Start()
}

// Take withholds a share of a core from now on.
func (t *Thief) Take(core int, share float64) error {
	var refusal string
	if err := json.NewEncoder(t.orders).Encode(order{core, share}); err != nil {
		return err
	}
	if err := t.answers.Decode(&refusal); err != nil || refusal == "" {
		return err
	}
	return fmt.Errorf("take core %d with a real-time thread, which needs root: %s", core, refusal)
}

// Close gives every core back.
func (t *Thief) Close() error { return errors.Join(t.orders.Close(), t.cmd.Wait()) }

// Serve carries out orders until they end. The process must then exit, to give the cores back.
func Serve(orders io.Reader, answers io.Writer) error {
	shares := map[int]*atomic.Pointer[float64]{}
	for decoder := json.NewDecoder(orders); ; {
		var next order
		if err := decoder.Decode(&next); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		refusal := ""
		if share := shares[next.Core]; share != nil {
			share.Store(&next.Share)
		} else {
			share = new(atomic.Pointer[float64])
			share.Store(&next.Share)
			runtime.GOMAXPROCS(len(shares) + 2)
			seized := make(chan error)
			go steal(next.Core, share, seized)
			if err := <-seized; err != nil {
				refusal = err.Error()
			} else {
				shares[next.Core] = share
			}
		}
		if err := json.NewEncoder(answers).Encode(refusal); err != nil {
			return err
		}
	}
}

// steal takes a core in slices of 1 to 7 ms.
func steal(core int, share *atomic.Pointer[float64], seized chan<- error) {
	runtime.LockOSThread()
	var set unix.CPUSet
	set.Set(core)
	err := unix.SchedSetaffinity(0, &set)
	if err == nil {
		err = unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_FIFO, Priority: 1, Flags: unix.SCHED_FLAG_RESET_ON_FORK}, 0)
	}
	for seized <- err; err == nil; {
		rest := 50 * time.Millisecond
		if taken := min(*share.Load(), Most); taken >= 0.01 {
			slice := time.Millisecond + rand.N(6*time.Millisecond)
			for began := time.Now(); time.Since(began) < slice; { //nolint:revive // it only takes the core
			}
			rest = time.Duration(float64(slice) * (1 - taken) / taken)
		}
		// Go's own timers would wake it through an ordinary thread.
		for left := unix.NsecToTimespec(int64(rest)); unix.Nanosleep(&left, &left) != nil; { //nolint:revive // a signal came
		}
	}
}
