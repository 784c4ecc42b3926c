package merge

import "encoding/binary"

const (
	// word is the size of a value's length, and countBytes that of a DataRow's count of values.
	word       = 4
	countBytes = 2
	// rowBytes is about what a row takes beside its values.
	rowBytes = 64
)

// row has values, each after its length.
type row struct {
	values, keys []byte
	// peer says that it is in the same group as the row before.
	peer bool
}

func (r row) size() int { return len(r.values) + len(r.keys) + rowBytes }

// stream returns its next rows, in a slice that lasts until the next call, and none once it has ended.
type stream func() ([]row, error)

// framedSize is the size of the first value, with its length.
func framedSize(values []byte) int { return word + max(int(int32(binary.BigEndian.Uint32(values))), 0) }

// cut returns the first value, which is nil for NULL.
func cut(values []byte) (value, rest []byte) {
	size := framedSize(values)
	if int32(binary.BigEndian.Uint32(values)) < 0 {
		return nil, values[size:]
	}
	return values[word:size], values[size:]
}

func valuesIn(body []byte) (values [][]byte) {
	for rest := body[countBytes:]; len(rest) > 0; {
		var value []byte
		value, rest = cut(rest)
		values = append(values, value)
	}
	return values
}

// appendRows reads DataRows whose keys come after width values.
func appendRows(rows []row, bodies [][]byte, width int) []row {
	for _, body := range bodies {
		end := countBytes
		for range width {
			end += framedSize(body[end:])
		}
		rows = append(rows, row{values: body[countBytes:end], keys: body[end:]})
	}
	return rows
}

func sizeOf(rows []row) (size int) {
	for _, r := range rows {
		size += r.size()
	}
	return size
}

func streamOf(rows []row) stream {
	return func() (all []row, _ error) {
		all, rows = rows, nil
		return all, nil
	}
}
