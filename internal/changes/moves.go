package changes

import (
	"bytes"
	"encoding/json"
	"slices"

	"zoneproof/internal/owners"
)

// Head is what a line says before its position. A row's changes sort by Tenure and then position, across shards.
type Head struct {
	Shard int `json:"shard"`
	// Tenure is the shard's. A step's Move lines and its source's deletes still have the old one.
	Tenure owners.Tenure `json:"tenure,omitempty"`
	// Moved marks the lines of a step, which are no client's changes.
	Moved *Moved `json:"moved,omitempty"`
}

// MaxHeadBytes is enough of a line for its Head.
const MaxHeadBytes = 256

// Moved names a step, by the tenure that it begins on both its shards.
type Moved struct {
	From int           `json:"from"`
	To   int           `json:"to"`
	Step owners.Tenure `json:"step"`
}

// HeadOf decodes that of a text's first line. It is zero if there is none.
func HeadOf(lines []byte) (head Head) {
	if text, _, found := bytes.Cut(lines[:min(len(lines), MaxHeadBytes)], []byte(PositionField)); found {
		_ = json.Unmarshal(append(slices.Clip(text), '}'), &head) // a node wrote it
	}
	return head
}

const moveFields = `","table":null,"op":"move",`

// IsMove reports whether the line's op is Move, without decoding it.
func (l Line) IsMove() bool {
	_, rest, _ := bytes.Cut(l, []byte(PositionField))
	return bytes.HasPrefix(rest[min(len(rest), PositionBytes):], []byte(moveFields))
}

// CutAtMove splits whole lines before the first whose op is Move.
func CutAtMove(lines []byte) (before, rest []byte) {
	if !bytes.Contains(lines, []byte(moveFields)) {
		return lines, nil
	}
	end := 0
	for line := range bytes.Lines(lines) {
		if Line(line).IsMove() {
			break
		}
		end += len(line)
	}
	return lines[:end], lines[end:]
}

// LastLine returns that of one or more whole lines.
func LastLine(lines []byte) Line {
	const stride = 1 << 10 // only a search forwards takes many bytes at a time
	end := len(lines) - 1
	for end > stride && bytes.IndexByte(lines[end-stride:end], '\n') < 0 {
		end -= stride
	}
	return lines[bytes.LastIndexByte(lines[:end], '\n')+1:]
}
