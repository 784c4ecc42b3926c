package store

import (
	"context"
	"errors"
	"io/fs"
	"net/http"
	"time"

	"github.com/minio/minio-go/v7"

	"zoneproof/internal/chans"
)

// The pauses double, and so add up to about 8 s.
const readRetries, firstPause = 5, 250 * time.Millisecond

// read is within for a request that may be repeated.
func (s *Store) read(ctx context.Context, limit time.Duration, name string, request func(ctx context.Context, whole string) error) error {
	for retry := 0; ; retry++ {
		err := s.within(ctx, limit, name, request)
		if err == nil || retry == s.retries || isAnswer(err) || !chans.Sleep(ctx, firstPause<<retry) {
			return err
		}
	}
}

// isAnswer says that the storage works, and would say the same again.
func isAnswer(err error) bool {
	if response, ok := errors.AsType[minio.ErrorResponse](err); ok {
		return response.StatusCode == http.StatusForbidden || response.StatusCode == http.StatusNotFound
	}
	return errors.Is(err, ErrMissing) || errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission)
}
