package reads

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/knownbug"
)

// Nothing can hold back a node's announcement alone, so the test has many tries to come before it.
func TestAFarRouterKnowsOfAcknowledgedDDL(t *testing.T) {
	s := newStage(t)
	s.table("seats")
	far := s.connect(2)
	s.Slow(200*time.Millisecond, "router:2")
	columns := func() int {
		described, err := far.conn.Prepare(t.Context(), "", "SELECT * FROM seats", nil)
		if err != nil {
			return 0
		}
		return len(described.Fields)
	}
	var stale error
	for had := 2; had < 40 && stale == nil; had++ {
		s.await("the router to describe the table", func() bool { return columns() == had })
		s.must(fmt.Sprintf("ALTER TABLE seats ADD c%d int", had))
		if columns() == had {
			stale = errors.New("a new statement was described without the new column")
		}
		require.False(t, far.conn.IsClosed())
	}
	knownbug.Expect(t, "bug-far-router-describes-old-schema", stale)
}
