package merge

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"

	"github.com/jackc/pgx/v5/pgtype"
)

// comparer orders two values in binary format as PostgreSQL does.
type comparer func(a, b []byte) int

// comparerFor returns nil for a column that only PostgreSQL can sort.
func comparerFor(col column) comparer {
	if col.collation != "" && !col.bytewise {
		return nil
	}
	switch col.oid {
	case pgtype.Int2OID, pgtype.Int4OID, pgtype.Int8OID, pgtype.DateOID, pgtype.TimeOID, pgtype.TimestampOID, pgtype.TimestamptzOID:
		return compareIntegers
	case pgtype.BoolOID, pgtype.ByteaOID, pgtype.UUIDOID, pgtype.TextOID, pgtype.VarcharOID:
		return bytes.Compare
	case pgtype.BPCharOID:
		return func(a, b []byte) int { return bytes.Compare(bytes.TrimRight(a, " "), bytes.TrimRight(b, " ")) }
	case pgtype.Float4OID, pgtype.Float8OID:
		// Go has NaN before all numbers, and PostgreSQL after them.
		return func(a, b []byte) int { return cmp.Compare(-float(b), -float(a)) }
	case pgtype.NumericOID:
		return compareNumerics
	}
	return nil
}

func compareIntegers(a, b []byte) int {
	if a[0] != b[0] {
		return cmp.Compare(int8(a[0]), int8(b[0]))
	}
	return bytes.Compare(a, b)
}

func float(value []byte) float64 {
	if len(value) == word {
		return float64(math.Float32frombits(binary.BigEndian.Uint32(value)))
	}
	return math.Float64frombits(binary.BigEndian.Uint64(value))
}

// A numeric is its count of digits, the weight of the first, its sign and its
// scale, and then digits of base 10,000 with no zero at either end.
const (
	numericWeight = 2
	numericSign   = 4
	numericDigits = 8
)

// numericClass is -1, 0 or 1 for a number, and further out for the other values.
func numericClass(value []byte) int {
	const negative, notANumber, infinity, negativeInfinity = 0x40, 0xC0, 0xD0, 0xF0
	switch value[numericSign] {
	case negativeInfinity:
		return -2
	case negative:
		return -1
	case infinity:
		return 2
	case notANumber:
		return 3
	}
	return min(len(value)-numericDigits, 1)
}

func compareNumerics(a, b []byte) int {
	class, other := numericClass(a), numericClass(b)
	if class != other || class != 1 && class != -1 {
		return cmp.Compare(class, other)
	}
	return class * cmp.Or(compareIntegers(a[numericWeight:numericSign], b[numericWeight:numericSign]), bytes.Compare(a[numericDigits:], b[numericDigits:]))
}
