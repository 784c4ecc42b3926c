// Package sysmon keeps the Go runtime's monitor thread from spinning (journal/decisions/wake-ups.md).
//
// Any use of a file wakes that thread, and it then looks every 20 µs until the process is idle. On busy cores each
// look takes the core from the very work that it waits for. The runtime has no setting for this, but Linux lets a
// thread's sleeps run over by its timer slack.
package sysmon

/*
#include <errno.h>
#include <signal.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

static volatile long monitor, monitor_slack, usual_slack;

// Without a privilege, a thread can set only its own.
static void set_slack(int signal) {
	int interrupted = errno;
	prctl(PR_SET_TIMERSLACK, syscall(SYS_gettid) == monitor ? monitor_slack : usual_slack);
	errno = interrupted;
}

static int handle(long thread, long its_slack, long others_slack) {
	struct sigaction action = {.sa_handler = set_slack, .sa_flags = SA_ONSTACK | SA_RESTART};
	monitor = thread, monitor_slack = its_slack, usual_slack = others_slack;
	sigfillset(&action.sa_mask);
	sigaction(SIGRTMAX - 1, &action, 0);
	return SIGRTMAX - 1;
}
*/
import "C"

import (
	"context"
	"os"
	"runtime/pprof"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sys/unix"

	"zoneproof/internal/chans"
	"zoneproof/internal/pulse"
)

// Slack is the most that is added to each of the monitor's sleeps. A call that blocks can
// then keep other goroutines off its thread for twice as long, and a run of shorter ones for 10 ms.
const Slack = time.Millisecond

// monitorAt is its place among the threads. The runtime starts it before any other.
const monitorAt = 1

var usualSlack, _ = unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0) // it can't fail

// Calm gives the monitor its Slack. Until ctx ends, it takes that away from the threads that inherit it.
func Calm(ctx context.Context) {
	all := threads()
	if len(all) <= monitorAt {
		return
	}
	signal := unix.Signal(C.handle(C.long(all[monitorAt]), C.long(Slack), C.long(usualSlack)))
	created, ticks := pprof.Lookup("threadcreate"), pulse.NewTicker(ctx, time.Second).C
	for told := 0; ctx.Err() == nil; chans.Await(ctx, ticks) {
		if count := created.Count(); count != told {
			told = count
			for _, thread := range threads() {
				_ = unix.Tgkill(os.Getpid(), thread, signal) // it may have ended
			}
		}
	}
}

// Disinherit comes before a locked thread starts a program, which would keep the thread's slack for good.
func Disinherit() {
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(usualSlack), 0, 0, 0) // it can't fail
}

// OtherThreads lists this process's, but for the monitor.
func OtherThreads() []int {
	all := threads()
	if len(all) <= monitorAt {
		return all
	}
	return slices.Delete(all, monitorAt, monitorAt+1)
}

// threads lists this process's, the oldest first. Without /proc there are none.
func threads() (ids []int) {
	folder, _ := os.Open("/proc/self/task")
	defer func() { _ = folder.Close() }()
	names, _ := folder.Readdirnames(0)
	for _, name := range names {
		id, _ := strconv.Atoi(name) // the kernel wrote it
		ids = append(ids, id)
	}
	return ids
}
