package scenario

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// list returns a field of "go list" for the packages.
func list(t *testing.T, field string, packages ...string) []string {
	output, err := exec.Command("go", append([]string{"list", "-f", `{{join .` + field + ` "\n"}}`}, packages...)...).Output()
	require.NoError(t, err)
	paths := strings.Fields(string(output))
	require.NotEmpty(t, paths)
	return paths
}

func TestServingImportsNothingThatMayBeDown(t *testing.T) {
	for _, path := range list(t, "Deps", "zoneproof/internal/node", "zoneproof/internal/router") {
		assert.NotRegexp(t, `^zoneproof/internal/(lab|control|host)(/|$)|etcd|containerregistry|oras|containerd|docker`, path,
			"nodes and routers must serve without the control plane, its store and the registry, and hold no fault injection")
	}
}

func TestTheProductImportsNothingFromTheLab(t *testing.T) {
	output, err := exec.Command("go", "list", "zoneproof/internal/...").Output()
	require.NoError(t, err)
	notProduct := regexp.MustCompile(`^zoneproof/internal/lab/|test$`)
	for _, path := range list(t, "Deps", slices.DeleteFunc(strings.Fields(string(output)), notProduct.MatchString)...) {
		assert.NotContains(t, path, "zoneproof/internal/lab/", "the lab makes faults and loads, and only commands and tests may use it")
	}
}

// A seed replays a simulated failure only if the machine has no other input.
func TestElectionImportsNoIO(t *testing.T) {
	const internal = "zoneproof/internal/"
	own := []string{internal + "election", internal + "election/preference", internal + "election/roster"}
	pure := append([]string{"cmp", "errors", "fmt", "maps", "slices", "strings", "time", internal + "wal"}, own...)
	// Three of those could still reach a clock, a terminal or a file.
	impure := regexp.MustCompile(`(?m)\b(time\.(Now|Since|Until|Sleep|After|Tick|New)|fmt\.(Print|Scan)|wal\.Dir)|^\s*go `)
	for _, path := range own {
		assert.Subset(t, pure, list(t, "Imports", path), path)
		for _, name := range list(t, "GoFiles", path) {
			source, err := os.ReadFile(filepath.Join("..", strings.TrimPrefix(path, internal), name))
			require.NoError(t, err)
			assert.Empty(t, impure.FindAllString(string(source), -1), name)
		}
	}
}
