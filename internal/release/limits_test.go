package release

import (
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/dev/devtest"
	"zoneproof/internal/pgsql"
)

// The programs are replaced by hand, so no control plane can object.
func TestAReleaseThatWouldIgnoreARolesLimitsAdmitsNobodyAsThatRole(t *testing.T) {
	t.Parallel()
	requireHistory(t)
	c := &cluster{t: t, binary: devtest.Binary(t), dir: t.TempDir()}
	restart := func(binary string) {
		c.down()
		c.binary = binary
		c.up(loneShard, "--services=false")
	}
	states := func() (found []string) {
		for _, role := range []string{"plain", "expired", "reader"} {
			config, err := pgx.ParseConfig(c.urls[0])
			require.NoError(t, err)
			config.User, config.Password = role, "secret"
			conn, err := pgx.ConnectConfig(t.Context(), config)
			if err == nil {
				require.NoError(t, conn.Close(t.Context()))
			}
			require.Equal(t, err == nil, pgsql.State(err) == "", err)
			found = append(found, pgsql.State(err))
		}
		return found
	}
	c.up(loneShard, "--services=false")
	c.insist("CREATE ROLE plain LOGIN PASSWORD 'secret'")
	c.insist("CREATE ROLE expired LOGIN PASSWORD 'secret' VALID UNTIL '2020-01-01'")
	c.insist("CREATE ROLE reader LOGIN PASSWORD 'secret'")
	c.insist("ALTER ROLE reader SET default_transaction_read_only = on")
	require.Equal(t, []string{"", "28P01", ""}, states())
	restart(binaryOf(t, release031.commit))
	require.Equal(t, []string{"", "28P01", "28P01"}, states())
	restart(binaryOf(t, previous().commit))
	require.Equal(t, []string{"", "28P01", ""}, states())
}
