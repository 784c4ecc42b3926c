package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/backup"
)

func TestANodeFindsTheBackupsOfAHostThatNamesNone(t *testing.T) {
	for named, want := range map[string]string{"": "/srv/host/config/backups.json", "/etc/backups.json": "/etc/backups.json"} {
		t.Setenv(backup.SettingsVariable, named)
		path, err := backupsOfNode("/srv/node-3b/config")
		require.NoError(t, err)
		require.Equal(t, want, path)
	}
}
