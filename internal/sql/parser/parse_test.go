package parser_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/sql/parser"
)

func TestACommentMayPartAnyTwoWords(t *testing.T) {
	for _, sql := range []string{
		"SELECT 1 NOT~IN (2), 'a' NOT~LIKE 'b', 1 NOT~BETWEEN 2 AND 3 ORDER BY 1 NULLS~LAST",
		"SELECT now()::timestamp WITH~TIME ZONE, now()::time WITHOUT~TIME ZONE FROM unnest(ARRAY[7]) WITH~ORDINALITY",
		"SELECT U&'d!0061t'~UESCAPE~'!', JSON('1' FORMAT~JSON)",
	} {
		for _, comment := range []string{" -- why\n", "/* why /* not */ */"} {
			_, err := parser.Statements(strings.ReplaceAll(sql, "~", comment))
			assert.NoError(t, err, sql)
		}
	}
}

func TestACommentMovesNoError(t *testing.T) {
	for sql, position := range map[string]int32{"SELECT /* ééé */ FROM FROM": 23, "SELECT 'a' /**/\n 'b'": 18, "SELECT /* open": 8} {
		_, err := parser.Statements(sql)
		failure, ok := errors.AsType[*pgconn.PgError](err)
		require.True(t, ok, sql)
		assert.Equal(t, position, failure.Position, sql)
	}
}
