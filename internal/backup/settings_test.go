package backup_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"zoneproof/internal/backup"
)

func TestSettingsAreReadAsWrittenOrRefused(t *testing.T) {
	read := func(text string) (backup.Settings, error) {
		path := filepath.Join(t.TempDir(), backup.SettingsFile)
		require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
		return backup.ReadSettings(path)
	}
	const written = `{"format": 1, "place": "/mnt/café", "public_key": "age1pq1"}` + "\r\n"
	wide, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(written)
	require.NoError(t, err)
	for _, text := range []string{written, "\ufeff" + written, wide} {
		settings, err := read(text)
		require.NoError(t, err)
		require.Equal(t, backup.Settings{Place: "/mnt/café", PublicKey: "age1pq1"}, settings)
	}

	_, err = read(strings.Replace(written, "public_key", "public-key", 1))
	require.ErrorContains(t, err, `unknown field "public-key"`)
	_, err = read(`{"format": 2, "later": true}`)
	require.ErrorContains(t, err, "has format 2")
}
