package transfer

import "encoding/binary"

// record is one change of the target's copy. Records travel as one stream of bytes, since a row can be larger than a message.
type record struct {
	table uint32
	// line is the text of a new row. Rows are numbered from zero as they come.
	line []byte
	// retracted, if there is no line, is the number of a row that the source no longer has.
	retracted uint32
}

const headerBytes = 12

func (r record) appendTo(data []byte) []byte {
	data = binary.BigEndian.AppendUint32(data, r.table)
	data = binary.BigEndian.AppendUint32(data, r.retracted)
	return append(binary.BigEndian.AppendUint32(data, uint32(len(r.line))), r.line...)
}

// cutRecord returns the first, if the data has all of it.
func cutRecord(data []byte) (_ record, rest []byte, whole bool) {
	if len(data) < headerBytes {
		return record{}, data, false
	}
	end := headerBytes + int(binary.BigEndian.Uint32(data[8:]))
	if len(data) < end {
		return record{}, data, false
	}
	return record{table: binary.BigEndian.Uint32(data), retracted: binary.BigEndian.Uint32(data[4:]), line: data[headerBytes:end]}, data[end:], true
}
