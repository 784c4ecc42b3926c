package release

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/dev/devtest"
)

func TestPackagesHoldTheProgramItsUnitsAndCompletion(t *testing.T) {
	t.Parallel()
	built := strings.Fields(run(t, root+"/scripts/dist", devtest.Binary(t), t.TempDir()))
	require.Len(t, built, 2)
	tarball, debian := t.TempDir(), t.TempDir()
	run(t, "tar", "-C", tarball, "--strip-components=1", "-xf", built[0])
	run(t, "dpkg-deb", "--extract", built[1], debian)

	version := newestRelease(t)
	assert.Equal(t, version, run(t, "dpkg-deb", "--field", built[1], "Version"))
	assert.FileExists(t, "testdata/"+version+".sql", "each release's data is tested")
	for line := range strings.Lines(run(t, "dpkg-deb", "--contents", built[1])) {
		assert.Regexp(t, `^[-d]rw.r-.r-. root/root `, line)
	}

	for _, prefix := range []string{tarball, filepath.Join(debian, "usr")} {
		assert.Equal(t, "zoneproof version "+version, run(t, filepath.Join(prefix, "bin/zoneproof"), "--version"))
		checkLinks(t, os.DirFS(filepath.Join(prefix, "share/doc/zoneproof")))
		for path, text := range map[string]string{
			"lib/systemd/system/zoneproof-front-door.service": "ExecStart=haproxy ",
			"lib/systemd/system/zoneproof-door.service":       "ExecStart=zoneproof door ",
			"lib/systemd/system/zoneproof-host.service":       "ExecStart=zoneproof host ",
			"lib/systemd/system/zoneproof-control@.service":   "ExecStart=zoneproof control ",
			"lib/systemd/system/zoneproof-metadata@.service":  "ExecStart=etcd",
			"share/bash-completion/completions/zoneproof":     "__start_zoneproof",
			"share/fish/vendor_completions.d/zoneproof.fish":  "complete -c zoneproof",
			"share/zsh/*/_zoneproof":                          "#compdef zoneproof",
			"share/doc/zoneproof/docs/operations.md":          "# Operations",
			"share/doc/zoneproof/packaging/alerts.yml":        "alert:",
		} {
			found, _ := filepath.Glob(filepath.Join(prefix, path)) // the patterns are valid
			require.Len(t, found, 1, path)
			content, err := os.ReadFile(found[0])
			require.NoError(t, err)
			assert.Contains(t, string(content), text, path)
		}
	}
}

func TestVersionNamesTheCommit(t *testing.T) {
	t.Parallel()
	if _, err := os.Stat(root + "/.git"); err != nil {
		t.Skip("not a git checkout")
	}
	binary := filepath.Join(t.TempDir(), "zoneproof")
	run(t, "make", "-C", root, "binary", "BINARY="+binary)
	assert.Contains(t, run(t, binary, "--version"), "(commit "+run(t, "git", "-C", root, "rev-parse", "HEAD")[:12])
}
