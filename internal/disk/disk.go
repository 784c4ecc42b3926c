// Package disk keeps small documents so that a crash leaves the old or the new.
package disk

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/google/renameio/v2"
	"golang.org/x/sys/unix"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// WriteJSON replaces the file at path, and returns once that is durable.
func WriteJSON(path string, document any) error {
	encoded, err := json.MarshalIndent(document, "", "  ")
	if err != nil {
		return fmt.Errorf("encode %s: %w", path, err)
	}
	return WriteFile(path, append(encoded, '\n'))
}

// WriteFile is WriteJSON for any content. Only the file's owner can read it.
func WriteFile(path string, content []byte) error {
	dir := filepath.Dir(path)
	if err := renameio.WriteFile(path, content, 0o600, renameio.WithTempDir(dir)); err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	return SyncDir(dir)
}

// ReadText reads a file that a person may have saved, and obeys its byte order mark.
func ReadText(path string) ([]byte, error) {
	text, err := os.ReadFile(path)
	if err == nil {
		text, _, err = transform.Bytes(unicode.BOMOverride(transform.Nop), text)
	}
	return text, err
}

// ReadJSON reads a document whose "format" field must be the given version.
func ReadJSON(path string, format int, document any) error {
	encoded, err := ReadText(path)
	if err != nil {
		return err
	}
	var header struct{ Format int }
	if err := json.Unmarshal(encoded, &header); err != nil {
		return fmt.Errorf("%s is damaged: %w", path, err)
	}
	if header.Format != format {
		return fmt.Errorf("%s has format %d: this release reads format %d", path, header.Format, format)
	}
	if err := json.Unmarshal(encoded, document); err != nil {
		return fmt.Errorf("%s is damaged: %w", path, err)
	}
	return nil
}

// MakeDir durably makes a private folder, and its parents, unless they are there.
func MakeDir(path string) error {
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	parent := filepath.Dir(filepath.Clean(path))
	if err := MakeDir(parent); err != nil {
		return err
	}
	if err := os.Mkdir(path, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return SyncDir(parent)
}

// SyncDir makes a folder's creations, renames and removals durable.
func SyncDir(path string) error {
	dir, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

// HasChecksums says that a folder's file system checks each block that it reads against a sum which it keeps elsewhere.
// It then gives an error for a write that its disk has lost, and not the old block.
func HasChecksums(path string) bool {
	const zfs, noCopyOnWrite = 0x2FC12FC1, 0x00800000
	dir, err := os.Open(path)
	if err != nil {
		return false
	}
	defer func() { _ = dir.Close() }()
	var system unix.Statfs_t
	flags, _ := unix.IoctlGetUint32(int(dir.Fd()), unix.FS_IOC_GETFLAGS) // not every file system has any
	return unix.Fstatfs(int(dir.Fd()), &system) == nil && flags&noCopyOnWrite == 0 &&
		slices.Contains([]int64{unix.BTRFS_SUPER_MAGIC, unix.BCACHEFS_SUPER_MAGIC, zfs}, system.Type)
}
