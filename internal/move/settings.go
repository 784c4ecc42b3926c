package move

import (
	"context"
	"errors"
	"fmt"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// A load has several sessions, and a second run skips the steps that are done. So a
// setting reaches later statements only if it is a statement that each session can repeat.

const settingsSQL = "SELECT name, setting FROM pg_catalog.pg_settings WHERE source OPERATOR(pg_catalog.=) 'session'"

var errPassingSetting = errors.New("a load can't carry such a setting on to later statements: use a plain SET")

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

// setsOtherwise is true of SET LOCAL, whose transaction a load doesn't keep, and of any other query with set_config.
func (st *statement) setsOtherwise() bool {
	return !st.isSetting() && st.has(func(tree *pg.Node) bool {
		return tree.GetVariableSetStmt() != nil || tree.GetSelectStmt() != nil && len(st.tokens.from("set_config", "(")) > 0
	})
}

// keepingSettings runs a step, and fails if that has changed one.
func (c *client) keepingSettings(ctx context.Context, st *statement, step func() error) error {
	var before, after [][]string
	read := func(into *[][]string) error {
		return explain(st, c.insist(ctx, func() (err error) {
			*into, err = c.rows(ctx, settingsSQL)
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
	has := func(rows [][]string, row []string) bool {
		return slices.ContainsFunc(rows, func(other []string) bool { return slices.Equal(row, other) })
	}
	for _, row := range slices.Concat(after, before) {
		if has(before, row) != has(after, row) {
			return explain(st, fmt.Errorf("this has changed %s, which later statements would not see: add a SET after it", row[0]))
		}
	}
	return nil
}
