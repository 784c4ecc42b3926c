package postgres

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strconv"

	"zoneproof/internal/wal"
)

const (
	pageBytes = 8192
	// filePages is how many pages of a relation go into one file.
	filePages = 1 << 30 / pageBytes
)

var native = binary.NativeEndian

// page is one page of a table or an index.
type page []byte

// Where a page's header has its fields.
const (
	pageChecksumAt = 8
	pageLowerAt    = 12
	pageUpperAt    = 14
	pageSpecialAt  = 16
	pageItemsAt    = 24
)

// lsn is the end of the last record that changed the page.
func (p page) lsn() wal.LSN { return wal.LSN(native.Uint32(p))<<32 | wal.LSN(native.Uint32(p[4:])) }

func (p page) field(at int) int { return int(native.Uint16(p[at:])) }

// isSound says that PostgreSQL would read the page at that place.
func (p page) isSound(at place) bool {
	if len(p) != pageBytes {
		return false
	}
	if p.field(pageUpperAt) == 0 {
		return wal.IsBlank(p)
	}
	return p.field(pageChecksumAt) == p.checksum(at.block())
}

// checksumSeeds start the 32 sums that PostgreSQL runs side by side.
var checksumSeeds = [32]uint32{
	0x5B1F36E9, 0xB8525960, 0x02AB50AA, 0x1DE66D2A, 0x79FF467A, 0x9BB9F8A3, 0x217E7CD2, 0x83E13D2C,
	0xF8D4474F, 0xE39EB970, 0x42C6AE16, 0x993216FA, 0x7B093B5D, 0x98DAFF3C, 0xF718902A, 0x0B1C9CDB,
	0xE58F764B, 0x187636BC, 0x5D7B3BB1, 0xE73DE7DE, 0x92BEC979, 0xCCA6C0B2, 0x304A0979, 0x85AA43D4,
	0x783125BB, 0x6CA8EAA2, 0xE407EAC6, 0x4B5CFC3E, 0x9FBF8C76, 0x15CA20BE, 0xF2CA9FD3, 0x959BD756,
}

// checksum reads the page with its own checksum as zero, and followed by two rows of zeros.
func (p page) checksum(block uint32) int {
	const prime, rowBytes = 16777619, 4 * len(checksumSeeds)
	var padded [pageBytes + 2*rowBytes]byte
	copy(padded[:], p)
	native.PutUint16(padded[pageChecksumAt:], 0)
	sums := checksumSeeds
	for row := padded[:]; len(row) >= rowBytes; row = row[rowBytes:] {
		for lane := range sums {
			mixed := sums[lane] ^ native.Uint32(row[4*lane:])
			sums[lane] = mixed*prime ^ mixed>>17
		}
	}
	folded := block
	for _, sum := range sums {
		folded ^= sum
	}
	return int(folded%0xFFFF + 1)
}

// relationFile is a file of pages.
type relationFile struct {
	// path starts in the data directory.
	path   string
	number uint32
	// fork is empty for the rows or entries themselves.
	fork string
	// part counts the relation's files.
	part uint32
}

// Temporary tables, which no WAL covers, have other names.
var relationFileName = regexp.MustCompile(`^(\d+)(_fsm|_vm|_init)?(?:\.(\d+))?$`)

func parseRelationFile(path string) (relationFile, bool) {
	parts := relationFileName.FindStringSubmatch(filepath.Base(path))
	if parts == nil {
		return relationFile{}, false
	}
	number, err := strconv.ParseUint(parts[1], 10, 32)
	part, _ := strconv.ParseUint(parts[3], 10, 32) // the first has no suffix
	return relationFile{path: path, number: uint32(number), fork: parts[2], part: uint32(part)}, err == nil
}

// place is where a page lies.
type place struct {
	relationFile
	index uint32
}

func (p place) block() uint32 { return p.part*filePages + p.index }
func (p place) offset() int64 { return int64(p.index) * pageBytes }

// relationFiles lists those of a data directory.
func (i *Instance) relationFiles(dir string) (files []relationFile, _ error) {
	databases, err := os.ReadDir(i.ws.Path(dir, "base"))
	if err != nil {
		return nil, err
	}
	folders := []string{"global"}
	for _, database := range databases {
		if database.IsDir() {
			folders = append(folders, filepath.Join("base", database.Name()))
		}
	}
	for _, folder := range folders {
		entries, err := os.ReadDir(i.ws.Path(dir, folder))
		if err != nil {
			return nil, err
		}
		for _, entry := range entries {
			if file, ok := parseRelationFile(filepath.Join(folder, entry.Name())); ok {
				files = append(files, file)
			}
		}
	}
	return files, nil
}

// eachPage shows a file's whole pages until visit returns false. Each is valid only during its call.
func (i *Instance) eachPage(dir string, file relationFile, visit func(place, page) bool) error {
	opened, err := os.Open(i.ws.Path(dir, file.path))
	if err != nil {
		return err
	}
	defer func() { _ = opened.Close() }()
	reader, p := bufio.NewReaderSize(opened, 8*pageBytes), make(page, pageBytes)
	for at := (place{relationFile: file}); ; at.index++ {
		_, err := io.ReadFull(reader, p)
		if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return nil
		}
		if err != nil || !visit(at, p) {
			return err
		}
	}
}

// findPages reads a whole data directory.
func (i *Instance) findPages(ctx context.Context, dir string, wanted func(place, page) bool) ([]place, error) {
	files, err := i.relationFiles(dir)
	if err != nil {
		return nil, err
	}
	return i.findPagesIn(ctx, dir, files, wanted)
}

func (i *Instance) findPagesIn(ctx context.Context, dir string, files []relationFile, wanted func(place, page) bool) (found []place, err error) {
	for _, file := range files {
		if err = errors.Join(err, ctx.Err()); err != nil {
			break
		}
		err = i.eachPage(dir, file, func(at place, p page) bool {
			if wanted(at, p) {
				found = append(found, at)
			}
			return true
		})
	}
	return found, err
}

// readPage returns nil if there is no such page.
func (i *Instance) readPage(dir string, at place) (page, error) {
	file, err := os.Open(i.ws.Path(dir, at.path))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	p := make(page, pageBytes)
	if _, err = file.ReadAt(p, at.offset()); errors.Is(err, io.EOF) {
		return nil, nil
	}
	return p, err
}
