package move

import (
	"context"
	"fmt"
	"slices"
	"strings"
)

// pg_dump 18.6 leaves one name unquoted: that of a NOT NULL which a table adds to an inherited column. Any
// role can choose that name, so it is quoted before the text is read as SQL.

// notNullsSQL lists those constraints in pg_dump's order: the table, the name as it is and quoted, and the column.
const notNullsSQL = `SELECT format('%s.%I', relnamespace::regnamespace, relname), conname, quote_ident(conname), quote_ident(attname)
	FROM pg_catalog.pg_constraint JOIN pg_class c ON c.oid = conrelid JOIN pg_attribute ON (attrelid, attnum) = (conrelid, conkey[1])
	WHERE contype = 'n' AND conislocal AND NOT attislocal AND NOT relispartition ORDER BY attnum`

func (w *dumper) quoteNotNulls(ctx context.Context, text string) (string, error) {
	constraints, err := w.rows(ctx, notNullsSQL)
	if err != nil || !slices.ContainsFunc(constraints, func(c []string) bool { return c[1] != c[2] }) {
		return text, err
	}
	// What has been moved to sound ends outside any string or name.
	var sound strings.Builder
	passTo := func(starts ...string) bool {
		for i := range len(text) {
			if text[i] != '\n' || !slices.ContainsFunc(starts, func(start string) bool { return strings.HasPrefix(text[i+1:], start) }) {
				continue
			}
			if _, unread := scan(text[:i]); unread != nil && !isUnterminated(unread) {
				err = fmt.Errorf("read what pg_dump wrote: %w", unread)
				return false
			} else if unread == nil {
				sound.WriteString(text[:i+1])
				text = text[i+1:]
				return true
			}
		}
		return false
	}
	const create, named, unnamed = "CREATE TABLE ", "    CONSTRAINT ", "    NOT NULL "
	for passTo(create) {
		table := text
		for _, c := range constraints {
			if !strings.HasPrefix(table, create+c[0]+" (") || !passTo(named, unnamed) {
				continue
			}
			if rest, found := strings.CutPrefix(text, named+c[1]+" NOT NULL "+c[3]); found {
				sound.WriteString(named + c[2] + " NOT NULL " + c[3])
				text = rest
			}
		}
	}
	return sound.String() + text, err
}
