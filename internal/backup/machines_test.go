package backup_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/backup"
	"zoneproof/internal/control/controltest"
	"zoneproof/internal/provision"
)

func TestANewMachineGetsTheSettingsOfBackups(t *testing.T) {
	t.Parallel()
	place := t.TempDir()
	site := controltest.Start(t, controltest.Options{Shards: 1, InitFlags: []string{"--backups", place}})
	require.Eventually(t, func() bool {
		status, err := site.Client.Status(t.Context())
		return err == nil && status.Active && status.Cluster != nil && status.Cluster.Backups != nil && status.Cluster.Backups.Newest != 0
	}, controltest.Patience, 100*time.Millisecond)
	authority := filepath.Join(site.Dir, provision.AuthorityDir)
	add := func(folder string) (string, error) {
		return controltest.Operate(site.Binary, filepath.Join(site.Dir, provision.OperatorDir),
			"machine", "add", site.Machine(1, 9), "--zone", "b", "--room", "1", "--dir", folder, "--authority", authority)
	}
	folder := filepath.Join(t.TempDir(), "new")
	said, err := add(folder)
	require.NoError(t, err, said)
	settings, err := backup.ReadSettings(provision.BackupsOf(folder))
	require.NoError(t, err)
	require.Equal(t, place, settings.Place)

	path := filepath.Join(authority, backup.SettingsFile)
	for _, spoil := range []func(string) error{backup.Settings{Place: t.TempDir()}.Write, os.Remove} {
		require.NoError(t, spoil(path))
		said, err = add(folder + "2")
		require.Error(t, err)
		require.Contains(t, said+err.Error(), "the new machine would not")
	}
}
