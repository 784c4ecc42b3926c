package onsale

import (
	"bufio"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"sync/atomic"
)

// A spool holds maxBundles × spoolBlock bytes in memory, however long the sale.
const (
	maxBundles = 2048
	spoolBlock = 16 << 10
)

// spool keeps one machine's requests in a temporary file. A bundle is those of a few events, and
// can be read back without the rest.
type spool struct {
	file    *os.File
	size    atomic.Int64
	bundles []bundle
}

type bundle struct {
	spool   *spool
	mu      sync.Mutex
	encoder *gob.Encoder
	buffer  *bufio.Writer // keeps its first error
	blocks  []block
}

type block struct{ offset, length int64 }

func newSpool(events int) (*spool, error) {
	file, err := os.CreateTemp("", "zoneproof-sale-")
	if err != nil {
		return nil, fmt.Errorf("make a file for the history; TMPDIR chooses where: %w", err)
	}
	s := &spool{file: file, bundles: make([]bundle, min(events, maxBundles))}
	for i := range s.bundles {
		b := &s.bundles[i]
		b.spool, b.buffer = s, bufio.NewWriterSize(b, spoolBlock)
		b.encoder = gob.NewEncoder(b.buffer)
	}
	return s, os.Remove(file.Name()) // so that it goes when the process does
}

func (s *spool) add(rank int, r *Request) {
	b := &s.bundles[rank%len(s.bundles)]
	b.mu.Lock()
	defer b.mu.Unlock()
	_ = b.encoder.Encode(r) // flush reports a failed write
}

// Write appends a block to the file.
func (b *bundle) Write(data []byte) (int, error) {
	length := int64(len(data))
	offset := b.spool.size.Add(length) - length
	b.blocks = append(b.blocks, block{offset, length})
	return b.spool.file.WriteAt(data, offset)
}

// flush ends the recording.
func (s *spool) flush() error {
	for i := range s.bundles {
		if err := s.bundles[i].buffer.Flush(); err != nil {
			return fmt.Errorf("write the history; TMPDIR chooses where: %w", err)
		}
	}
	return nil
}

// send writes a bundle in the form that readBundle reads.
func (s *spool) send(w io.Writer, index int) error {
	for _, b := range s.bundles[index].blocks {
		if _, err := io.CopyN(w, io.NewSectionReader(s.file, b.offset, b.length), b.length); err != nil {
			return err
		}
	}
	return nil
}

func readBundle(r io.Reader, take func(*Request) error) error {
	for decoder := gob.NewDecoder(r); ; {
		request := new(Request)
		err := decoder.Decode(request)
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err == nil {
			err = take(request)
		}
		if err != nil {
			return err
		}
	}
}
