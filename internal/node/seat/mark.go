package seat

import (
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"

	"zoneproof/internal/creds"
	"zoneproof/internal/election"
)

const markFormat = 1

// markPage is the layout of the mark's file, rule 10's memory that outlives
// the process. It stays mapped until the process ends, since it is raised for
// every flush. A new mark goes into the spare slot, so a kill can't tear it.
type markPage struct {
	format uint32
	inUse  atomic.Uint32
	slots  [2]election.Mark
	// Earlier releases map only the fields above, and leave these zero.
	system atomic.Uint64 // as in the label
	boot   bootID
	// vouched says that an operator has vouched for the seat, which has not been on duty since.
	vouched atomic.Bool
	// lossy says that the vouch has accepted a loss of writes, and not just ruled out that the disk is old.
	lossy atomic.Bool
}

// bootID differs for each start of the machine. It is zero if unknown.
type bootID [36]byte

func currentBoot() (id bootID) {
	text, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	copy(id[:], text)
	return id
}

// openMark forgets a mark from another boot. If the folder is on a disk, that mark
// may lack what was written last, or be as old as the data beside it.
func openMark(runDir, cluster, name string, boot bootID) (*markPage, error) {
	path := filepath.Join(runDir, cluster+"."+creds.ServerName(name)+".mark")
	mapped, err := mapFile(path, int(unsafe.Sizeof(markPage{})))
	if err != nil {
		return nil, fmt.Errorf("keep the mark in --run %s: %w", runDir, err)
	}
	f := (*markPage)(unsafe.Pointer(&mapped[0]))
	if format := f.format; format != 0 && format != markFormat {
		return nil, fmt.Errorf("%s has format %d: this release reads format %d", path, format, markFormat)
	}
	if f.boot != boot && f.boot != (bootID{}) {
		f.raise(election.Mark{})
		f.system.Store(0)
		f.forgetVouch()
	}
	f.format, f.boot = markFormat, boot
	return f, nil
}

// mapFile reserves the file's space first, so that no store to it can fail.
func mapFile(path string, size int) ([]byte, error) {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }() // the mapping outlives it
	if err := unix.Fallocate(int(file.Fd()), 0, 0, int64(size)); err != nil {
		return nil, err
	}
	return unix.Mmap(int(file.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
}

func (f *markPage) forgetVouch() {
	f.vouched.Store(false)
	f.lossy.Store(false)
}

func (f *markPage) get() election.Mark { return f.slots[f.inUse.Load()%2] }

func (f *markPage) raise(mark election.Mark) {
	if mark != f.get() {
		spare := (f.inUse.Load() + 1) % 2
		f.slots[spare] = mark
		f.inUse.Store(spare)
	}
}
