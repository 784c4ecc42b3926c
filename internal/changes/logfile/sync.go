package logfile

import (
	"errors"
	"io"
	"os"
	"sync"
)

// syncer syncs segments. After a failed sync Linux takes the pages for clean, so the next
// would succeed and write nothing. Such a segment is first written again.
type syncer struct {
	sync func(*os.File) error

	mu     sync.Mutex
	failed *os.File
}

// secure makes the first bytes of a segment durable.
func (s *syncer) secure(file *os.File, bytes int64) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.failed == file {
		if err := rewrite(file, bytes); err != nil {
			return err
		}
		s.failed = nil
	}
	err := s.sync(file)
	if err != nil && !errors.Is(err, os.ErrClosed) {
		s.failed = file
	}
	return err
}

func rewrite(file *os.File, bytes int64) error {
	source, err := os.Open(file.Name())
	if err != nil {
		return err
	}
	_, err = io.CopyN(io.NewOffsetWriter(file, 0), source, bytes)
	return errors.Join(err, source.Close())
}
