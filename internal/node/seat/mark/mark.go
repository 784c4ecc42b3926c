// Package mark is rule 10's memory, which outlives a seat's process but not its machine's boot.
package mark

import (
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"

	"zoneproof/internal/creds"
	"zoneproof/internal/election"
	"zoneproof/internal/wal"
)

const pageFormat = 1

// Page is the layout of the mark's file. It stays mapped until the process ends, since it is raised for
// every flush. A new mark goes into the spare slot, so a kill can't tear it.
type Page struct {
	format uint32
	inUse  atomic.Uint32
	slots  [2]slot
	// Earlier releases map only the fields above, and leave these zero.
	system atomic.Uint64 // as in the label
	boot   bootID
	// vouched says that an operator has vouched for the seat, which has not been on duty since.
	vouched atomic.Bool
	// lossy says that the vouch has accepted a loss of writes, and not just ruled out that the disk is old.
	lossy atomic.Bool
	// pledge counts only while the slot in use says so.
	pledge atomic.Uint64
	// vouches go with the slots.
	vouches [2]slotVouch
}

// slotVouch counts only until release 0.2.0 replaces its slot.
type slotVouch struct {
	slot  slot
	vouch election.VouchID
}

// slot is the part of a mark that every release has.
type slot struct {
	incarnation  uint32
	epoch        wal.Epoch
	position     wal.Position
	incarnations [election.Seats]uint32
}

// pledged is added to the incarnation of a seat that a pledge binds. Release 0.2.0 would not keep that
// pledge. So it finds no mark of its own, and must hear from the holder, which then drops the deed.
const pledged = 1 << 31

// bootID differs for each start of the machine. It is zero if unknown.
type bootID [36]byte

func currentBoot() (id bootID) {
	text, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	copy(id[:], text)
	return id
}

// Open maps the mark of a node, which is blank if there is none.
func Open(runDir, cluster, name string) (*Page, error) {
	return open(runDir, cluster, name, currentBoot())
}

// open forgets a mark from another boot. If the folder is on a disk, that mark
// may lack what was written last, or be as old as the data beside it.
func open(runDir, cluster, name string, boot bootID) (*Page, error) {
	path := filepath.Join(runDir, cluster+"."+creds.ServerName(name)+".mark")
	mapped, err := mapFile(path, int(unsafe.Sizeof(Page{})))
	if err != nil {
		return nil, fmt.Errorf("keep the mark in --run %s: %w", runDir, err)
	}
	f := (*Page)(unsafe.Pointer(&mapped[0]))
	if format := f.format; format != 0 && format != pageFormat {
		return nil, fmt.Errorf("%s has format %d: this release reads format %d", path, format, pageFormat)
	}
	if f.boot != boot && f.boot != (bootID{}) {
		f.Raise(election.Mark{})
		f.system.Store(0)
		f.ForgetVouch()
	}
	f.format, f.boot = pageFormat, boot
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

// System is as in the label.
func (f *Page) System() uint64 { return f.system.Load() }

// SetSystem comes once the seat has been on duty.
func (f *Page) SetSystem(system uint64) { f.system.Store(system) }

// Vouched says that the seat has not been on duty since a vouch, and whether that has accepted a loss of writes.
func (f *Page) Vouched() (vouched, lossy bool) { return f.vouched.Load(), f.lossy.Load() }

// NoteVouch never makes a lossy one less so.
func (f *Page) NoteVouch(lossy bool) {
	f.vouched.Store(true)
	if lossy {
		f.lossy.Store(true)
	}
}

// ForgetVouch is for a seat on duty.
func (f *Page) ForgetVouch() {
	f.vouched.Store(false)
	f.lossy.Store(false)
}

// Get and Raise are called one at a time.
func (f *Page) Get() election.Mark {
	inUse := f.inUse.Load() % 2
	kept := f.slots[inUse]
	mark := election.Mark{Incarnation: kept.incarnation &^ pledged, Epoch: kept.epoch, Position: kept.position, Incarnations: kept.incarnations}
	if f.vouches[inUse].slot == kept {
		mark.Vouch = f.vouches[inUse].vouch
	}
	if kept.incarnation&pledged != 0 {
		mark.Pledge = f.pledge.Load()
	}
	return mark
}

// Raise replaces the mark.
func (f *Page) Raise(mark election.Mark) {
	if mark == f.Get() {
		return
	}
	next := slot{incarnation: mark.Incarnation, epoch: mark.Epoch, position: mark.Position, incarnations: mark.Incarnations}
	if mark.Pledge != 0 {
		next.incarnation |= pledged
		f.pledge.Store(mark.Pledge)
	}
	spare := (f.inUse.Load() + 1) % 2
	f.slots[spare], f.vouches[spare] = next, slotVouch{next, mark.Vouch}
	f.inUse.Store(spare)
}
