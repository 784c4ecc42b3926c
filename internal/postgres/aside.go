package postgres

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// A seat deletes nothing that may be the last good copy of a write (rule 9). It sets
// that aside, in a numbered folder, until the shard is whole on verified copies.
const (
	asideDir = "aside"

	// These end the folders' names.
	asideData  = "-data"
	asideFiles = "-files"
)

// Aside lists what has been set aside, the oldest first. It may be called at any time.
func (i *Instance) Aside() (names []string) {
	entries, _ := os.ReadDir(i.ws.Path(asideDir)) // what can't be listed is kept
	for _, entry := range entries {
		names = append(names, filepath.Join(asideDir, entry.Name()))
	}
	return names
}

// Forget deletes what Aside has listed. It may be called at any time.
func (i *Instance) Forget(names []string) error { return i.remove(names...) }

// dataAside lists the data directories among those.
func (i *Instance) dataAside() []string {
	return slices.DeleteFunc(i.Aside(), func(name string) bool { return !strings.HasSuffix(name, asideData) })
}

// nextAside returns a name that is not in use.
func (i *Instance) nextAside(kind string) (string, error) {
	last := 0
	for _, name := range i.Aside() {
		var number int
		_, _ = fmt.Sscanf(filepath.Base(name), "%d", &number) // an operator may have left something here
		last = max(last, number)
	}
	return fmt.Sprintf("%s/%06d%s", asideDir, last+1, kind), i.makeDir(asideDir)
}

func (i *Instance) makeDir(name string) error {
	if err := os.Mkdir(i.ws.Path(name), 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return syncPath(i.ws.Path(filepath.Dir(name)))
}

// setAside keeps a data directory. Of several it keeps the first and the last, or a seat that
// copies again and again would fill its disk. Those between came from a leader, which
// held every acknowledged write, and gave way to a later leader's.
func (i *Instance) setAside(dir string) error {
	earlier := i.dataAside()
	name, err := i.nextAside(asideData)
	if err == nil {
		err = i.rename(dir, name)
	}
	if err != nil {
		return err
	}
	i.ws.log.Info("set the old data aside until the shard is whole", "in", i.ws.Path(name))
	return i.remove(earlier[min(1, len(earlier)):]...)
}

// abandonRewind keeps the data of a Rewind that didn't finish, marked so that no page is taken from it.
func (i *Instance) abandonRewind() error {
	if !i.exists(rewindingDir) {
		return nil
	}
	err := i.writeDurably(filepath.Join(rewindingDir, doubtFile), "")
	if err == nil {
		err = i.setAside(rewindingDir)
	}
	if err != nil { // both other seats held the epoch, and this one may need the room
		i.ws.log.Warn("cannot set half-rewound data aside", "err", err)
	}
	return i.remove(rewindingDir)
}

// setFilesAside moves files of one folder, in the order given, and returns where they are.
func (i *Instance) setFilesAside(dir string, files []string) (string, error) {
	name, err := i.nextAside(asideFiles)
	if err == nil {
		err = i.makeDir(name)
	}
	for _, file := range files {
		if err == nil {
			err = os.Rename(i.ws.Path(dir, file), i.ws.Path(name, file))
		}
	}
	if err != nil {
		return "", err
	}
	return name, errors.Join(syncPath(i.ws.Path(name)), syncPath(i.ws.Path(dir)))
}

// finishSwap completes an Adopt that a crash or an error has cut short.
func (i *Instance) finishSwap() error {
	if !i.exists(replacedDir) {
		return nil
	}
	if !i.HasData() && i.exists(copyDir) {
		if err := i.rename(copyDir, dataDir); err != nil {
			return err
		}
	}
	return i.setAside(replacedDir)
}
