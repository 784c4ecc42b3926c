package pgtest

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// QueueExtension gives an extension_control_path that has the extension queue. That keeps its users' rows in
// the table jobs, beside one of its own, and has another such table that they can only read.
func QueueExtension(t testing.TB) string {
	top, err := os.MkdirTemp("", "extensions") // which PostgreSQL's user can read
	require.NoError(t, err)
	t.Cleanup(func() { _ = os.RemoveAll(top) })
	require.NoError(t, os.Chmod(top, 0o755))
	require.NoError(t, os.Mkdir(filepath.Join(top, "extension"), 0o755))
	for name, text := range map[string]string{
		"queue.control": "default_version = '1'\n",
		"queue--1.sql": `CREATE TABLE jobs (id serial PRIMARY KEY, body text); INSERT INTO jobs VALUES (0, 'its own'); GRANT ALL ON jobs, jobs_id_seq TO PUBLIC;
			CREATE TABLE kinds (name text); GRANT SELECT ON kinds TO PUBLIC;
			SELECT pg_extension_config_dump('jobs', 'WHERE id > 0'); SELECT pg_extension_config_dump('jobs_id_seq', ''); SELECT pg_extension_config_dump('kinds', '')`,
	} {
		require.NoError(t, os.WriteFile(filepath.Join(top, "extension", name), []byte(text), 0o644))
	}
	return top + ":$system"
}
