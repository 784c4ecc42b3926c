package vouch

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"zoneproof/internal/disk"
	"zoneproof/internal/election"
)

// AncestryFile keeps a seat's election.Ancestry apart from the rest of its state, which release 0.2.0 would rewrite without it.
type AncestryFile struct {
	path string
	// saved is nil unless this process knows what is durable.
	saved *election.Ancestry
}

type storedAncestry struct {
	Format int `json:"format"`
	election.Ancestry
}

// AncestryIn names that of a seat's folder.
func AncestryIn(folder string) *AncestryFile {
	return &AncestryFile{path: filepath.Join(folder, "seat-eras.json")}
}

// Read gives zero if there is no file.
func (f *AncestryFile) Read() (election.Ancestry, error) {
	var stored storedAncestry
	if err := disk.ReadJSON(f.path, format, &stored); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return election.Ancestry{}, fmt.Errorf("%w; without that file and seat.json the node rejoins as one that has lost data", err)
	}
	return stored.Ancestry, nil
}

// Save comes before each save of the state. It writes only a change, so an ordinary election doesn't wait for it.
func (f *AncestryFile) Save(ancestry election.Ancestry) error {
	if f.saved != nil && *f.saved == ancestry {
		return nil
	}
	f.saved = nil
	if err := disk.WriteJSON(f.path, storedAncestry{Format: format, Ancestry: ancestry}); err != nil {
		return err
	}
	f.saved = &ancestry
	return nil
}
