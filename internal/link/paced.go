package link

import "net"

// Paced returns conn with a call to pause after each so many bytes that are read from it.
func Paced(conn net.Conn, bytes int, pause func()) net.Conn {
	return &paced{Conn: conn, every: bytes, pause: pause}
}

type paced struct {
	net.Conn
	every, read int
	pause       func()
}

func (p *paced) Read(data []byte) (int, error) {
	if p.read >= p.every {
		p.read = 0
		p.pause()
	}
	n, err := p.Conn.Read(data)
	p.read += n
	return n, err
}
