package config

import (
	"path/filepath"

	"zoneproof/internal/disk"
)

const (
	charterFile   = "charter.json"
	charterFormat = 1
)

// Charter is what init leaves on a node's new disk. It is the explicit consent
// that three empty disks need to form a shard (rule 11), and it says who owns
// the database. A disk that is emptied later has none.
type Charter struct {
	Format int    `json:"format"`
	Owner  string `json:"owner"`
	// Verifier is the owner's SCRAM-SHA-256 secret, as pg_authid stores it.
	Verifier string `json:"verifier"`
}

// CharterPath is where a data folder keeps its charter.
func CharterPath(dataDir string) string { return filepath.Join(dataDir, charterFile) }

// WriteCharter puts a charter into a node's data folder.
func WriteCharter(dataDir, owner, verifier string) error {
	return disk.WriteJSON(CharterPath(dataDir), Charter{Format: charterFormat, Owner: owner, Verifier: verifier})
}

// ReadCharter reads a data folder's charter.
func ReadCharter(dataDir string) (charter Charter, err error) {
	err = disk.ReadJSON(CharterPath(dataDir), charterFormat, &charter)
	return charter, err
}
