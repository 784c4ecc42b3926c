package setting_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/postgres"
	"zoneproof/internal/postgres/pgtest"
	"zoneproof/internal/router/setting"
)

func TestValuesNeverChange(t *testing.T) {
	first, err := setting.Defaults.With("work_mem", "1MB")
	require.NoError(t, err)
	second, err := first.With("work_mem", "2MB")
	require.NoError(t, err)
	assert.Equal(t, "1MB", first.Get("work_mem", ""))
	assert.Equal(t, "2MB", second.Get("work_mem", ""))
	assert.Equal(t, first, second.Like("work_mem", first))
	assert.Empty(t, second.Like("work_mem", setting.Defaults).List)
}

func TestAgreesWithPostgreSQL(t *testing.T) {
	conn := pgtest.Start(t, pgtest.Options{}).Conn(t, postgres.Superuser)

	for _, text := range []string{"0", "250", "1.5s", " 90 s ", "120s", "1h", "48h", "24d", "25d", "-1", "1 week", "1S", ""} {
		results, pgErr := conn.Exec(t.Context(), setting.ConfigSQL("lock_timeout", text)).ReadAll()
		values, err := setting.Defaults.With(setting.IdleLockTimeout, text)
		require.Equal(t, pgErr == nil, err == nil, "%q: %v", text, err)
		if err == nil {
			assert.Equal(t, string(results[0].Rows[0][0]), values.ShowOwn(setting.IdleLockTimeout))
		}
	}

	for name, value := range map[string]string{"app.odd": `it's a \ "b"`, "search_path": `"$user", "a,b"`, "datestyle": "German, YMD"} {
		values, err := setting.Defaults.With(name, value)
		require.NoError(t, err)
		assert.Equal(t, value, pgtest.Value(t, conn, values.LocalSQL(name)+"; SHOW "+name))
	}
}
