package changes

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"

	"zoneproof/internal/owners"
	"zoneproof/internal/stepwise"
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
	// KindNotifications is in logs, and between seats.
	KindNotifications Kind = 'n'
)

const (
	// HeaderBytes is the size of a block with no body: a checksum of the rest, a
	// format, a kind, the body's length and a Tip.
	HeaderBytes = 30
	blockFormat = 1
	// SmallBytes is a size that only a block with a very large row passes.
	SmallBytes = 1 << 20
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
	// Tenure is the shard's after the last such transaction.
	Tenure owners.Tenure
}

// Block is the unit of the stream, in a node's log and on the network alike.
type Block []byte

// NewBlock makes a block with a copy of the body.
func NewBlock(kind Kind, tip Tip, body []byte) Block {
	return stepwise.Append(make(Block, HeaderBytes), body).Seal(kind, tip)
}

// Seal fills in the header, for which b has left room before its body.
func (b Block) Seal(kind Kind, tip Tip) Block {
	b[4], b[5] = blockFormat, byte(kind)
	binary.BigEndian.PutUint32(b[6:], uint32(len(b)-HeaderBytes))
	b.setTip(tip)
	binary.BigEndian.PutUint32(b, b.checksum())
	return b
}

// SealWith gives another tip to a block of which b is only the start. It reads the rest for the checksum.
func (b Block) SealWith(tip Tip, rest io.Reader) error {
	b.setTip(tip)
	sum, err := b.checksumWith(rest)
	binary.BigEndian.PutUint32(b, sum)
	return err
}

func (b Block) setTip(tip Tip) {
	binary.BigEndian.PutUint64(b[10:], uint64(tip.Through.Commit))
	binary.BigEndian.PutUint32(b[18:], tip.Through.Ordinal)
	binary.BigEndian.PutUint32(b[22:], uint32(tip.Tenure))
	binary.BigEndian.PutUint32(b[26:], uint32(tip.Definitions))
}

// Kind needs only the header.
func (b Block) Kind() Kind { return Kind(b[5]) }

// Size is that of the whole block, and needs only the header.
func (b Block) Size() int { return HeaderBytes + int(binary.BigEndian.Uint32(b[6:])) }

// Tip needs only the header.
func (b Block) Tip() Tip {
	through := Position{Commit: wal.LSN(binary.BigEndian.Uint64(b[10:])), Ordinal: binary.BigEndian.Uint32(b[18:])}
	return Tip{Through: through, Tenure: owners.Tenure(binary.BigEndian.Uint32(b[22:])), Definitions: uint64(binary.BigEndian.Uint32(b[26:]))}
}

// Body is all that follows the header.
func (b Block) Body() []byte { return b[HeaderBytes:] }

// Batch is the content of a block of KindLines.
func (b Block) Batch() Batch {
	return Batch{Text: b.Body(), Through: b.Tip().Through, Tenure: b.Tip().Tenure}
}

// ReadBlock reads and checks a block, reusing an earlier one's memory if it is small.
func ReadBlock(r io.Reader, reuse Block) (Block, error) {
	b, err := ReadHeader(r, reuse)
	if err != nil {
		return nil, err
	}
	return b.ReadBody(r)
}

// ReadHeader is the first half of ReadBlock, and ReadBody or SkipBody the second.
func ReadHeader(r io.Reader, reuse Block) (Block, error) {
	if cap(reuse) > SmallBytes {
		stepwise.Recycle(reuse)
		reuse = nil
	}
	b := slices.Grow(reuse[:0], HeaderBytes)[:HeaderBytes]
	if _, err := io.ReadFull(r, b); err != nil {
		return nil, err
	}
	if b[4] != blockFormat || b.Size()-HeaderBytes > maxBodyBytes {
		return nil, fmt.Errorf("%w: format %d, %d bytes", ErrDamaged, b[4], b.Size())
	}
	return b, nil
}

// ReadBody completes a header. It grows in steps, so that a damaged length allocates little.
func (b Block) ReadBody(r io.Reader) (Block, error) {
	const growth = 16
	for have, size := len(b), b.Size(); have < size; have = len(b) {
		more := min(size-have, max(SmallBytes, growth*have))
		b = stepwise.Grow(b, more)[:have+more]
		if _, err := io.ReadFull(r, b[have:]); err != nil {
			return nil, cutShort(err)
		}
	}
	if err := b.check(b.checksum()); err != nil {
		return nil, err
	}
	return b, nil
}

// SkipBody checks the body that follows a header, and keeps none of it.
func (b Block) SkipBody(r io.Reader) error {
	sum, err := b.checksumWith(r)
	if err != nil {
		return err
	}
	return b.check(sum)
}

func (b Block) checksumWith(rest io.Reader) (uint32, error) {
	sum := crc32.New(castagnoli)
	_, _ = sum.Write(b[4:]) // a hash never fails
	if _, err := io.CopyN(sum, rest, int64(b.Size()-len(b))); err != nil {
		return 0, cutShort(err)
	}
	return sum.Sum32(), nil
}

// checksum goes in steps, for the reason that package stepwise gives.
func (b Block) checksum() (sum uint32) {
	for step := range slices.Chunk(b[4:], SmallBytes) {
		sum = crc32.Update(sum, castagnoli, step)
	}
	return sum
}

func cutShort(err error) error { return fmt.Errorf("a block of changes is cut short: %w", err) }

func (b Block) check(sum uint32) error {
	if binary.BigEndian.Uint32(b) != sum {
		return fmt.Errorf("%w: wrong checksum", ErrDamaged)
	}
	return nil
}
