package backend

import (
	"encoding/binary"
	"net"
	"time"

	"zoneproof/internal/stepwise"
)

// The messages that end the data of a COPY FROM STDIN.
const (
	CopyDone = "c\x00\x00\x00\x04"
	CopyFail = "f\x00\x00\x00\x05\x00"
)

func copyDataHeader(data []byte) []byte {
	return binary.BigEndian.AppendUint32([]byte{'d'}, uint32(headerBytes-1+len(data)))
}

// CopyData follows the Execute of a COPY FROM STDIN with all of its data.
func (p *pipeline) CopyData(data []byte) {
	p.out = append(stepwise.Append(append(p.out, copyDataHeader(data)...), data), CopyDone...)
}

// SendUnsynced is Send for a pipeline that ends in the Execute of a COPY FROM STDIN.
// PostgreSQL would ignore a Sync or not, as the COPY goes, so EndCopy sends it.
func (c *Conn) SendUnsynced(label Label) error {
	c.parts = append(c.parts, part{label: label, sync: true})
	return c.Send()
}

// Upload writes some data of the COPY. It blocks, and like EndCopy may run beside
// Next, which meets any failure too.
func (c *Conn) Upload(data []byte) {
	c.writing.Wait()
	_, _ = (&net.Buffers{copyDataHeader(data), data}).WriteTo(c.raw)
}

// EndCopy writes CopyDone or CopyFail, and the Sync. After an error, PostgreSQL ignores either.
func (c *Conn) EndCopy(end string) {
	c.writing.Wait()
	_, _ = c.raw.Write([]byte(end + "S\x00\x00\x00\x04" + stayAwake))
}

// StopWriting fails every write from now on. A backend whose output nobody reads takes no more input.
func (c *Conn) StopWriting() { _ = c.raw.SetWriteDeadline(time.Now()) } // it fails only once writes do
