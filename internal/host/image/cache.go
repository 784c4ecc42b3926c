package image

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"zoneproof/internal/disk"
)

const (
	programFile  = "zoneproof"
	recordFile   = "unpacked.json"
	recordFormat = 1
)

// record is written once the binary is whole. It spares each start from
// decompressing the layer to check it.
type record struct {
	Format int    `json:"format"`
	Image  string `json:"image"`
	Binary string `json:"binary"`
}

// Cache holds a folder for each image, with its blobs and the binary out of them.
// Either is enough to start a process. Program and Open may be called at any
// time, but Fetch and Prune only by one goroutine.
type Cache struct {
	dir      string
	patience time.Duration
	// unpacking is held while a binary and its record change. It never waits for a source.
	unpacking sync.Mutex
}

// NewCache returns the cache in dir, which need not exist yet.
func NewCache(dir string) *Cache { return &Cache{dir: dir, patience: defaultPatience} }

// Program returns the path of an image's binary, after checking its digest. It
// unpacks a damaged one again, and never uses the network.
func (c *Cache) Program(image string) (string, error) {
	folder, err := c.folder(image)
	if err != nil {
		return "", err
	}
	program, recordPath := filepath.Join(folder, programFile), filepath.Join(folder, recordFile)
	if c.Holds(image, program) {
		return program, nil
	}
	c.unpacking.Lock()
	defer c.unpacking.Unlock()
	if c.Holds(image, program) {
		return program, nil
	}
	layers, err := c.layers(context.Background(), image, nil)
	if err != nil {
		return "", err
	}
	digest, err := unpack(layers, program)
	if err != nil {
		return "", err
	}
	return program, disk.WriteJSON(recordPath, record{Format: recordFormat, Image: digestOf(image), Binary: digest})
}

// Holds reports whether a file is the binary of an image that has been unpacked.
func (c *Cache) Holds(image, path string) bool {
	folder, err := c.folder(image)
	var r record
	return err == nil && disk.ReadJSON(filepath.Join(folder, recordFile), recordFormat, &r) == nil && r.Image == digestOf(image) && verify(path, r.Binary) == nil
}

// Fetch checks all of an image, gets what is missing or damaged from the first
// source that has it, and returns the path of the binary.
func (c *Cache) Fetch(ctx context.Context, image string, sources ...Source) (string, error) {
	_, err := c.layers(ctx, image, nil)
	for i, source := range sources {
		if err == nil || errors.Is(err, ErrUnusable) {
			break
		}
		// The first source's failure is the one that an operator can act on.
		if _, failed := c.layers(ctx, image, source); i == 0 || failed == nil || errors.Is(failed, ErrUnusable) {
			err = failed
		}
	}
	if err != nil {
		return "", fmt.Errorf("fetch: %w", err)
	}
	return c.Program(image)
}

// Prune removes every image but those named, and what a crash left half written.
func (c *Cache) Prune(keep []string) error {
	c.unpacking.Lock()
	defer c.unpacking.Unlock()
	kept := map[string]bool{}
	for _, image := range keep {
		if folder, err := c.folder(image); err == nil {
			kept[filepath.Base(folder)] = true
		}
	}
	folders, _ := os.ReadDir(c.dir) // there is none before the first fetch
	var failures error
	for _, entry := range folders {
		folder := filepath.Join(c.dir, entry.Name())
		if !kept[entry.Name()] {
			failures = errors.Join(failures, os.RemoveAll(folder))
			continue
		}
		files, _ := os.ReadDir(folder) // Fetch reports a folder that can't be read
		for _, file := range files {
			if strings.HasPrefix(file.Name(), ".") {
				failures = errors.Join(failures, os.Remove(filepath.Join(folder, file.Name())))
			}
		}
	}
	return failures
}
