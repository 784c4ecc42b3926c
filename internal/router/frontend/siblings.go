package frontend

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"sync"
	"syscall"
	"time"
)

const (
	// siblingPrefix holds the version of what a sibling's socket takes: a
	// datagram with the body of a CancelRequest.
	siblingPrefix  = "cancel-1-"
	siblingTimeout = 100 * time.Millisecond
)

// siblings are the routers that share an address and a folder. A CancelRequest
// comes on a new connection, so it reaches the newest of them, while its session
// may be on one that has been replaced. Each has a socket in the folder.
type siblings struct {
	dir  *os.File
	name string
	conn *net.UnixConn
}

func joinSiblings(path string) (_ *siblings, err error) {
	s := &siblings{name: siblingPrefix + rand.Text()}
	if s.dir, err = os.Open(path); err != nil {
		return nil, err
	}
	if s.conn, err = net.ListenUnixgram("unixgram", s.address(s.name)); err != nil {
		return nil, errors.Join(err, s.dir.Close())
	}
	return s, nil
}

// address goes through the open folder, since a socket's path must be short.
func (s *siblings) address(name string) *net.UnixAddr {
	return &net.UnixAddr{Net: "unixgram", Name: fmt.Sprintf("/proc/self/fd/%d/%s", s.dir.Fd(), name)}
}

// HasSibling tells a router that shares this folder whether another process does too.
func HasSibling(path string) bool {
	dir, err := os.Open(path)
	if err != nil {
		return false
	}
	defer func() { _ = dir.Close() }() // it was only read
	s, living := &siblings{dir: dir}, 0
	for _, name := range s.names() {
		if conn, err := net.DialUnix("unixgram", nil, s.address(name)); err == nil {
			living++
			_ = conn.Close() // nothing was sent
		}
	}
	return living > 1
}

func (s *siblings) names() []string {
	names, _ := fs.Glob(os.DirFS(s.dir.Name()), siblingPrefix+"*") // the pattern is valid
	return names
}

// shareCancels takes the siblings' requests, and returns what leaves them.
func (s *server) shareCancels() (leave func()) {
	joined, err := joinSiblings(s.SharedDir)
	if err != nil {
		s.Log.Warn("cancel requests will not pass between this router and one that replaces it", "err", err)
		return func() {}
	}
	s.siblings = joined
	var listening sync.WaitGroup
	listening.Go(func() {
		for request := make([]byte, processBytes+longSecretBytes); ; {
			n, err := joined.conn.Read(request)
			if err != nil {
				return
			}
			s.cancels.cancel(request[:n])
		}
	})
	return func() {
		// The next router to forward a request removes a socket that is left.
		_ = errors.Join(os.Remove(joined.address(joined.name).Name), joined.conn.Close(), joined.dir.Close())
		listening.Wait()
	}
}

// forward offers a request to the others. As with any cancel, nobody hears of a failure.
func (s *siblings) forward(request []byte) {
	for _, name := range s.names() {
		if name == s.name {
			continue
		}
		_ = s.conn.SetWriteDeadline(time.Now().Add(siblingTimeout))
		if _, err := s.conn.WriteToUnix(request, s.address(name)); errors.Is(err, syscall.ECONNREFUSED) {
			_ = os.Remove(s.address(name).Name) // its router was killed
		}
	}
}
