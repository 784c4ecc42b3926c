package frontend

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"strings"
	"sync"
	"syscall"
	"time"

	"zoneproof/internal/link"
	"zoneproof/internal/terse"
)

const (
	// Each prefix holds the version of what a sibling's socket takes: a datagram
	// with the body of a CancelRequest, or a connection as for question.Purpose.
	cancelPrefix, questionPrefix = "cancel-1-", "question-1-"
	siblingTimeout               = 100 * time.Millisecond
)

// Siblings are the routers that share an address and a folder. A CancelRequest or a question
// comes on a new connection, so it reaches the newest of them, while its session
// may be on one that has been replaced. Each has sockets in the folder.
type Siblings struct {
	dir *os.File
	// id ends the names of this router's sockets.
	id        string
	conn      *net.UnixConn
	questions net.Listener
}

// JoinSiblings makes this router's sockets. Close removes them, once Serve has returned.
func JoinSiblings(path string) (_ *Siblings, err error) {
	s := &Siblings{id: rand.Text()}
	if s.dir, err = os.Open(path); err != nil {
		return nil, err
	}
	if s.questions, err = net.ListenUnix("unix", s.address(questionPrefix, s.id)); err != nil {
		return nil, errors.Join(err, s.dir.Close())
	}
	if s.conn, err = net.ListenUnixgram("unixgram", s.address(cancelPrefix, s.id)); err != nil {
		return nil, errors.Join(err, s.questions.Close(), s.dir.Close())
	}
	return s, nil
}

// Close leaves the others.
func (s *Siblings) Close() {
	s.remove(s.id)
	_ = errors.Join(s.questions.Close(), s.conn.Close(), s.dir.Close()) // Serve has closed the first two
}

// remove may fail, since the next router to forward a request removes the sockets that are left.
func (s *Siblings) remove(id string) {
	_ = errors.Join(os.Remove(s.address(questionPrefix, id).Name), os.Remove(s.address(cancelPrefix, id).Name))
}

// address goes through the open folder, since a socket's path must be short.
func (s *Siblings) address(prefix, id string) *net.UnixAddr {
	return &net.UnixAddr{Net: terse.Choose(prefix == cancelPrefix, "unixgram", "unix"), Name: fmt.Sprintf("/proc/self/fd/%d/%s%s", s.dir.Fd(), prefix, id)}
}

// others gives their ids, and those of routers that were killed.
func (s *Siblings) others() (ids []string) {
	names, _ := fs.Glob(os.DirFS(s.dir.Name()), cancelPrefix+"*") // the pattern is valid
	for _, name := range names {
		if id := strings.TrimPrefix(name, cancelPrefix); id != s.id {
			ids = append(ids, id)
		}
	}
	return ids
}

// Dial opens a connection for one question to each of the others. Deaf says that one more is alive, as one of an earlier release may be.
func (s *Siblings) Dial() (conns []net.Conn, deaf bool) {
	for _, id := range s.others() {
		if conn, err := net.DialUnix("unix", nil, s.address(questionPrefix, id)); err == nil {
			conns = append(conns, conn)
		} else if conn, err := net.DialUnix("unixgram", nil, s.address(cancelPrefix, id)); err == nil {
			deaf = true
			_ = conn.Close() // nothing was sent
		}
	}
	return conns, deaf
}

// serveSiblings takes their requests and questions, until stop is called.
func (s *server) serveSiblings(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var listening sync.WaitGroup
	listening.Go(func() {
		defer link.CloseWith(ctx, s.Siblings.conn)()
		for request := make([]byte, processBytes+longSecretBytes); ; {
			n, err := s.Siblings.conn.Read(request)
			if err != nil {
				return
			}
			s.cancels.cancel(request[:n])
		}
	})
	listening.Go(func() {
		link.Accept(ctx, s.Siblings.questions, s.Log, func(conn net.Conn) {
			defer s.survive()
			_ = s.Colleagues.Questions(conn) // the asker reports it
		})
	})
	return func() {
		cancel()
		listening.Wait()
	}
}

// forward offers a request to the others. As with any cancel, nobody hears of a failure.
func (s *Siblings) forward(request []byte) {
	for _, id := range s.others() {
		_ = s.conn.SetWriteDeadline(time.Now().Add(siblingTimeout))
		if _, err := s.conn.WriteToUnix(request, s.address(cancelPrefix, id)); errors.Is(err, syscall.ECONNREFUSED) {
			s.remove(id) // its router was killed
		}
	}
}
