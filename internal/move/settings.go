package move

import (
	"context"
	"errors"
	"fmt"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"zoneproof/internal/pgsql"
)

// A load has several sessions, and a second run skips the steps that are done. So a
// setting reaches later statements only if it is a statement that each session can repeat.

// settingsSQL gives a value only to those that the session has made. PostgreSQL lists no custom one, so it tries each name with a dot in a statement or a function.
const settingsSQL = `SELECT name, CASE source WHEN 'session' THEN '=' || setting END FROM pg_catalog.pg_settings
	UNION SELECT name[1], pg_catalog.current_setting(name[1], true)
	FROM (SELECT %s UNION ALL SELECT pg_catalog.concat(prosrc, pg_catalog.pg_get_function_sqlbody(oid)) FROM pg_catalog.pg_proc
		WHERE oid >= 16384 AND pronamespace <> 'zoneproof'::pg_catalog.regnamespace) AS code (body),
		pg_catalog.regexp_matches(body, '\w+(?:\.\w+)+', 'g') AS name
	WHERE name[1] !~* '^zoneproof\.' AND pg_catalog.lower(name[1]) NOT IN (SELECT pg_catalog.lower(listed.name) FROM pg_catalog.pg_settings AS listed)`

// spoilSQL makes a step no dump's, so that a second run can't skip it and go on without its setting.
const spoilSQL = "UPDATE zoneproof_load.steps SET checksum = -2 WHERE number = %d"

var errPassingSetting = errors.New("a load can't carry such a setting on to later statements: use a plain SET")

var errUncarried = errors.New("which later statements would not see. Put a SET before it, remove what was loaded, run " + dropLedger + ", and start over")

// isSetting is true of SET, and of a lone set_config, with which a dump empties search_path.
func (st *statement) isSetting() bool { return len(st.others) == 0 && setsForSession(st.tree) }

func setsForSession(tree *pg.Node) bool {
	if set := tree.GetVariableSetStmt(); set != nil {
		return !set.GetIsLocal()
	}
	name, args := loneCall(tree.GetSelectStmt())
	if name != "set_config" && name != "pg_catalog.set_config" || len(args) != 3 {
		return false
	}
	local := args[2].GetAConst().GetBoolval()
	return local != nil && !local.GetBoolval()
}

// setsOtherwise is true of SET LOCAL, whose transaction a load doesn't keep, and of any other query with set_config or an extension's like.
func (st *statement) setsOtherwise() bool {
	query := slices.Concat(st.tokens.from("SELECT"), st.tokens.from("VALUES")) // a table may have such a name
	calls := slices.Concat(query.from("set_config", "("), query.from("set_limit", "("), query.from("isn_weak", "(", "true"), query.from("isn_weak", "(", "false"))
	return !st.isSetting() && st.has(func(tree *pg.Node) bool {
		return tree.GetVariableSetStmt() != nil || (tree.GetSelectStmt() != nil || tree.GetInsertStmt() != nil) && len(calls) > 0
	})
}

// keepingSettings runs a step, and fails if that has changed one.
func (c *client) keepingSettings(ctx context.Context, st *statement, number int, step func() error) error {
	var before, after [][]string
	read := func(into *[][]string) error {
		return explain(st, c.insist(ctx, func() (err error) {
			*into, err = c.rows(ctx, fmt.Sprintf(settingsSQL, pgsql.Literal(st.sql)))
			return err
		}))
	}
	if err := read(&before); err != nil {
		return err
	}
	if err := step(); err != nil {
		return err
	}
	if err := read(&after); err != nil {
		return err
	}
	earlier := map[string]string{}
	for _, row := range before {
		earlier[row[0]] = row[1]
	}
	for _, row := range after {
		if value, known := earlier[row[0]]; known && value != row[1] {
			err := c.insist(ctx, func() error { return c.exec(ctx, fmt.Sprintf(spoilSQL, number)) })
			return errors.Join(fmt.Errorf("line %d: %s\n  this has changed %s, %w", st.line, st.title(), row[0], errUncarried), err)
		}
	}
	return nil
}
