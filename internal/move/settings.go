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

// loadSettings override those that the cluster may have stored. A step spans shards, and any dump writes an array's null as NULL.
const loadSettings = "SET default_transaction_isolation = 'read committed'; SET array_nulls = on;"

// settingsSQL gives a value only to those that the session has made. PostgreSQL lists no custom one, so it tries each name with a dot in a statement or a function.
const settingsSQL = `SELECT name, CASE source WHEN 'session' THEN '=' || setting END FROM pg_catalog.pg_settings
	UNION SELECT name[1], pg_catalog.current_setting(name[1], true)
	FROM (SELECT %s UNION ALL SELECT pg_catalog.concat(prosrc, pg_catalog.pg_get_function_sqlbody(oid)) FROM pg_catalog.pg_proc
		WHERE oid >= 16384 AND pronamespace <> 'zoneproof'::pg_catalog.regnamespace) AS code (body),
		pg_catalog.regexp_matches(body, '\w+(?:\.\w+)+', 'g') AS name
	WHERE name[1] !~* '^zoneproof\.' AND pg_catalog.lower(name[1]) NOT IN (SELECT pg_catalog.lower(listed.name) FROM pg_catalog.pg_settings AS listed)`

// spoiled stands in the ledger for the checksum of a step that may have changed a setting, so that a second run can't skip it and go on without that.
const spoiled = "-2"

const functionsSQL = "SELECT EXISTS (SELECT FROM pg_catalog.pg_proc WHERE oid >= 16384 AND pronamespace <> 'zoneproof'::pg_catalog.regnamespace)"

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

// mayChangeSettings is asked of each step that runs alone. A router refuses a setting by the trigger of a COPY.
func (s *steps) mayChangeSettings(ctx context.Context, st *statement) (bool, error) {
	if !st.isData() || len(st.others) > 0 {
		s.hasFunctions = ""
		return st.runsCode() && st.rows == nil, nil
	}
	if st.tree.GetInsertStmt() == nil {
		return false, nil
	}
	if s.hasFunctions != "" {
		return s.hasFunctions == "t", nil
	}
	err := s.insist(ctx, func() error {
		rows, err := s.rows(ctx, functionsSQL)
		if err == nil {
			s.hasFunctions = rows[0][0]
		}
		return err
	})
	return s.hasFunctions == "t", err
}

// readSettings gives none for a statement that is not watched.
func (c *client) readSettings(ctx context.Context, st *statement) (map[string]string, error) {
	if !st.watched {
		return nil, nil
	}
	rows, err := c.rows(ctx, fmt.Sprintf(settingsSQL, pgsql.Literal(st.sql)))
	settings := map[string]string{}
	for _, row := range rows {
		settings[row[0]] = row[1]
	}
	return settings, err
}

// changedSetting names one that is not as before, if there is one.
func (c *client) changedSetting(ctx context.Context, st *statement, before map[string]string) (string, error) {
	now, err := c.readSettings(ctx, st)
	for name, value := range now {
		if earlier, known := before[name]; known && earlier != value {
			return name, err
		}
	}
	return "", err
}

// commitKeepingSettings ends a step, and fails if that has changed one. Only after the commit can a session tell
// a local setting from a lasting one, and it may be lost by then. So until it has, the ledger has the step as spoiled.
// The commit itself changes none, since a shard refuses that in a deferrable trigger.
func (c *client) commitKeepingSettings(ctx context.Context, st *statement, number int, checksum string, before map[string]string) error {
	record := func(checksum string) string {
		return fmt.Sprintf("UPDATE zoneproof_load.steps SET checksum = %s WHERE number = %d", checksum, number)
	}
	name, err := c.changedSetting(ctx, st, before)
	switch {
	case err != nil:
		return err
	case name == "":
		return c.exec(ctx, "COMMIT")
	}
	if err := c.exec(ctx, record(spoiled)+"; COMMIT"); err != nil {
		return err
	}
	switch name, err = c.changedSetting(ctx, st, before); {
	case err != nil:
		return err
	case name != "":
		return fmt.Errorf("this has changed %s, %w", name, errUncarried)
	}
	return c.insist(ctx, func() error { return c.exec(ctx, record(checksum)) })
}
