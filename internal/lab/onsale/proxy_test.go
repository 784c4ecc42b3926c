package onsale

import (
	"fmt"
	"io"
	"net"
	"regexp"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

// commitSucceeded matches the end of a block, or of an update that commits by itself.
var commitSucceeded = regexp.MustCompile("(COMMIT|UPDATE 1)\x00Z....I")

// proxy stands for a router or a replication link that can go silent without closing anything.
type proxy struct {
	port   int
	silent atomic.Bool
	// dieAtCommit makes the proxy go silent in place of passing on the next commit's success.
	dieAtCommit atomic.Bool
}

func newProxy(t *testing.T, serverPort int) *proxy {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	p := &proxy{port: listener.Addr().(*net.TCPAddr).Port}
	var running sync.WaitGroup
	t.Cleanup(func() {
		require.NoError(t, listener.Close())
		running.Wait()
	})
	running.Go(func() {
		for {
			client, err := listener.Accept()
			if err != nil {
				return
			}
			server, err := net.Dial("tcp", fmt.Sprint("127.0.0.1:", serverPort))
			if err != nil {
				_ = client.Close()
				continue
			}
			running.Go(func() { p.forward(client, server) })
			running.Go(func() { p.forward(server, client) })
		}
	})
	return p
}

func (p *proxy) url() string {
	return fmt.Sprintf("postgres://postgres@127.0.0.1:%d/postgres?sslmode=disable", p.port)
}

func (p *proxy) forward(to io.WriteCloser, from io.Reader) {
	defer func() { _ = to.Close() }()
	buffer := make([]byte, 1<<15)
	for {
		n, err := from.Read(buffer)
		if err != nil {
			return
		}
		if commitSucceeded.Match(buffer[:n]) && p.dieAtCommit.CompareAndSwap(true, false) {
			p.silent.Store(true)
		}
		if !p.silent.Load() {
			_, _ = to.Write(buffer[:n]) // if it fails, so does the read in the other direction
		}
	}
}
