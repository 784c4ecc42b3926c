package schema

import (
	"cmp"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgtype"

	"zoneproof/internal/wire"
)

// Part is what was read of this shard's part of an interleaved sequence.
type Part struct {
	wire.Level
	// Step is its increment, or zero if it has not been read. End is the last position from which it can go on.
	Step, End int64
}

// Settled reports whether only a draw or a further reset can have changed it, short of DDL.
func (p Part) Settled() bool { return p.Step != 0 && !p.Pending }

// flip turns a value into its position, and back, by an exclusive or.
func (p Part) flip() int64 { return p.Step >> 63 }

func (p Part) stride() uint64 { return uint64(max(p.Step, -p.Step)) }

// ReadParts follows a statement that may draw from some sequences. ParseParts reads its one value.
func (k Key) ReadParts(last []Part) Call {
	names, resets := newArray(pgtype.TextOID, len(last)), newArray(pgtype.Int8OID, len(last))
	for _, part := range last {
		if names.addText(part.Sequence); part.Settled() {
			resets.addInts(int64(part.Resets))
		} else {
			resets.addInts(-1)
		}
	}
	return Call{SQL: "SELECT zoneproof.read_parts($1, $2, $3)", Params: [][]byte{k.secret, names, resets}}
}

// ParseParts leaves out those that have no level to tell of.
func ParseParts(last []Part, value []byte) (parts []Part) {
	texts := strings.Split(string(value), ",")
	for i, part := range last[:min(len(last), len(texts))] {
		drawn, err := strconv.ParseInt(texts[i], 10, 64)
		if err != nil {
			_, err = fmt.Sscan(texts[i], &drawn, &part.Since, &part.Resets, &part.Pending, &part.Step, &part.End)
			part.End ^= part.flip()
		}
		if part.Position = drawn ^ part.flip(); err == nil && part.Position <= part.End {
			parts = append(parts, part)
		}
	}
	return parts
}

// ReadUsedParts follows a statement that may draw from any. ParseUsedParts reads its one value.
func (k Key) ReadUsedParts() Call {
	return Call{SQL: "SELECT zoneproof.read_used_parts($1)", Params: [][]byte{k.secret}}
}

// ParseUsedParts is like ParseParts.
func ParseUsedParts(value []byte) (parts []Part) {
	var used []struct {
		Name pgx.Identifier
		Part string
	}
	_ = json.Unmarshal(value, &used) // the shard's own function wrote it
	for _, one := range used {
		parts = append(parts, ParseParts([]Part{{Level: wire.NoLevel(one.Name.Sanitize())}}, []byte(one.Part))...)
	}
	return parts
}

// OutdateDraws has lastval refuse to give what the backend has drawn so far. So does currval, for these sequences and for those that the router has listed.
func (k Key) OutdateDraws(sequences []string) Call {
	list, _ := json.Marshal(append([]string{}, sequences...)) // strings always encode
	return Call{SQL: "SELECT zoneproof.outdate_draws($1, $2)", Params: [][]byte{k.secret, list}}
}

// LevelsOf returns those of some parts.
func LevelsOf(parts []Part) (levels []wire.Level) {
	for _, part := range parts {
		levels = append(levels, part.Level)
	}
	return levels
}

// Gap is the way from where a part was last seen to a level.
type Gap struct {
	Part Part
	To   wire.Level
}

// narrowSteps bounds the values that a catch-up can take from a setval that it races with.
const narrowSteps = 256

// Closed reports whether the part's next value lies beyond the level, or the level counts no more.
func (g Gap) Closed() bool {
	return g.Part.Settled() && (g.setting() > 0 || g.setting() == 0 && g.steps() == 0)
}

// Narrow reports whether CloseGaps may take it.
func (g Gap) Narrow() bool { return g.Part.Settled() && g.setting() == 0 && g.steps() <= narrowSteps }

// setting compares the part's last reset with the level's.
func (g Gap) setting() int {
	return cmp.Or(cmp.Compare(g.Part.Since, g.To.Since), cmp.Compare(g.Part.Resets, g.To.Resets))
}

func (g Gap) steps() uint64 {
	return uint64(max(g.To.Position, g.Part.Position)-g.Part.Position) / g.Part.stride()
}

// CloseGaps is CatchUp for several that are narrow and not closed. It needs no query, lock or subtransaction.
func (k Key) CloseGaps(gaps []Gap) Call {
	names, numbers := newArray(pgtype.TextOID, len(gaps)), newArray(pgtype.Int8OID, len(gaps), 4)
	for _, g := range gaps {
		names.addText(g.Part.Sequence)
		numbers.addInts(int64(g.Part.Resets), g.Part.flip(), g.Part.Position, g.To.Position-int64(g.Part.stride()))
	}
	return Call{SQL: "SELECT zoneproof.close_gaps($1, $2, $3)", Params: [][]byte{k.secret, names, numbers}}
}

// binaryArray is one in PostgreSQL's binary format.
type binaryArray []byte

func newArray(element int, lengths ...int) binaryArray {
	const hasNulls, lowerBound = 0, 1
	a := make(binaryArray, 0, 128)
	a.addWords(len(lengths), hasNulls, element)
	for _, length := range lengths {
		a.addWords(length, lowerBound)
	}
	return a
}

func (a *binaryArray) addWords(words ...int) {
	for _, word := range words {
		*a = binary.BigEndian.AppendUint32(*a, uint32(word))
	}
}

func (a *binaryArray) addText(text string) {
	a.addWords(len(text))
	*a = append(*a, text...)
}

func (a *binaryArray) addInts(numbers ...int64) {
	for _, n := range numbers {
		a.addWords(8)
		*a = binary.BigEndian.AppendUint64(*a, uint64(n))
	}
}
