package plan

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/jackc/pgx/v5/pgtype"

	"zoneproof/internal/catalog"
	"zoneproof/internal/footprint"
	"zoneproof/internal/owners"
	"zoneproof/internal/router/plan/confine"
	"zoneproof/internal/topology"
	"zoneproof/internal/wire"
)

// keySet reads the keys of one execution, and collects their shards.
//
// NULL, and a value that PostgreSQL is sure to reject, add no shard: any shard
// gives the same answer for them. A value that may equal a key in a way that
// isn't known here, such as a float or padded text, is unreadable.
type keySet struct {
	owners   *owners.Map
	params   Params
	literals []confine.Literal

	found  bool
	hash   uint64 // of the first key
	shard  int    // of the first key
	others []int  // of the keys elsewhere
	rows   footprint.Footprint
	named  owners.Rows
	// padded says that a key ends in a space, which a column with a limit of length may drop as it stores it.
	padded bool
	// hashes gets every key's, unless it is nil.
	hashes []uint64

	// If index is set, the keys are that one's values, and are only listed.
	index  wire.IndexID
	values []wire.Value
}

// encoding says how the bytes of a value are to be read.
type encoding struct {
	key     catalog.KeyType
	binary  bool
	numeric bool // it may have a fraction or an exponent
	negated bool
}

// paramTypes are the types of parameter that can give a key.
var paramTypes = map[uint32]struct {
	key            catalog.KeyType
	array, numeric bool
}{
	pgtype.Int2OID:         {key: catalog.IntegerKey},
	pgtype.Int4OID:         {key: catalog.IntegerKey},
	pgtype.Int8OID:         {key: catalog.IntegerKey},
	pgtype.NumericOID:      {key: catalog.IntegerKey, numeric: true},
	pgtype.TextOID:         {key: catalog.TextKey},
	pgtype.VarcharOID:      {key: catalog.TextKey},
	pgtype.UUIDOID:         {key: catalog.UUIDKey},
	pgtype.Int2ArrayOID:    {key: catalog.IntegerKey, array: true},
	pgtype.Int4ArrayOID:    {key: catalog.IntegerKey, array: true},
	pgtype.Int8ArrayOID:    {key: catalog.IntegerKey, array: true},
	pgtype.NumericArrayOID: {key: catalog.IntegerKey, array: true, numeric: true},
	pgtype.TextArrayOID:    {key: catalog.TextKey, array: true},
	pgtype.VarcharArrayOID: {key: catalog.TextKey, array: true},
	pgtype.UUIDArrayOID:    {key: catalog.UUIDKey, array: true},
}

// addGroups, like the other add methods, reports whether all was readable.
func (k *keySet) addGroups(groups []keyGroup) bool {
	for _, group := range groups {
		for i := range group.values {
			if !k.addConstant(&group.values[i], group.keyType) {
				return false
			}
		}
	}
	return true
}

func (k *keySet) addConstant(c *confine.Constant, key catalog.KeyType) bool {
	if (c.Cast != "" && c.Cast != key) || (c.Number && key != catalog.IntegerKey) {
		return false
	}
	e := encoding{key: key, numeric: c.Number, negated: c.Negated}
	switch c.Origin {
	case confine.FromParam:
		return k.addParam(c, e)
	case confine.FromLiteral:
		return c.Index < len(k.literals) && k.addValue(k.literals[c.Index].Value, e, c.Array)
	default:
		return c.Value == nil || k.addValue(c.Value, e, c.Array)
	}
}

func (k *keySet) addParam(c *confine.Constant, e encoding) bool {
	if c.Index < 0 || c.Index >= len(k.params.Values) {
		return true // PostgreSQL will miss it too
	}
	if c.Index >= len(k.params.OIDs) {
		return false
	}
	given := paramTypes[k.params.OIDs[c.Index]]
	if formats := k.params.Formats; len(formats) > 0 {
		e.binary = formats[min(c.Index, len(formats)-1)] == pgtype.BinaryFormatCode
	}
	e.numeric = given.numeric
	switch {
	case given.array != c.Array:
		return false
	case given.key == catalog.TextKey && c.Cast != "" && (!c.Array || !e.binary || e.key == catalog.TextKey):
		e.binary = e.binary && c.Array // a text's binary form is the text, which the cast then reads
	case given.key != e.key:
		return false
	}
	value := k.params.Values[c.Index]
	return value == nil || k.addValue(value, e, c.Array)
}

func (k *keySet) addValue(value []byte, e encoding, array bool) bool {
	switch {
	case array && e.binary:
		return k.addBinaryArray(value, e)
	case array:
		return k.addTextArray(value, e)
	case e.key == catalog.IntegerKey:
		key, valid := decodeInteger(value, e)
		if valid {
			k.addHash(topology.HashInteger(key))
		}
		// In a list, a string takes the type of its neighbours, which may be numeric.
		return valid || !e.numeric && len(bytes.Trim(trimSpace(value), "0123456789_.eE+-")) > 0
	case e.key == catalog.UUIDKey && !e.binary:
		if key, valid := decodeUUID(value); valid {
			k.addHash(topology.HashKey(key[:]))
		}
	default:
		k.padded = k.padded || e.key == catalog.TextKey && bytes.HasSuffix(value, []byte(" "))
		k.addHash(topology.HashKey(value))
	}
	return true
}

func (k *keySet) addHash(hash uint64) {
	if k.index != 0 {
		k.values = append(k.values, wire.Value{Index: k.index, Hash: hash})
		return
	}
	k.named.AddKey(hash)
	if k.rows.AddKey(hash); k.hashes != nil {
		k.hashes = append(k.hashes, hash)
	}
	switch shard := k.owners.ShardOf(hash); {
	case !k.found:
		k.found, k.hash, k.shard = true, hash, shard
	case shard != k.shard:
		if i, known := slices.BinarySearch(k.others, shard); !known {
			k.others = slices.Insert(k.others, i, shard)
		}
	}
}

// addBinaryArray reads an array of one dimension, or an empty one.
func (k *keySet) addBinaryArray(array []byte, e encoding) bool {
	const (
		word      = 4
		header    = 3 * word // dimensions, flags, type
		dimension = 2 * word // length, lower bound
		null      = 1<<32 - 1
	)
	if len(array) < header+dimension || binary.BigEndian.Uint32(array) != 1 {
		return len(array) == header
	}
	for rest := array[header+dimension:]; len(rest) >= word; {
		size := binary.BigEndian.Uint32(rest)
		if rest = rest[word:]; size == null {
			continue
		}
		if int(size) > len(rest) || !k.addValue(rest[:size], e, false) {
			return false
		}
		rest = rest[size:]
	}
	return true
}

// addTextArray reads an array of one dimension that has no backslash.
func (k *keySet) addTextArray(array []byte, e encoding) bool {
	array = trimSpace(array)
	if len(array) < 2 || array[0] != '{' || array[len(array)-1] != '}' || bytes.IndexByte(array, '\\') >= 0 {
		return false
	}
	for rest := array[1 : len(array)-1]; ; {
		var element []byte
		if rest = trimSpace(rest); len(rest) == 0 {
			return true
		}
		if rest[0] == '"' {
			element, rest, _ = bytes.Cut(rest[1:], []byte(`"`))
			_, rest, _ = bytes.Cut(rest, []byte(","))
		} else if element, rest, _ = bytes.Cut(rest, []byte(",")); bytes.ContainsAny(element, `{"`) {
			return false
		} else {
			element = trimSpace(element)
		}
		// A bare NULL is read as text, as with array_nulls off. That can only add a shard.
		if !k.addValue(element, e, false) {
			return false
		}
	}
}
