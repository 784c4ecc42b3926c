package release

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/dev/devtest"
	"zoneproof/internal/pgsql"
)

func TestARollbackClosesListenersAndShowsConsumersNoNotification(t *testing.T) {
	t.Parallel()
	requireHistory(t)
	previous := binaryOf(t, releases[len(releases)-1].commit)
	u := newUpgrade(t, devtest.Binary(t))
	u.up()
	u.operate("drills", "pause")
	u.lead(0, "c")
	u.connect(2)
	listener := u.conn
	u.query("LISTEN sold")
	u.connect(2)
	u.insist("CREATE TABLE fares (price int)")

	u.restartOnly("node:0a", previous)
	u.insist("INSERT INTO fares VALUES (1); NOTIFY sold, 'beside an old replica'")
	heard, err := hear(t, listener)
	require.NoError(t, err)
	require.Equal(t, "beside an old replica", heard)

	u.lead(0, "a")
	u.insist("INSERT INTO fares VALUES (2); NOTIFY sold, 'through an old decoder'")
	u.stream(0, 2)
	u.lead(0, "c")
	u.insist("NOTIFY sold, 'after a gap'; INSERT INTO fares VALUES (3)")
	_, err = hear(t, listener)
	require.Equal(t, "72000", pgsql.State(err), err)

	before := u.stream(0, 3)
	require.Equal(t, 4, strings.Count(before, "\n"), before)
	u.restart("c", previous)
	u.awaitWhole()
	u.connect(2)
	require.Equal(t, before, u.stream(0, 3))
}
