package copier

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"zoneproof/internal/disk"
	"zoneproof/internal/postgres/datadir"
	"zoneproof/internal/postgres/relfile"
	"zoneproof/internal/postgres/workspace"
	"zoneproof/internal/wal"
)

const (
	// A draft of format 1 may hold stale pages.
	format    = 2
	walFolder = "pg_wal/"
)

var stateFile = datadir.PrivateFile("draft")

// IsResumable says that a folder holds an unfinished copy that a later try may go on with.
func IsResumable(dir datadir.Dir) bool {
	_, err := os.Stat(dir.Path(stateFile))
	return err == nil
}

// Forget undoes that.
func Forget(dir datadir.Dir) error { return os.RemoveAll(dir.Path(stateFile)) }

// state is what a later try needs. All that it names is durable before it is.
type state struct {
	Format int    `json:"format"`
	System uint64 `json:"system"`
	Era    string `json:"era"`
	// Start is where replay begins, and Checkpoint is where that checkpoint's record does.
	Start      wal.Position `json:"start"`
	Checkpoint wal.LSN      `json:"checkpoint"`
	// Owed is the most WAL that any page can know of. A primary whose log lacks some of that has no use for them.
	Owed wal.Position `json:"owed"`
	// WAL is the start of the first segment that is lacking.
	WAL   wal.LSN         `json:"wal"`
	Files map[string]held `json:"files"`
}

// held is the start of a file.
type held struct {
	Bytes int64 `json:"bytes"`
	// Sound is as in Copy.Sound.
	Sound uint32 `json:"sound"`
}

// draft is the folder of a copy at work. One goroutine adds files to it, while another adds WAL and saves.
type draft struct {
	ws     *workspace.Workspace
	folder string
	dir    datadir.Dir
	state
	// bytes adds up Files.
	bytes int64

	// mu is held to change Files, and guards unsynced.
	mu       sync.Mutex
	unsynced []string
}

func (d *draft) load() bool {
	return disk.ReadJSON(d.dir.Path(stateFile), format, &d.state) == nil && d.Files != nil
}

func (d *draft) begin(log datadir.Log, era string) error {
	d.bytes, d.unsynced, d.state = 0, nil, state{
		Format: format, System: log.System, Start: wal.Position{Epoch: log.Checkpoint.Epoch, LSN: log.Redo}, Checkpoint: log.Checkpoint.LSN,
		Era: era, WAL: log.Redo.SegmentStart(), Files: map[string]held{},
	}
	if err := errors.Join(Forget(d.dir), d.ws.Remove(d.folder)); err != nil {
		return err
	}
	return d.makeFolders(".", walFolder, filepath.Dir(stateFile))
}

// resume undoes all that was written after the state.
func (d *draft) resume(log datadir.Log) error {
	if d.System != log.System || !log.History[:len(log.History)-1].Contains(d.Owed, log.End.Epoch) {
		return fmt.Errorf("its pages may owe to %s, which this primary's log lacks", d.Owed)
	}
	sizes := map[string]int64{}
	for path, held := range d.Files {
		sizes[path] = held.Bytes
		d.bytes += held.Bytes
	}
	for start := d.Start.LSN.SegmentStart(); start < d.WAL; start += wal.SegmentBytes {
		sizes[segmentPath(log, start)] = wal.SegmentBytes
	}
	err := fs.WalkDir(os.DirFS(d.dir.Path("")), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || path == stateFile {
			return err
		}
		size, wanted := sizes[path]
		if info, err := entry.Info(); err != nil || !wanted || info.Size() < size {
			return errors.Join(err, os.Remove(d.dir.Path(path)))
		}
		delete(sizes, path)
		return os.Truncate(d.dir.Path(path), size)
	})
	if err == nil && len(sizes) > 0 {
		err = fmt.Errorf("%d of its files are missing or cut short", len(sizes))
	}
	return errors.Join(err, os.RemoveAll(d.dir.Path("pg_replslot"))) // PostgreSQL doesn't start with a slot's folder empty
}

func segmentPath(log datadir.Log, start wal.LSN) string {
	return walFolder + wal.SegmentName(log.History.EpochAt(start+wal.SegmentBytes-1, log.End.Epoch), start)
}

// makeFolders takes parents first.
func (d *draft) makeFolders(paths ...string) error {
	for _, path := range paths {
		if err := errors.Join(os.MkdirAll(d.dir.Path(path), 0o700), d.ws.HandOver(filepath.Join(d.folder, path))); err != nil {
			return err
		}
	}
	return nil
}

// lacking has a piece even for a file that is empty.
func (d *draft) lacking(files []entry) (pieces []piece) {
	for _, file := range files {
		held, begun := d.Files[file.path]
		for offset := held.Bytes; offset < file.bytes || !begun; offset, begun = offset+pieceBytes, true {
			pieces = append(pieces, piece{Path: file.path, Offset: offset})
		}
	}
	return pieces
}

// put adds to a file. It ignores what follows a short piece: the WAL has whatever the file has gained since that was read.
func (d *draft) put(at piece, content []byte) error {
	file := d.Files[at.Path]
	if content == nil || at.Offset != file.Bytes {
		return nil
	}
	if place, isPaged := at.place(); isPaged {
		content = content[:len(content)/relfile.PageBytes*relfile.PageBytes]
		for page := range slices.Chunk(relfile.Page(content), relfile.PageBytes) {
			if place.Index == file.Sound && !page.IsNew() && page.IsSoundAt(place) {
				file.Sound++
			}
			place.Index++
		}
	}
	if err := d.write(at, content); err != nil {
		return err
	}
	file.Bytes += int64(len(content))
	d.bytes += int64(len(content))
	d.mu.Lock()
	defer d.mu.Unlock()
	d.Files[at.Path] = file
	return nil
}

func (d *draft) write(at piece, content []byte) error {
	err := at.write(d.dir, content)
	d.mu.Lock()
	d.unsynced = append(d.unsynced, at.Path)
	d.mu.Unlock()
	return errors.Join(err, d.ws.HandOver(filepath.Join(d.folder, at.Path)))
}

// snapshot has only the larger main forks. The rest are not worth a sync, and the WAL doesn't cover them all.
func (d *draft) snapshot() map[string]held {
	d.mu.Lock()
	files := maps.Clone(d.Files)
	d.mu.Unlock()
	maps.DeleteFunc(files, func(path string, held held) bool { return held.Bytes < pieceBytes || !mainFork.MatchString(path) })
	return files
}

// save syncs a snapshot's files and the WAL. It need sync no folder, since resume notices a missing file.
func (d *draft) save(files map[string]held, owed wal.Position) error {
	var due []string
	d.mu.Lock()
	d.unsynced = slices.DeleteFunc(d.unsynced, func(path string) bool {
		_, isDue := files[path]
		if isDue = isDue || strings.HasPrefix(path, walFolder); isDue {
			due = append(due, path)
		}
		return isDue
	})
	saved := d.state
	d.mu.Unlock()
	for _, path := range slices.Compact(due) {
		if err := workspace.Sync(d.dir.Path(path)); err != nil {
			return err
		}
	}
	saved.Files, saved.Owed = files, owed
	text, err := json.Marshal(saved)
	if err != nil {
		return err
	}
	return d.dir.WriteFile(stateFile, text)
}
