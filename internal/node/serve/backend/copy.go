package backend

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"net"
	"syscall"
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

// receiveBytes is the size of PostgreSQL's buffer for its socket.
const receiveBytes = 8 << 10

// Drain returns once PostgreSQL has asked for more than all the data that was uploaded, or the COPY has failed.
// No message would tell of that. So it writes more empty ones than can be on their way, which PostgreSQL
// takes only when it has no whole row left. A socket holds its size, and the start of one more write.
func (c *Conn) Drain() error {
	raw, err := c.raw.(syscall.Conn).SyscallConn()
	if err != nil {
		return err
	}
	var size int
	if failed := raw.Control(func(fd uintptr) { size, err = syscall.GetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_SNDBUF) }); cmp.Or(failed, err) != nil {
		return cmp.Or(failed, err)
	}
	c.writing.Wait()
	padding := bytes.Repeat(copyDataHeader(nil), receiveBytes/headerBytes)
	for left := size + 2*receiveBytes + len(padding); left > 0 && err == nil; left -= len(padding) {
		_, err = c.raw.Write(padding)
	}
	return err
}

// EndCopy writes CopyDone or CopyFail, and the Sync. After an error, PostgreSQL ignores either.
func (c *Conn) EndCopy(end string) {
	c.writing.Wait()
	_, _ = c.raw.Write([]byte(end + "S\x00\x00\x00\x04" + stayAwake))
}

// StopWriting fails every write from now on. A backend whose output nobody reads takes no more input.
func (c *Conn) StopWriting() { _ = c.raw.SetWriteDeadline(time.Now()) } // it fails only once writes do
