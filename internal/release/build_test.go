package release

import (
	"cmp"
	"context"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const root = "../.."

var writtenBy = flag.String("written-by", "", "a `commit` that stands in for each release")

// releases has the commit of each. Its script in testdata writes the data that later builds must open.
var releases = map[string]string{"0.1.0": "472ba6f83238022faf801acb9f013adbfe3a2533"}

// eachRelease runs a subtest for each release.
func eachRelease(t *testing.T, test func(t *testing.T, commit, script string)) {
	if _, err := os.Stat(filepath.Join(root, ".git")); err != nil {
		t.Skip("releases are built from git's history, which this copy lacks")
	}
	for name, commit := range releases {
		t.Run(name, func(t *testing.T) { test(t, cmp.Or(*writtenBy, commit), filepath.Join("testdata", name+".sql")) })
	}
}

// run returns what a program printed.
func run(t *testing.T, program string, args ...string) string {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 15*time.Minute)
	defer cancel()
	cmd := exec.CommandContext(ctx, program, args...)
	cmd.Stderr = t.Output()
	output, err := cmd.Output()
	require.NoError(t, err, "%s printed %s", cmd, output)
	return strings.TrimSpace(string(output))
}

var building sync.Mutex

// binaryOf builds a commit, unless an earlier run has.
func binaryOf(t *testing.T, commit string) string {
	building.Lock()
	defer building.Unlock()
	commit = run(t, "git", "rev-parse", "--verify", commit+"^{commit}")
	binary, err := filepath.Abs(filepath.Join(root, "bin", "test", "zoneproof-"+commit))
	require.NoError(t, err)
	if _, err := os.Stat(binary); err != nil {
		source, archive := t.TempDir(), filepath.Join(t.TempDir(), "source.tar")
		run(t, "git", "-C", root, "archive", "--output", archive, commit)
		run(t, "tar", "-C", source, "-xf", archive)
		run(t, "go", "build", "-C", source, "-buildvcs=false", "-ldflags=-s", "-o", binary+".new", "./cmd/zoneproof")
		require.NoError(t, os.Rename(binary+".new", binary))
	}
	return binary
}
