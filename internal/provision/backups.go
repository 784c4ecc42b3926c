package provision

import (
	"path/filepath"

	"zoneproof/internal/backup"
	"zoneproof/internal/config"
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
