package move

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyWholeTokensAreChanged(t *testing.T) {
	const guard = "CONSTRAINT zoneproof_guard CHECK (f(k, 1))"
	for sql, want := range map[string]string{
		"CREATE TABLE t (\n    \"k)\n z int);--\" int,\n    " + guard + "\n);":              "CREATE TABLE t (\n    \"k)\n z int);--\" int\n);",
		"CREATE TABLE t (\n    " + guard + ",\n    v text DEFAULT 'a,\n)'\n);":              "CREATE TABLE t (\n    v text DEFAULT 'a,\n)'\n);",
		"CREATE TABLE t (\n    v text DEFAULT '\n    " + guard + "\n'\n);":                  "",
		"CREATE TABLE s.t OF s.pair (\n    " + guard + "\n);":                               "CREATE TABLE s.t OF s.pair ;",
		"CREATE TABLE t (\n    NOT NULL k,\n    v text DEFAULT ';\n',\n    " + guard + ");": "CREATE TABLE t (\n    NOT NULL k,\n    v text DEFAULT ';\n'\n);",
		"CREATE POLICY p ON t TO app, \"app \" USING (((a OR b) IS NULL));":                 "CREATE POLICY p ON t TO CURRENT_USER, \"app \" USING (((a OR b) IS NULL));",
		"CREATE SEQUENCE s.\"\n    INCREMENT BY 1\"\n    INCREMENT BY -4\n    CACHE 1;":     "CREATE SEQUENCE s.\"\n    INCREMENT BY 1\"\n    INCREMENT BY -2\n    CACHE 1;",
	} {
		var out strings.Builder
		w := &dumper{out: &out, handover: handover{owner: "app"}, increments: map[string]string{"s.\"\n    INCREMENT BY 1\"": "-2"}}
		st, err := newScript(strings.NewReader(sql+"\n"), 0).next()
		require.NoError(t, err)
		require.NoError(t, w.define(st))
		if want == "" {
			want = sql
		}
		require.Equal(t, want+"\n\n", out.String())
	}
}
