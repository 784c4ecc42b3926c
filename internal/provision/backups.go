package provision

import (
	"errors"
	"io/fs"
	"path/filepath"

	"zoneproof/internal/backup"
	"zoneproof/internal/config"
	"zoneproof/internal/disk"
	"zoneproof/internal/topology"
)

// BackupsOf is the path of the settings in a machine's folder.
func BackupsOf(machine string) string {
	return filepath.Join(Home(filepath.Join(machine, string(config.Host))).Config(), backup.SettingsFile)
}

// WriteBackups has the nodes of every host that Write has made back up.
func WriteBackups(t *topology.Topology, settings backup.Settings, home func(Process) Home) error {
	return forEach(everyProcess(t), func(p Process) error {
		if p.Kind != config.Host {
			return nil
		}
		return settings.Write(filepath.Join(home(p).Config(), backup.SettingsFile))
	})
}

// inheritBackups gives a new authority's folder the settings that the old one's keeps for new machines, if any.
func inheritBackups(dir, oldDir string) error {
	settings, err := backup.ReadSettings(filepath.Join(oldDir, backup.SettingsFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err == nil {
		err = disk.MakeDir(dir)
	}
	if err != nil {
		return err
	}
	return settings.Write(filepath.Join(dir, backup.SettingsFile))
}
