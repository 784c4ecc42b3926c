package relfile

import (
	"fmt"
	"hash/crc32"
)

// StatusFile stands for all of pg_xact, which says what became of each transaction. It sorts before any other file.
const StatusFile = "(pg_xact)"

const (
	// StatusesPerPage is how many transactions a page of pg_xact covers.
	StatusesPerPage    = 4 * PageBytes
	statusPagesPerFile = 32
)

// statusPlace takes a page's number as if ids never wrapped around.
func statusPlace(number XID) Place {
	wrapped := uint32(number*StatusesPerPage) / StatusesPerPage
	return Place{File{Path: fmt.Sprintf("pg_xact/%04X", wrapped/statusPagesPerFile)}, wrapped % statusPagesPerFile}
}

// statuses reads pg_xact from the disk, for the transactions of a Span.
type statuses struct {
	dir   Dir
	span  Span
	pages map[XID]Page
	// err is the first failure, which voids every answer.
	err error
}

// committed tells no abort from a crash, since only some seats may have marked one.
func (s *statuses) committed(x XID) bool {
	number := x / StatusesPerPage
	p, read := s.pages[number]
	if !read && s.err == nil {
		p, s.err = s.dir.ReadPage(statusPlace(number))
		s.pages[number] = p
	}
	return p != nil && p.hasCommitted(int(x%StatusesPerPage))
}

func (p Page) status(index int) int { return int(p[index/4] >> (index % 4 * 2) & 3) }

func (p Page) hasCommitted(index int) bool { return p.status(index) == statusCommitted }

// denies says that a transaction which is over did not commit.
func (s *statuses) denies(short uint32) bool {
	const reserved = 3
	x := s.span.Ended.Widen(short)
	return short >= reserved && s.span.Oldest <= x && x < s.span.Ended && !s.committed(x)
}

// digests counts its pages from the one with the oldest transaction.
func (s *statuses) digests() (digests []Digest) {
	first := s.span.Oldest/StatusesPerPage + XID(s.span.First)
	for number := first; number < first+SpanPages && number*StatusesPerPage < s.span.Ended; number++ {
		var digest Digest
		var commits [StatusesPerPage / 8]byte
		for x := max(number*StatusesPerPage, s.span.Oldest); x < min((number+1)*StatusesPerPage, s.span.Ended); x++ {
			if s.committed(x) {
				commits[x%StatusesPerPage/8] |= 1 << (x % 8)
				digest.State = filled
			}
		}
		if digest.State > 0 {
			digest.Sum = crc32.ChecksumIEEE(commits[:])
		}
		digests = append(digests, digest)
	}
	return digests
}
