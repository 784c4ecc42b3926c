package lexer_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"zoneproof/internal/sql/lexer"
)

func TestEverySpellingOfTheClockIsFound(t *testing.T) {
	for _, literal := range []string{
		"'now'", "'10:00Today'", "'tomorrow10:00'", "'_yesterday_'", "'now()'", "'{now}'", "N'now'", "$a$now$a$", "date'today'",
		`E'no\w'`, "U&'no!0077' UESCAPE '!'", "'no'\n'w'", "'no' -- it's\n'w'", "/* ' */ 'now'",
	} {
		assert.True(t, lexer.MaySpellClock("SELECT 'a', "+literal+", 'b'"), literal)
	}
	assert.False(t, lexer.MaySpellClock(`SELECT 'unknown', now(), due_today, $1, '\d', 'it''s', "now"`))
}
