package plan

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestABlockTakesAnotherRoleOnlyForOneGrant(t *testing.T) {
	const grant, back = "GRANT SELECT ON t TO b;", " SET LOCAL ROLE NONE;"
	for steps, allowed := range map[string]bool{
		grant + back:                         true,
		grant:                                false,
		grant + " SET LOCAL ROLE c;":         false,
		grant + " SET ROLE NONE;":            false,
		"DROP TABLE t;" + back:               false,
		grant + back + " DELETE FROM t;":     false,
		grant + " SELECT opaque(1);" + back:  false,
		grant + " SET LOCAL jit = off;":      false,
		grant + " SET LOCAL ROLE 'None_of';": false,
	} {
		plan, err := New(1<<20).Prepare(testScope, "DO $$BEGIN SET LOCAL ROLE a; "+steps+" END$$")
		require.Equal(t, allowed, err == nil && plan.IsBlock(), steps)
	}
}
