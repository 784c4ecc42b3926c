package wal

// Manager is the part of PostgreSQL that wrote a record.
type Manager uint8

// The managers that change pages, files and the status of transactions.
const (
	ManagerLog         Manager = managerLog
	ManagerTransaction Manager = managerTransaction
	ManagerStorage     Manager = managerStorage
	ManagerStatus      Manager = 3
	ManagerMultixact   Manager = 6
	ManagerHeap2       Manager = 9
	ManagerHeap        Manager = managerHeap
	ManagerBtree       Manager = 11
	ManagerHash        Manager = 12
)

// Kind says who wrote the record, and which of its operations it is.
func (r *Record) Kind() (_ Manager, operation uint8) { return Manager(r.manager), r.info & 0xF0 }

// XID is the transaction, or subtransaction, that wrote the record.
func (r *Record) XID() uint32 { return r.xid }

// File names a relation's files. That of a shared catalog has no database.
type File struct{ Database, Number uint32 }

// fileBytes is the size of a File in a record, where its tablespace comes first.
const fileBytes = 12

func (f *fields) file() File {
	f.take(4)
	return File{Database: uint32(f.number(4)), Number: uint32(f.number(4))}
}

// Fork is one of a relation's files.
type Fork uint8

// The forks that a record can be checked against.
const (
	MainFork       Fork = 0
	VisibilityFork Fork = 2
)

// Block is a record's reference to a page.
type Block struct {
	// ID tells a record's blocks apart.
	ID     uint8
	File   File
	Fork   Fork
	Number uint32
	// Anew says that replay builds the page without reading it.
	Anew bool
	Data []byte

	image                          []byte
	packing, imageBytes, dataBytes int
}

// Parse appends the record's blocks to a slice, and returns its main data too. If the
// Scanner has kept only the start of the record, the blocks may lack their contents.
func (r *Record) Parse(blocks []Block) (_ []Block, main []byte) {
	blocks, main, _ = r.parse(blocks)
	return blocks, main
}

// parse also gives the transaction's id, if this is a subtransaction's first record.
func (r *Record) parse(blocks []Block) (_ []Block, main []byte, top uint32) {
	const (
		forkMask, hasImage, anew, sameFile = 0x0F, 0x10, 0x40, 0x80
		hasHole                            = 0x01
		topLevelXID, origin                = 252, 253
		dataLong, dataShort                = 254, 255
	)
	f, first, payload := fields{r.body}, len(blocks), 0
	var file File
	for len(f.rest) > 0 && len(r.body)-len(f.rest)+payload < int(r.length) {
		switch id := f.number(1); id {
		case topLevelXID:
			top = uint32(f.number(4))
		case origin:
			f.take(2)
		case dataLong:
			payload += f.number(4)
		case dataShort:
			payload += f.number(1)
		default:
			flags := f.number(1)
			block := Block{ID: uint8(id), Fork: Fork(flags & forkMask), Anew: flags&anew != 0, dataBytes: f.number(2)}
			if flags&hasImage != 0 {
				block.imageBytes = f.number(2)
				f.take(2) // where the hole begins
				info := f.number(1)
				block.packing = info & (packedPGLZ | packedLZ4 | packedZstd)
				if block.packing != 0 && info&hasHole != 0 {
					f.take(2)
				}
			}
			if flags&sameFile == 0 {
				file = f.file()
			}
			block.File, block.Number = file, uint32(f.number(4))
			blocks, payload = append(blocks, block), payload+block.imageBytes+block.dataBytes
		}
	}
	for i := first; i < len(blocks); i++ {
		blocks[i].image, blocks[i].Data = f.take(blocks[i].imageBytes), f.take(blocks[i].dataBytes)
	}
	return blocks, f.rest, top
}

// Resize reports whether the record makes a relation or truncates it, and how many pages are then left.
func (r *Record) Resize() (_ File, pages uint32, ok bool) {
	const create, truncate = 0x10, 0x20
	const truncatesRows = 1
	if r.manager != managerStorage {
		return File{}, 0, false
	}
	f := fields{r.mainData()}
	switch r.info & 0xF0 {
	case create:
		return f.file(), 0, true
	case truncate:
		pages = uint32(f.number(4))
		file := f.file()
		return file, pages, f.number(4)&truncatesRows != 0
	}
	return File{}, 0, false
}

// Ending visits what the end of a transaction, in one phase or two, commits and drops.
func (r *Record) Ending(committed func(xid uint32), dropped func(File)) {
	r.ending(func(xid uint32, commits bool) {
		if commits {
			committed(xid)
		}
	}, dropped)
}

// Ended visits the transaction that the record ends, if any, and then its subtransactions.
func (r *Record) Ended(visit func(xid uint32, committed bool)) { r.ending(visit, func(File) {}) }

func (r *Record) ending(ended func(xid uint32, committed bool), dropped func(File)) {
	const (
		operationMask, hasDetails                       = 0x70, 0x80
		commit, abort, commitPrepared, rollbackPrepared = 0x00, 0x20, 0x30, 0x40
		hasDatabase, hasChildren, hasFiles              = 1 << 0, 1 << 1, 1 << 2
		hasInvalidations, hasPrepared, hasStatistics    = 1 << 3, 1 << 4, 1 << 8
	)
	operation := r.info & operationMask
	commits := operation == commit || operation == commitPrepared
	if r.manager != managerTransaction || !commits && operation != abort && operation != rollbackPrepared {
		return
	}
	f, details, xid := fields{r.mainData()}, 0, r.xid
	f.take(8) // the time
	if r.info&hasDetails != 0 {
		details = f.number(4)
	}
	list := func(flag, itemBytes int) fields {
		if details&flag == 0 {
			return fields{}
		}
		return fields{f.take(f.number(4) * itemBytes)}
	}
	if details&hasDatabase != 0 {
		f.take(8)
	}
	children, files := list(hasChildren, 4), list(hasFiles, fileBytes)
	list(hasStatistics, 16)
	list(hasInvalidations, 16)
	if details&hasPrepared != 0 {
		xid = uint32(f.number(4))
	}
	for len(files.rest) > 0 {
		dropped(files.file())
	}
	ended(xid, commits)
	for len(children.rest) > 0 {
		ended(uint32(children.number(4)), commits)
	}
}
