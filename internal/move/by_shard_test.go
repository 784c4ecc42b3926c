package move_test

import (
	"fmt"
	"strings"

	"github.com/stretchr/testify/require"
)

func (s site) rowsForOneShardAtATime() {
	s.do(`CREATE TYPE banner AS (text text, until date);
		CREATE FUNCTION is_past(timestamptz) RETURNS bool LANGUAGE sql STABLE AS 'SELECT $1 <= now()';
		CREATE DOMAIN past AS timestamptz CHECK (is_past(VALUE))`)
	tables := []struct{ name, column, value string }{
		{"words", "banner", "ROW('Buy ' || 'n' || 'ow', date '2030-01-01')"},
		{"worded", "banner CHECK ((v).until > CURRENT_DATE - 99999)", "ROW('Buy ' || 'n' || 'ow', date '2030-01-01')"},
		{"checked", "timestamptz CHECK (is_past(v))", "'2020-01-01'"},
		{"twice", "past CHECK (v < now())", "'2020-01-01'"},
		{"domains", "past", "'2020-01-01'"},
		{"stamped", "timestamptz CHECK (v < statement_timestamp())", "'2020-01-01'"},
	}
	for _, table := range tables {
		s.shard(table.name, "v "+table.column+", k text PRIMARY KEY")
		for k := range 8 {
			s.do(fmt.Sprintf(`INSERT INTO %s VALUES (%s, E'it''s\t%d')`, table.name, table.value, k))
		}
	}
	s.do("CREATE TABLE whole (v past CHECK (v < now())); INSERT INTO whole VALUES ('2020-01-01')")
	s.do("CREATE FUNCTION some_word() RETURNS bool RETURN EXISTS (TABLE words); CREATE TABLE unwritable (v bool CHECK (some_word()))")
	dump, err := s.dump(false, idle)
	require.NoError(s, err)
	s.empty()

	// The dump's last row of a table is in its last part. The load names it, and goes on once it is mended.
	firstTable, _, _ := strings.Cut(dump, "\n\\.\n")
	last := strings.LastIndex(firstTable, "2020")
	require.ErrorContains(s, s.load(dump[:last]+"2999"+dump[last+4:]), fmt.Sprintf("line %d: COPY public.checked", 1+strings.Count(dump[:last], "\n")))
	require.NoError(s, s.load(dump))
	for _, table := range tables {
		require.Equal(s, "8", s.value("SELECT count(*)::text FROM "+table.name), table.name)
	}
}
