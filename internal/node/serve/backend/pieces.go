package backend

import (
	"encoding/binary"
	"io"
)

// pieceBytes keeps the last piece, which may be twice as long, from needing room.
const pieceBytes = LargeBytes / 4

// readPiece passes on a row of COPY that no link could carry as several CopyData, so that a dump can
// read any row that a shard stores. No piece is short enough to be taken for the end of binary data.
func (c *Conn) readPiece() ([]byte, error) {
	size := pieceBytes
	if c.rowLeft < 2*pieceBytes {
		size = c.rowLeft
	}
	c.rowLeft -= size
	piece := make([]byte, headerBytes+size)
	piece[0] = 'd'
	binary.BigEndian.PutUint32(piece[1:], uint32(len(piece)-1))
	_, err := io.ReadFull(c.reader, piece[headerBytes:])
	return piece, err
}
