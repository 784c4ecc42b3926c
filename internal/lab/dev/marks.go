package dev

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
)

// The nodes' run folders stand in for /run. A node writes its mark there before
// each WAL send, so while the cluster runs they are in memory, behind a link.
// While it is down they are in its folder, so that removing that leaves nothing.
// A move that is interrupted loses the marks, which is no worse than a reboot.
const (
	runFolder = "run"
	memoryDir = "/dev/shm"
)

func (c *Cluster) runPath() string { return filepath.Join(c.dir, runFolder) }

func (c *Cluster) runDir(m member) string { return string(m.In(c.runPath())) }

// loadMarks moves the run folders into memory, without the marks of an earlier boot.
func (c *Cluster) loadMarks() error {
	_, rebooted, err := c.readRoster()
	if err := errors.Join(err, c.storeMarks()); err != nil {
		return err
	}
	if rebooted {
		err = os.RemoveAll(c.runPath())
	}
	if err := errors.Join(err, os.MkdirAll(c.runPath(), 0o700)); err != nil {
		return err
	}
	memory, err := os.MkdirTemp(memoryDir, "zoneproof-")
	if err != nil {
		return nil // they work from the disk too
	}
	if err := os.CopyFS(memory, os.DirFS(c.runPath())); err != nil {
		return errors.Join(fmt.Errorf("move the marks to %s: %w", memory, err), os.RemoveAll(memory))
	}
	return errors.Join(os.RemoveAll(c.runPath()), os.Symlink(memory, c.runPath()))
}

// storeMarks moves the run folders of a stopped cluster back into its folder.
func (c *Cluster) storeMarks() error {
	memory, _ := os.Readlink(c.runPath())
	if filepath.Dir(memory) != memoryDir {
		return nil
	}
	if _, err := os.Stat(memory); errors.Is(err, fs.ErrNotExist) {
		return os.Remove(c.runPath())
	}
	staged := c.runPath() + ".new"
	if err := errors.Join(empty(staged), os.CopyFS(staged, os.DirFS(memory))); err != nil {
		return fmt.Errorf("move the marks from %s: %w", memory, err)
	}
	return errors.Join(os.Remove(c.runPath()), os.Rename(staged, c.runPath()), os.RemoveAll(memory))
}
