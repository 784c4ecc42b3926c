package scrub

import (
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"iter"
	"log/slog"
	"maps"
	"math"
	"os"
	"slices"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"zoneproof/internal/chans"
	"zoneproof/internal/cpu"
	"zoneproof/internal/node/ledger"
	"zoneproof/internal/postgres/relfile"
	"zoneproof/internal/wal"
)

// Pins locks each page that the WAL changes in the kernel's cache, until the disk is seen to have that change. If the disk
// loses the write, PostgreSQL still reads what it wrote. Otherwise it could change the older page and give it a new LSN,
// and since only a page's first change after a checkpoint has an image, nothing would show that.
type Pins struct {
	path func(name string) string
	log  *slog.Logger
	// most bounds the pins, and the pages that they hold. From many on, it reads the disk to free some, and doesn't wait for a scrub.
	many, most    int
	work, crowded chan struct{}
	// footprint belongs to Run.
	footprint footprint

	mu    sync.Mutex
	files map[wal.File]map[uint32]*pin
	count int
	// due are yet to be locked, or unlocked.
	due []*pin
	// missed is why a page has gone without a pin, since the last Release.
	missed error
}

type pin struct {
	file  wal.File
	block uint32
	// changed is the end of the page's last change, or zero once the pin is given up. Pins.mu guards it.
	changed wal.LSN
	// mapping, and holds, which has all of the page's folio, belong to Run.
	mapping unsafe.Pointer
	holds   extent
}

// roomToThin is for the pages that change while the disk is read.
const roomToThin = 1 << 14

// thinPause is the least time between two looks for the pages that the disk has.
const thinPause = time.Second

// pagesAtOnce is how many the disk is asked for, before the first is locked.
const pagesAtOnce = 32

var (
	errCrowded = errors.New("more pages have changed than may be locked")
	errDirty   = errors.New("the page's folio is too large to be locked before it is written")
)

// NewPins takes a function that gives paths within the data. Nothing is locked until Run.
func NewPins(path func(name string) string, most int, log *slog.Logger) *Pins {
	return &Pins{
		path: path, log: log, many: max(most/2, most-roomToThin), most: most, work: make(chan struct{}, 1), crowded: make(chan struct{}, 1),
		footprint: footprint{holders: map[extent]*[folioPages]uint16{}}, files: map[wal.File]map[uint32]*pin{},
	}
}

// Changed implements ledger.Watcher. It waits for no disk. Bulk writes give way, since PostgreSQL or the
// ledger notices the blank page that most would leave.
func (p *Pins) Changed(file wal.File, block uint32, end wal.LSN, inBulk bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if held := p.files[file][block]; held != nil {
		held.changed = max(held.changed, end)
		return
	}
	if p.count >= p.many {
		if inBulk {
			return
		}
		chans.Signal(p.crowded)
	}
	if p.count >= p.most {
		p.missed = errCrowded
		return
	}
	if p.files[file] == nil {
		p.files[file] = map[uint32]*pin{}
	}
	added := &pin{file: file, block: block, changed: end}
	p.files[file][block] = added
	p.count++
	p.schedule(added)
}

// Cut implements ledger.Watcher.
func (p *Pins) Cut(file wal.File, pages uint32) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for block, held := range p.files[file] {
		if block >= pages {
			p.giveUp(held, held.changed)
		}
	}
}

// Release frees the pages that have not changed after an LSN.
func (p *Pins) Release(upTo wal.LSN) {
	for _, held := range p.all() {
		p.release(held, upTo)
	}
	p.mu.Lock()
	missed := p.missed
	p.missed = nil
	p.mu.Unlock()
	if missed != nil {
		p.log.Warn("some changed pages were not locked in memory until their scrub", "why", missed)
	}
}

func (p *Pins) all() []*pin {
	p.mu.Lock()
	defer p.mu.Unlock()
	all := make([]*pin, 0, p.count)
	for _, blocks := range p.files {
		all = slices.AppendSeq(all, maps.Values(blocks))
	}
	return all
}

func (p *Pins) release(held *pin, upTo wal.LSN) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.giveUp(held, upTo)
}

// giveUp and schedule are called under mu.
func (p *Pins) giveUp(held *pin, upTo wal.LSN) {
	if held.changed == 0 || held.changed > upTo {
		return
	}
	held.changed = 0
	p.count--
	delete(p.files[held.file], held.block)
	if len(p.files[held.file]) == 0 {
		delete(p.files, held.file)
	}
	p.schedule(held)
}

func (p *Pins) schedule(held *pin) {
	p.due = append(p.due, held)
	chans.Signal(p.work)
}

func (p *Pins) lastChange(held *pin) wal.LSN {
	p.mu.Lock()
	defer p.mu.Unlock()
	return held.changed
}

// Run locks and unlocks pages until ctx ends.
func (p *Pins) Run(ctx context.Context) {
	const batch, retry = 5 * time.Millisecond, 250 * time.Millisecond
	var thinning sync.WaitGroup
	defer thinning.Wait()
	thinning.Go(func() { p.thin(ctx) })
	var early []*pin
	var again <-chan time.Time
	for chans.Sleep(ctx, batch) {
		select {
		case <-ctx.Done():
		case <-again:
			early, again = p.settle(early), nil
		case <-p.work:
			early = append(early, p.settle(p.takeDue())...)
		}
		if again == nil && len(early) > 0 {
			again = time.After(retry)
		}
	}
	p.Release(math.MaxUint64)
	p.settle(p.takeDue())
}

func (p *Pins) takeDue() (due []*pin) {
	p.mu.Lock()
	defer p.mu.Unlock()
	due, p.due = p.due, nil
	return due
}

// settle returns the pins that must wait: for a replica to add their pages to their files, or for their folios to be written.
func (p *Pins) settle(pins []*pin) (early []*pin) {
	var unlocked []*pin
	for _, held := range pins {
		switch givenUp := p.lastChange(held) == 0; {
		case givenUp && held.mapping != nil:
			p.miss(p.unlock(held))
		case !givenUp && held.mapping == nil:
			unlocked = append(unlocked, held)
		}
	}
	for pins := range byFile(unlocked) {
		early = append(early, p.lockFile(pins)...)
	}
	if p.footprint.pages > p.many {
		chans.Signal(p.crowded)
	}
	return early
}

func (p *Pins) miss(why error) {
	if why != nil {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.missed = why
	}
}

func (p *Pins) pathOf(held *pin) string {
	name, _ := ledger.Locate(held.file, "", held.block)
	return p.path(name)
}

func (held *pin) offset() int64 { return int64(held.block%relfile.FilePages) * relfile.PageBytes }

// byFile groups pins by the files that have their pages, and puts each group in order.
func byFile(pins []*pin) iter.Seq[[]*pin] {
	slices.SortFunc(pins, func(a, b *pin) int {
		return cmp.Or(cmp.Compare(a.file.Database, b.file.Database), cmp.Compare(a.file.Number, b.file.Number), cmp.Compare(a.block, b.block))
	})
	return stretches(pins, func(last, next *pin) bool {
		return next.file == last.file && next.block/relfile.FilePages == last.block/relfile.FilePages
	})
}

// runs cuts such a group into pages that follow each other.
func runs(pins []*pin) iter.Seq[[]*pin] {
	return stretches(pins, func(last, next *pin) bool {
		return next.block == last.block+1 && os.Getpagesize() <= relfile.PageBytes // or else to unmap one would free its neighbours
	})
}

func stretches(pins []*pin, joins func(last, next *pin) bool) iter.Seq[[]*pin] {
	return func(yield func([]*pin) bool) {
		for first, end := 0, 1; first < len(pins); end++ {
			if end < len(pins) && joins(pins[end-1], pins[end]) {
				continue
			} else if !yield(pins[first:end]) {
				return
			}
			first = end
		}
	}
}

// lockFile takes a group of byFile's, and returns those that must wait. Replay writes a page's image without reading
// the page, so a replica's cache lacks most. Faults would read each in halves, and one after another.
func (p *Pins) lockFile(pins []*pin) (early []*pin) {
	file, err := unix.Open(p.pathOf(pins[0]), unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if errors.Is(err, fs.ErrNotExist) {
		return pins
	} else if err != nil {
		p.miss(err)
		return nil
	}
	defer func() { _ = unix.Close(file) }()
	size, err := unix.Seek(file, 0, io.SeekEnd)
	p.miss(err)
	within, _ := slices.BinarySearchFunc(pins, size, func(held *pin, size int64) int { return cmp.Compare(held.offset()+relfile.PageBytes-1, size) })
	for some := range slices.Chunk(pins[:within], pagesAtOnce) {
		began := time.Now()
		for run := range runs(some) {
			_ = unix.Fadvise(file, run[0].offset(), int64(len(run))*relfile.PageBytes, unix.FADV_WILLNEED) // a fault reads what this doesn't
		}
		for run := range runs(some) {
			early = append(early, p.lock(file, run)...)
		}
		cpu.NoteDiskWait(began)
	}
	return append(early, pins[within:]...)
}

// lock maps no more than a run's pages, since the kernel would lock their neighbours too. It returns those that must wait.
func (p *Pins) lock(file int, run []*pin) (early []*pin) {
	lead := int(run[0].offset() % int64(os.Getpagesize()))
	length := uintptr(lead + len(run)*relfile.PageBytes)
	start, err := unix.MmapPtr(file, run[0].offset()-int64(lead), nil, length, unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		p.miss(os.NewSyscallError("mmap", err))
		return nil
	}
	mapping := unsafe.Slice((*byte)(start), length)
	_ = unix.Madvise(mapping, unix.MADV_RANDOM) // so that a page that is not cached comes alone
	for i, held := range run {
		page := mapping[i*relfile.PageBytes:][:lead+relfile.PageBytes]
		if refusal := p.lockPage(file, held, page); refusal != nil {
			_ = unix.MunmapPtr(unsafe.Pointer(&page[0]), uintptr(len(page))) // it holds nothing
			if errors.Is(refusal, errDirty) {
				early = append(early, held)
			} else {
				p.miss(refusal)
			}
		}
	}
	return early
}

// lockPage keeps the footprint within most, of which a quarter may go to pages that only share a pin's folio.
func (p *Pins) lockPage(file int, held *pin, mapping []byte) error {
	holds := extent{held.file, held.block, 1}
	if p.footprint.has(holds) {
		holds = holds.widen(p.footprint.has) // to split that folio now would unlock the other pin
	} else {
		holds = split(file, holds, mapping)
	}
	growth := p.footprint.growth(holds)
	if pages := p.footprint.pages + growth; growth > 1 && pages > min(p.most, p.footprint.locks+p.most/4) {
		startCleaning(file, holds)
		return errDirty
	} else if pages > p.most {
		return errCrowded
	}
	if err := unix.Mlock(mapping); err != nil {
		return os.NewSyscallError("mlock", err)
	}
	held.mapping, held.holds = unsafe.Pointer(&mapping[0]), holds
	p.footprint.add(holds)
	return nil
}

func (p *Pins) unlock(held *pin) error {
	mapping := held.mapping
	held.mapping = nil
	p.footprint.remove(held.holds)
	return unix.MunmapPtr(mapping, relfile.PageBytes)
}

// thin frees the pages whose last change is on the disk, whenever there are many.
func (p *Pins) thin(ctx context.Context) {
	buffer, err := newBuffer()
	if err != nil {
		return // Release frees them all the same
	}
	defer buffer.free()
	for chans.Sleep(ctx, thinPause) && chans.Await(ctx, p.crowded) {
		for pins := range byFile(p.all()) {
			p.thinFile(ctx, pins, buffer.page(0))
		}
		p.awaitGrowth(ctx)
	}
}

// awaitGrowth returns once the pins have taken an eighth of the room that they have now, or after some pauses.
// Most of those that are left are of pages that PostgreSQL has yet to write, and each costs a call to look at.
func (p *Pins) awaitGrowth(ctx context.Context) {
	const pauses = 8
	room := p.room()
	for i := 0; i < pauses && p.room() > room-room/8 && chans.Sleep(ctx, thinPause); i++ { //nolint:revive // it only waits
	}
}

func (p *Pins) room() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.most - p.count
}

// thinFile asks the cache first, which spares the disk if PostgreSQL has yet to write a page.
func (p *Pins) thinFile(ctx context.Context, pins []*pin, page relfile.Page) {
	const lsnBytes = 8
	path := p.pathOf(pins[0])
	file, err := os.Open(path)
	if err != nil {
		return
	}
	defer func() { _ = file.Close() }()
	disk, err := openDisk(path)
	if err != nil {
		return
	}
	defer func() { _ = disk.Close() }()
	_ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_RANDOM) // it only saves reading ahead
	for _, held := range pins {
		offset, changed := held.offset(), p.lastChange(held)
		if changed == 0 || ctx.Err() != nil {
			continue
		}
		if _, err := file.ReadAt(page[:lsnBytes], offset); err != nil || page.LSN() < changed {
			continue
		}
		began := time.Now()
		if _, err := disk.ReadAt(page, offset); err == nil && page.LSN() >= changed {
			p.release(held, changed)
		}
		cpu.NoteDiskWait(began)
	}
}
