package plan

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"zoneproof/internal/sql/lexer"
)

func TestOnlyAStatementIsTakenForNotify(t *testing.T) {
	const call = "IF pg_catalog.pg_notify('jobs', '') IS NULL THEN END IF"
	for _, body := range []string{
		"DECLARE n int; notify boolean; BEGIN @; END",
		"<<outer>> DECLARE n int; notify boolean; DECLARE begin_at date; notify2 int; BEGIN @; END",
		"#variable_conflict use_column DECLARE n int; notify text; BEGIN @; END",
		"BEGIN @; IF true THEN DECLARE n int := CASE WHEN true THEN 1 END; notify int; BEGIN @; END; END IF; @; END",
		"DECLARE BEGIN @; END",
		"DECLARE c CURSOR FOR SELECT 1 AS begin; notify int; BEGIN @; END",
		"BEGIN SELECT 1 AS declare; @; END",
		"BEGIN SELECT CASE WHEN true THEN 1 ELSE 2 END; PERFORM 8 >> notify shifted; END",
	} {
		assert.Equal(t, strings.ReplaceAll(body, "@", call), callNotify(lexer.Tokenize(strings.ReplaceAll(body, "@", "NOTIFY jobs"))))
	}
}

func TestATriggersClockInRowsFromIsLeftAlone(t *testing.T) {
	const function = "CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM FROM ROWS FROM (now()); RETURN NULL; END'"
	assert.Empty(t, planOf(t, New(0), scopeWithCopies(), function).Definition)
}
