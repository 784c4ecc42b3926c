package schema_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"zoneproof/internal/postgres"
)

// Each of these reaches its constant through a function that is inlined.
func TestAPlanFollowsTheConstantsThatItUses(t *testing.T) {
	b := startShard(t, 0, 2).backend(t, postgres.Superuser)
	for _, c := range []struct{ test, name, before, after string }{
		{"doubts_copies()", "doubted_copies", `{}`, `{"1": 1}`},
		{"is_doubted(1)", "compared_copies", `{"1": 1}`, `{}`},
		{"may_defer_code()", "recent_ddl", `{"defers_code": false}`, `{"defers_code": true}`},
	} {
		b.must("SELECT zoneproof.define_constant('"+c.name+"', '"+c.before+"'::jsonb)", "PREPARE test AS SELECT zoneproof."+c.test)
		assert.Equal(t, "f", b.value("EXECUTE test"), c.test)
		b.must("SELECT zoneproof.define_constant('" + c.name + "', '" + c.after + "'::jsonb)")
		assert.Equal(t, "t", b.value("EXECUTE test"), c.test)
		b.must("DEALLOCATE test")
	}
}
