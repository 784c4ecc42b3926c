package decode

import (
	"encoding/json"
	"fmt"

	"zoneproof/internal/changes"
	"zoneproof/internal/stepwise"
)

const (
	blockBytes = 64 << 10
	// maxLineBytes fits, with the rest of its block, in one message of PostgreSQL's protocol.
	maxLineBytes = 1<<30 - 1<<20
	notLast      = `,"last":false}` + "\n"
	isLast       = `,"last":true}` + "\n"
)

// lines gathers lines into blocks. A block is cut only before a line or after a
// transaction, so the newest line is always at hand to be marked as the last.
type lines struct {
	emit   func(changes.Block) error
	shard  int
	prefix []byte
	// mark is added to every line.
	mark string

	block changes.Block
	// tip covers the block. Lines at or before it are not written again.
	tip changes.Tip
	// at is the newest line's position, and newest where it starts in the block.
	at     changes.Position
	newest int
}

func newLines(shard int, tip changes.Tip, emit func(changes.Block) error) *lines {
	l := &lines{emit: emit, shard: shard, tip: tip, block: make(changes.Block, changes.HeaderBytes)}
	l.label(tip.Tenure, nil)
	return l
}

func (l *lines) empty() bool { return len(l.block) == changes.HeaderBytes }

func (l *lines) flush() error {
	err := l.emit(l.block.Seal(changes.KindLines, l.tip))
	if l.block = l.block[:changes.HeaderBytes]; cap(l.block) > 4*blockBytes {
		stepwise.Recycle(l.block)
		l.block = make(changes.Block, changes.HeaderBytes)
	}
	return err
}

// add writes a line whose fields from the key's value on come from rest. After
// errTooLarge, another line must take its place.
func (l *lines) add(table []byte, op changes.Op, rest func(out []byte) []byte) error {
	if l.at.Ordinal == changes.MostLines {
		return fmt.Errorf("over %d lines at one position", l.at.Ordinal)
	}
	if l.at.Ordinal++; !l.tip.Through.Before(l.at) {
		return nil
	}
	if len(l.block) >= blockBytes {
		if err := l.flush(); err != nil {
			return err
		}
	}
	out := append(l.at.Append(append(l.block, l.prefix...)), `","table":`...)
	out = append(append(append(append(out, table...), `,"op":"`...), op...), `","key":`...)
	if out = rest(out); len(out)-len(l.block) > maxLineBytes {
		l.at.Ordinal--
		return errTooLarge
	}
	l.newest, l.tip.Through = len(l.block), l.at
	l.block = append(append(out, l.mark...), notLast...)
	return nil
}

// row takes the row that gives the key, and the new row unless op is Delete.
func (l *lines) row(table *layout, op changes.Op, keyed, after [][]byte) error {
	return l.add(table.name, op, func(out []byte) []byte {
		if op == changes.Delete {
			return append(renderObject(out, table.key, keyed), `,"after":null`...)
		}
		return table.render(out, keyed, after)
	})
}

func (l *lines) truncate(table string) error {
	return l.add(renderString(nil, []byte(table)), changes.Truncate, func(out []byte) []byte {
		return append(out, `null,"after":null`...)
	})
}

func (l *lines) schema(table string, definition changes.Definition) error {
	encoded, err := json.Marshal(definition)
	if err != nil {
		return err
	}
	return l.add(renderString(nil, []byte(table)), changes.Schema, func(out []byte) []byte {
		return append(append(out, `null,"after":null,"definition":`...), encoded...)
	})
}

// end marks the transaction's newest line, if it has one, and moves the tip past it.
func (l *lines) end(tip changes.Tip) {
	if l.at.Ordinal > 0 && l.tip.Through == l.at && !l.empty() {
		l.block = append(l.block[:len(l.block)-len(notLast)], isLast...)
	}
	l.tip, l.at = tip, changes.Position{}
}
