package pgsql

import "encoding/binary"

// AppendValue appends a parameter or a column as the protocol has it, after its length. A nil value is NULL.
func AppendValue(to, value []byte) []byte {
	size := int32(len(value))
	if value == nil {
		size = -1
	}
	return append(binary.BigEndian.AppendUint32(to, uint32(size)), value...)
}
