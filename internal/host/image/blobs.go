package image

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"time"

	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/renameio/v2"

	"zoneproof/internal/disk"
)

const (
	maxManifestBytes = 4 << 20
	// maxImageBytes bounds an image's layers together, and each of them unpacked.
	maxImageBytes = 1 << 30
	// A source that sends nothing for this long counts as down.
	defaultPatience = 10 * time.Second
)

var errStalled = errors.New("it does not answer")

// Blob is one part of an image.
type Blob struct {
	Image  string `json:"image"`
	Digest string `json:"digest"`
	// Manifest is set for a manifest or an index, which registries keep apart.
	Manifest bool `json:"-"`
}

// Source has blobs. A read from one ends when ctx does.
type Source interface {
	Open(ctx context.Context, blob Blob) (io.ReadCloser, error)
}

func parseDigest(digest string) (v1.Hash, error) {
	hash, err := v1.NewHash(digest)
	if err != nil || hash.Algorithm != "sha256" {
		return hash, fmt.Errorf("%q is not a SHA-256 digest", digest)
	}
	return hash, nil
}

func digestOf(image string) string {
	_, digest, _ := strings.Cut(image, "@")
	return digest
}

// folder is where the cache keeps all of an image.
func (c *Cache) folder(image string) (string, error) {
	hash, err := parseDigest(digestOf(image))
	return filepath.Join(c.dir, hash.Hex), err
}

func (c *Cache) path(blob Blob) (string, error) {
	folder, err := c.folder(blob.Image)
	hash, invalid := parseDigest(blob.Digest)
	return filepath.Join(folder, hash.Hex), cmp.Or(err, invalid)
}

// Open implements Source, for other machines. They check what they get.
func (c *Cache) Open(_ context.Context, blob Blob) (io.ReadCloser, error) {
	path, err := c.path(blob)
	if err != nil {
		return nil, err
	}
	return os.Open(path)
}

// obtain returns the path of a blob that matches its digest. If the cache has
// none, it takes at most limit bytes from the source, unless that is nil.
func (c *Cache) obtain(ctx context.Context, blob Blob, limit int64, source Source) (string, error) {
	path, err := c.path(blob)
	if err != nil {
		return "", err
	}
	if err := verify(path, blob.Digest); err == nil || source == nil {
		return path, err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	watchdog := time.AfterFunc(c.patience, func() { cancel(errStalled) })
	defer watchdog.Stop()
	content, err := source.Open(ctx, blob)
	if err != nil {
		return "", cmp.Or(context.Cause(ctx), err)
	}
	defer func() { _ = content.Close() }() // the digest says whether all of it came
	progress := writerFunc(func() { watchdog.Reset(c.patience) })
	if _, err := save(path, 0o600, io.TeeReader(io.LimitReader(content, limit), progress), blob.Digest); err != nil {
		return "", cmp.Or(context.Cause(ctx), err)
	}
	return path, nil
}

// writerFunc is called for each write, and discards it.
type writerFunc func()

func (w writerFunc) Write(p []byte) (int, error) {
	w()
	return len(p), nil
}

// save replaces a file atomically and durably, and returns its digest. If one is
// expected, content with another is not kept.
func save(path string, mode os.FileMode, content io.Reader, expected string) (string, error) {
	folder := filepath.Dir(path)
	if err := os.MkdirAll(folder, 0o700); err != nil {
		return "", err
	}
	pending, err := renameio.NewPendingFile(path, renameio.WithTempDir(folder), renameio.WithStaticPermissions(mode))
	if err != nil {
		return "", err
	}
	defer func() { _ = pending.Cleanup() }() // Prune removes what this can't
	got, _, err := v1.SHA256(io.TeeReader(content, pending))
	if err != nil {
		return "", err
	}
	if expected != "" && got.String() != expected {
		return "", fmt.Errorf("what was sent for %s does not match that digest", expected)
	}
	if err := pending.CloseAtomicallyReplace(); err != nil {
		return "", err
	}
	return got.String(), errors.Join(disk.SyncDir(folder), disk.SyncDir(filepath.Dir(folder)))
}

func verify(path, digest string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	got, _, err := v1.SHA256(file)
	if err == nil && got.String() != digest {
		err = fmt.Errorf("%s is damaged: it does not match its digest", path)
	}
	return errors.Join(err, file.Close())
}
