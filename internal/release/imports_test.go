package release

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

// What routers and their callers share lives below both, so that a caller is built without a router.
func TestCallersOfRoutersDoNotImportThem(t *testing.T) {
	t.Parallel()
	for _, caller := range []string{"changes/consumer", "control/api", "control/decide", "host", "node"} {
		imports := strings.Fields(run(t, "go", "list", "-deps", "zoneproof/internal/"+caller))
		assert.Contains(t, imports, "zoneproof/internal/"+caller)
		for _, path := range imports {
			assert.False(t, strings.HasPrefix(path, "zoneproof/internal/router"), "%s depends on %s", caller, path)
		}
	}
}
