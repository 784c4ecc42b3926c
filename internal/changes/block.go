package changes

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"

	"zoneproof/internal/wal"
)

// Kind says what a block's body holds.
type Kind byte

// The kinds of block.
const (
	KindLines     Kind = 'l'
	KindState     Kind = 's' // between seats only
	KindGone      Kind = 'g' // the body of this and the next two is a reason
	KindElsewhere Kind = 'e'
	KindRefused   Kind = 'r'
)

const (
	// HeaderBytes is the size of a block with no body: a checksum of the rest, a
	// format, a kind, the body's length and a Tip.
	HeaderBytes = 30
	blockFormat = 1
	// One line can be large: two rows at the size limit, with every byte escaped.
	maxBodyBytes = 2<<30 - 1
)

// ErrDamaged says that bytes are not a block.
var ErrDamaged = errors.New("a block of changes is damaged")

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Tip is how far a log has come, and all that a decoder needs to go on from there.
type Tip struct {
	Through Position
	// Definitions numbers the last table definition in a transaction that is
	// wholly at or before Through.
	Definitions uint64
}

// Block is the unit of the stream, in a node's log and on the network alike.
type Block []byte

// NewBlock makes a block with a copy of the body.
func NewBlock(kind Kind, tip Tip, body []byte) Block {
	return append(make(Block, HeaderBytes, HeaderBytes+len(body)), body...).Seal(kind, tip)
}

// Seal fills in the header, for which b has left room before its body.
func (b Block) Seal(kind Kind, tip Tip) Block {
	b[4], b[5] = blockFormat, byte(kind)
	binary.BigEndian.PutUint32(b[6:], uint32(len(b)-HeaderBytes))
	binary.BigEndian.PutUint64(b[10:], uint64(tip.Through.Commit))
	binary.BigEndian.PutUint32(b[18:], tip.Through.Ordinal)
	binary.BigEndian.PutUint64(b[22:], tip.Definitions)
	binary.BigEndian.PutUint32(b, crc32.Checksum(b[4:], castagnoli))
	return b
}

// Kind needs only the header.
func (b Block) Kind() Kind { return Kind(b[5]) }

// Size is that of the whole block, and needs only the header.
func (b Block) Size() int { return HeaderBytes + int(binary.BigEndian.Uint32(b[6:])) }

// Tip needs only the header.
func (b Block) Tip() Tip {
	through := Position{Commit: wal.LSN(binary.BigEndian.Uint64(b[10:])), Ordinal: binary.BigEndian.Uint32(b[18:])}
	return Tip{Through: through, Definitions: binary.BigEndian.Uint64(b[22:])}
}

// Body is all that follows the header.
func (b Block) Body() []byte { return b[HeaderBytes:] }

// Batch is the content of a block of KindLines.
func (b Block) Batch() Batch { return Batch{Text: b.Body(), Through: b.Tip().Through} }

// ReadBlock reads and checks a block, reusing an earlier one's memory if it is small.
func ReadBlock(r io.Reader, reuse Block) (Block, error) {
	const step = 1 << 20 // so that a damaged length allocates nothing
	if cap(reuse) > step {
		reuse = nil
	}
	b := slices.Grow(reuse[:0], HeaderBytes)[:HeaderBytes]
	if _, err := io.ReadFull(r, b); err != nil {
		return nil, err
	}
	size := b.Size()
	if b[4] != blockFormat || size-HeaderBytes > maxBodyBytes {
		return nil, fmt.Errorf("%w: format %d, %d bytes", ErrDamaged, b[4], size)
	}
	for have := len(b); have < size; have = len(b) {
		more := min(size-have, max(step, have))
		b = slices.Grow(b, more)[:have+more]
		if _, err := io.ReadFull(r, b[have:]); err != nil {
			return nil, fmt.Errorf("a block of changes is cut short: %w", err)
		}
	}
	if binary.BigEndian.Uint32(b) != crc32.Checksum(b[4:], castagnoli) {
		return nil, fmt.Errorf("%w: wrong checksum", ErrDamaged)
	}
	return b, nil
}

// Oversized says that ReadBlock would refuse the block.
func (b Block) Oversized() bool { return len(b)-HeaderBytes > maxBodyBytes }
