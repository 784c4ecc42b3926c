package postgres

import (
	"errors"
	"os"
	"strings"

	"zoneproof/internal/wal"
)

// keptDir has this seat's version of each page in which it has differed from both peers, since any
// write replaces that in the data. A page lies at its own offset, in a file that is named after its
// own and is otherwise blank. Only an operator deletes these.
const keptDir = string(Kept)

// Keep saves some pages of a span. It never replaces one that it has saved before, and may be called at any time.
func (i *Instance) Keep(span Span, pages []uint32) error {
	const spare = 64 << 20
	if err := i.CheckFree(spare); err != nil {
		return err
	}
	byFile := map[string][]place{}
	for _, index := range pages {
		at, err := span.place(index)
		if err != nil {
			return err
		}
		byFile[at.path] = append(byFile[at.path], at)
	}
	for path, places := range byFile {
		if err := i.keepIn(strings.ReplaceAll(path, "/", "-"), places); err != nil {
			return err
		}
	}
	return nil
}

// keepIn makes the file even if each page is missing, since that may be the right version.
func (i *Instance) keepIn(name string, places []place) (err error) {
	if err := i.makeDir(keptDir); err != nil {
		return err
	}
	file, err := os.OpenFile(i.ws.Path(keptDir, name), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Sync(), file.Close(), syncPath(i.ws.Path(keptDir))) }()
	for _, at := range places {
		own, err := i.readPage(dataDir, at)
		kept, unread := i.readPage(keptDir, place{relationFile{path: name}, at.index})
		if err = errors.Join(err, unread); err == nil && !wal.IsBlank(own) && wal.IsBlank(kept) {
			_, err = file.WriteAt(own, at.offset())
		}
		if err != nil {
			return err
		}
	}
	return nil
}
