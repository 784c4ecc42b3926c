package relfile

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"iter"
	"math"
	"os"
	"path/filepath"

	"zoneproof/internal/wal"
)

// SpanPages is the most that one Span holds. It divides the length of a full file.
const SpanPages = 1024

// Span is some pages of one of postgres.Contents.
type Span struct {
	File string
	// First is a multiple of SpanPages.
	First uint32
	// Oldest and Ended are those of postgres.Contents.
	Oldest, Ended XID
}

// Place says where one of its pages lies, counting from the first.
func (s Span) Place(index uint32) (Place, error) {
	if s.File == StatusFile {
		return statusPlace(s.Oldest/StatusesPerPage + XID(s.First+index)), nil
	}
	file, ok := ParseFile(s.File)
	if !ok || !filepath.IsLocal(s.File) {
		return Place{}, fmt.Errorf("%q is not a file of pages", s.File)
	}
	if file.Part = s.First / FilePages; file.Part > 0 {
		file.Path += fmt.Sprint(".", file.Part)
	}
	return Place{file, s.First%FilePages + index}, nil
}

// Digest sums up what the WAL has put in a page, and leaves out all that a seat may change by
// itself. It is zero for a page that is missing or blank.
type Digest struct {
	Content
	// LSN is that of the page's last change. Sound seats may differ even in that.
	LSN wal.LSN
}

// Content is equal on sound seats that have the same version of a page.
type Content struct {
	Sum uint32
	// State is zero for a page that holds nothing.
	State uint32
}

// unknown is the digest of a page that proves nothing. It is never old enough to compare.
var unknown = Digest{LSN: math.MaxUint64}

// Digests reads the disk as it is, and takes no lock. The result ends where the file does.
func (d Dir) Digests(span Span) ([]Digest, error) {
	outcomes := &statuses{dir: d, span: span, pages: map[XID]Page{}}
	if span.File == StatusFile {
		digests := outcomes.digests()
		return digests, outcomes.err
	}
	at, err := span.Place(0)
	if err != nil {
		return nil, err
	}
	opened, err := os.Open(d.path(at.Path))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer func() { _ = opened.Close() }()
	var digests []Digest
	p := make(Page, PageBytes)
	for ; len(digests) < SpanPages; at.Index++ {
		switch _, err := opened.ReadAt(p, at.Offset()); {
		case errors.Is(err, io.EOF):
			return digests, outcomes.err
		case IsMisread(err), err == nil && !p.IsSoundAt(at): // a query gets an error there, and no wrong row
			digests = append(digests, unknown)
		case err != nil:
			return nil, err
		default:
			digests = append(digests, p.digest(outcomes))
		}
	}
	return digests, outcomes.err
}

// The other States. A belied page has a hint of a commit that pg_xact lacks.
const belied, filled = 1, 2

// digest takes a sound page.
func (p Page) digest(outcomes *statuses) Digest {
	const treeSpecialBytes, treeFlagsAt, treeDeleted, treeMeta, treeHalfDead, lastTreeCycle = 16, 12, 4, 8, 16, 0xFF7F
	const hashMark = 0xFF80
	special := p.field(pageSpecialAt)
	digest := Digest{LSN: p.LSN()}
	switch {
	case p.field(pageUpperAt) == 0:
	case p.LSN() == 0: // a primary has set it up for a change that never came
		return unknown
	case special == PageBytes:
		digest.Content = p.rows(outcomes)
	case special == PageBytes-treeSpecialBytes && p.field(PageBytes-2) == hashMark && p.field(special+treeFlagsAt) == 0:
		// A hash index's unused last page is logged before it is written, and no checkpoint waits for that.
	case special != PageBytes-treeSpecialBytes || p.field(PageBytes-2) > lastTreeCycle:
		digest.State = filled // sequences and other kinds of index change with no WAL
	case p.field(special+treeFlagsAt)&treeDeleted != 0: // a split that fails may blank it
	case p.field(special+treeFlagsAt)&(treeMeta|treeHalfDead) != 0:
		digest.State = filled
	default:
		digest.Content = p.entries()
	}
	return digest
}

// item is a pointer to a row or an entry.
type item struct {
	// pointer is the four bytes in the page.
	pointer []byte
	state   uint32
	data    []byte
}

func (p Page) items() iter.Seq[item] {
	return func(yield func(item) bool) {
		for at := pageItemsAt; at+4 <= min(p.field(pageLowerAt), len(p)); at += 4 {
			word := native.Uint32(p[at:])
			start, length := max(int(word&0x7FFF)-(PageBytes-len(p)), 0), int(word>>17) // an image lacks the free space before it
			if !yield(item{p[at : at+4], word >> 15 & 3, p[min(start, len(p)):min(start+length, len(p))]}) {
				return
			}
		}
	}
}

// entries leaves out which of a B-tree's entries a reader has killed.
func (p Page) entries() Content {
	content := Content{State: filled}
	for entry := range p.items() {
		content.add(entry.data)
	}
	return content
}

// rows leaves out each row's command, successor and hints. But a hint of a commit
// overrules pg_xact, so a page counts as different if it has one that is false.
func (p Page) rows(outcomes *statuses) (content Content) {
	const (
		unused, normal                          = 0, 1
		deleterAt, commandAt, flagsAt, valuesAt = 4, 8, 20, 23
		inserted, frozen, deleted, shared       = 0x100, 0x300, 0x400, 0x1000
	)
	honest, number := true, make([]byte, 4)
	for row := range p.items() {
		native.PutUint32(number, native.Uint32(number)+1)
		if row.state == unused {
			continue
		}
		content.State = filled
		content.add(number)
		if row.state != normal || len(row.data) < valuesAt {
			content.add(row.pointer)
			continue
		}
		content.add(row.data[:commandAt])
		content.add(row.data[valuesAt:])
		flags := native.Uint16(row.data[flagsAt:])
		if flags&frozen == inserted && outcomes.denies(native.Uint32(row.data)) ||
			flags&(deleted|shared) == deleted && outcomes.denies(native.Uint32(row.data[deleterAt:])) {
			honest = false
		}
	}
	if !honest {
		content.State = belied
	}
	return content
}

func (c *Content) add(data []byte) { c.Sum = crc32.Update(c.Sum, crc32.IEEETable, data) }
