package release

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/control/controltest"
	"zoneproof/internal/lab/dev/devtest"
)

func TestStatusNamesLettersThatAReleaseChangedUnasked(t *testing.T) {
	t.Parallel()
	requireHistory(t)
	c := &cluster{t: t, binary: binaryOf(t, releases[0].commit), dir: t.TempDir()}
	c.up()
	c.insist("CREATE TABLE events (words tsvector)")
	c.insist("INSERT INTO events VALUES (to_tsvector('simple', 'Rock—Live'))")
	for _, binary := range []string{binaryOf(t, releases[1].commit), devtest.Binary(t)} {
		c.down()
		c.binary = binary
		c.up()
	}
	const search = "SELECT words FROM events WHERE words @@ plainto_tsquery('simple', 'Rock—Live')"
	require.Empty(t, c.query(search))
	await := func(named bool) {
		for deadline := time.Now().Add(controltest.Patience); ; time.Sleep(100 * time.Millisecond) {
			status := run(t, c.binary, "status", "--url", c.urls[0])
			if strings.Contains(status, "2 whole") && strings.Contains(status, "compute any stored tsvector again") == named {
				return
			}
			require.True(t, time.Now().Before(deadline), status)
		}
	}
	await(true)
	c.insist("UPDATE events SET words = to_tsvector('simple', 'Rock—Live')")
	c.insist("SELECT zoneproof.use_all_alphabets()")
	await(false)
	require.Len(t, c.query(search), 1)
}
