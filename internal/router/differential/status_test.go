package differential

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/dev/devtest"
	"zoneproof/internal/router/admin"
)

func testCopiesThatDiffer(t *testing.T, s servers) {
	c := connect(t, s.URL(0))
	c.must(`CREATE TABLE "Drifted" (id int PRIMARY KEY); SELECT zoneproof.reference_table('"Drifted"'); INSERT INTO "Drifted" VALUES (1), (2);
		ALTER TABLE "Drifted" ADD t int DEFAULT 1`)
	findings := func() []string {
		var found []string
		require.Eventually(t, func() bool { // a busy machine may outlast its patience
			found = admin.Remote(s.URL(0)).CompareCopies(t.Context())
			return !strings.Contains(strings.Join(found, ""), "not compared")
		}, time.Minute, 10*time.Millisecond)
		return found
	}
	assert.Empty(t, findings())

	beneath, err := devtest.ConnectBeneath(t.Context(), s.Primary(1))
	require.NoError(t, err)
	defer func() { _ = beneath.Close(t.Context()) }()
	client{t, beneath}.must(`SET session_replication_role = replica; UPDATE "Drifted" SET t = 2 WHERE id = 2`)
	found := findings()
	require.Len(t, found, 1)
	assert.Contains(t, found[0], `The copies of public."Drifted" differ`)

	c.must(`ALTER TABLE "Drifted" DROP t; ALTER TABLE "Drifted" ADD t int DEFAULT 1`)
	assert.Empty(t, findings())
}
