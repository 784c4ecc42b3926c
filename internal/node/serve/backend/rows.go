package backend

import "encoding/binary"

// MoreRows follows a Next that gave a DataRow. It takes those that come next and have been read whole, up to some bytes.
// Like a Message, they are valid until the next read.
func (c *Conn) MoreRows(most int) []byte {
	read, _ := c.reader.Peek(max(min(c.reader.Buffered(), most), 0)) // it has that much
	rest := read
	for len(rest) >= headerBytes && rest[0] == 'D' {
		size := 1 + int(binary.BigEndian.Uint32(rest[1:]))
		if size < headerBytes || size > len(rest) {
			break
		}
		rest = rest[size:]
	}
	taken, _ := c.reader.Discard(len(read) - len(rest))
	return read[:taken]
}
