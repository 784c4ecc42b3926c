package release

import (
	"cmp"
	"context"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/node/schema"
)

const root = "../.."

var writtenBy = flag.String("written-by", "", "a `commit` that stands in for each release")

// release is a commit that users have run. Its script in testdata writes the data that later builds must open.
type release struct {
	name, commit string
	revision     int // of its shards' SQL
}

var releases = []release{
	{"0.1.0", "472ba6f83238022faf801acb9f013adbfe3a2533", 1},
	{"0167ef1", "0167ef17fa0f5ffabd20af761815176a981ec989", 2},
	{"0.2.0", "db2dfe5c6ad4bb3128ed7eb20fd926e927616ad3", 3},
	{"0.3.0", "a36dd9d60fe308a8d6d99e0a4044d689725af3a9", 4},
	{"0.3.1", "af828e42a11dbfe481feb482364b0c458b467b4b", 5},
	{"0.4.0", "e48385d066d4223dc99bd0f160d80470901e3e25", 6},
}

// previous is the release that this build runs beside.
func previous() release { return releases[len(releases)-1] }

// release031 is the last that had no roles' limits, notifications or growth from one shard.
var release031 = releases[4]

// Only the newest heading may lack a commit, so the first change after a release has to list that.
func TestEveryEarlierReleaseIsTested(t *testing.T) {
	headings := captures(`(?m)^## (\d\S+)`, texts(t, tree, "CHANGELOG.md")["CHANGELOG.md"])
	for _, name := range headings[1:] {
		require.True(t, slices.ContainsFunc(releases, func(r release) bool { return r.name == name }), "releases lacks %s", name)
	}
	require.Contains(t, []int{schema.Revision - 1, schema.Revision}, previous().revision)
}

func (r release) script() string { return filepath.Join("testdata", r.name+".sql") }

func requireHistory(t *testing.T) {
	if _, err := os.Stat(filepath.Join(root, ".git")); err != nil {
		t.Skip("releases are built from git's history, which this copy lacks")
	}
}

// eachRelease runs a subtest for each release.
func eachRelease(t *testing.T, test func(*testing.T, release)) { eachSince(t, 1, test) }

// eachUpgradable runs a subtest for each release that this build runs beside.
func eachUpgradable(t *testing.T, test func(*testing.T, release)) {
	eachSince(t, schema.Revision-1, test)
}

// candidates are the releases. With -written-by they include the changelog's newest, which can't be listed before it has a commit.
func candidates(t *testing.T) []release {
	if newest := newestRelease(t); *writtenBy != "" && newest != previous().name {
		return append(slices.Clone(releases), release{name: newest, revision: schema.Revision})
	}
	return releases
}

func newestRelease(t *testing.T) string {
	return captures(`(?m)^## (\d\S+)`, texts(t, tree, "CHANGELOG.md")["CHANGELOG.md"])[0]
}

func eachSince(t *testing.T, revision int, test func(*testing.T, release)) {
	requireHistory(t)
	for _, r := range candidates(t) {
		if r.commit = cmp.Or(*writtenBy, r.commit); r.revision >= revision {
			t.Run(r.name, func(t *testing.T) { test(t, r) })
		}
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
