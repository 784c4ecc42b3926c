package plan

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTokensDoNotFillTheCache(t *testing.T) {
	for form, kept := range map[string]int{
		"SET zoneproof.token = '%s'":                        1,
		"SET LOCAL zoneproof.token TO '%s'":                 1,
		"SET zoneproof.token = E'%s'":                       0,
		"SELECT set_config('zoneproof.token', '%s', false)": 0,
	} {
		p := New(1 << 20)
		for i := range 10 {
			sql := fmt.Sprintf(form, fmt.Sprint("it''s ", i))
			want, err := p.Prepare(testScope, sql)
			require.NoError(t, err)
			require.Equal(t, fmt.Sprint("it's ", i), want.Value)
			require.Equal(t, want, planOf(t, p, testScope, sql))
		}
		require.Equal(t, kept, p.cache.plans.Len(), form)
	}
}
