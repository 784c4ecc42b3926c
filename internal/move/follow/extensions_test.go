package follow

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/dev"
	"zoneproof/internal/lab/dev/devtest"
	"zoneproof/internal/postgres/pgtest"
)

func TestNoMoveLeavesAnExtensionsRowsBehind(t *testing.T) {
	t.Parallel()
	source, path := startStock(t).URL, pgtest.QueueExtension(t)
	psql(t, source, "SET extension_control_path = '"+path+"'; CREATE EXTENSION queue; CREATE TABLE venues (id int PRIMARY KEY); INSERT INTO jobs DEFAULT VALUES")
	settings := map[string]string{"zoneproof.allowed_extensions": "queue", "extension_control_path": path}
	f := newFollow(t, source, devtest.Start(t, dev.Options{Routers: 1, Settings: settings}).Steady().URL(0))
	require.ErrorContains(t, f.CutOver(t.Context()), "An extension keeps rows in public.jobs")
	psql(t, source, "DELETE FROM jobs WHERE id > 0")
	require.NoError(t, f.CutOver(t.Context()))
}
