package move

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"zoneproof/internal/pgsql"
)

const anySequenceSQL = `SELECT 1 FROM pg_catalog.pg_class c JOIN pg_catalog.pg_namespace n ON n.oid = relnamespace
	WHERE relkind = 'S' AND nspname <> 'zoneproof' LIMIT 1`

var errUntried = errors.New("not tried: it could move one of the cluster's sequences, which no rollback undoes")

// awaitingSQL lists the tables that refer to a sharded table's key, and are not sharded themselves.
const awaitingSQL = `SELECT DISTINCT conrelid, conrelid::pg_catalog.regclass::text FROM pg_catalog.pg_constraint WHERE conname = 'zoneproof_awaits_key' ORDER BY 2`

// checker is a Check at work.
type checker struct {
	*loader
	trust            *trust
	refused, untried int
	// older has what objectsSQL gave at the start, if the cluster has a sequence.
	older map[string]bool
	// filled has the tables for which the dump has rows.
	filled map[string]bool
}

// Check tries the dump's schema in a transaction that it rolls back, and lists all that is refused.
func (l Load) Check(ctx context.Context) error {
	return l.with(ctx, func(w *loader) error {
		c := &checker{loader: w, trust: newTrust(w, w.rows), filled: map[string]bool{}}
		if err := c.begin(ctx); err != nil {
			return err
		}
		if err := w.each(ctx, c.check); err != nil {
			return err
		}
		if c.refused > 0 {
			return fmt.Errorf("%d statements of the schema would fail; nothing was changed", c.refused)
		}
		if err := c.requireRoomForRows(ctx); err != nil {
			return err
		}
		if l.Checked != nil {
			if err := l.Checked(ctx, c.conn); err != nil {
				return err
			}
		}
		if c.untried > 0 {
			fmt.Fprintf(l.Progress, "%d statements were not tried. The rest of the schema would load. Nothing was changed.\n", c.untried)
		} else {
			fmt.Fprintln(l.Progress, "The schema would load. Nothing was changed.")
		}
		return nil
	})
}

func (c *checker) begin(ctx context.Context) error {
	sequences, err := c.rows(ctx, anySequenceSQL)
	if len(sequences) > 0 {
		var objects [][]string
		objects, err = c.rows(ctx, objectsSQL)
		c.older = map[string]bool{}
		for _, row := range objects {
			c.older[row[0]] = true
		}
	}
	if err != nil {
		return err
	}
	for _, table := range c.Filled {
		c.filled[table] = true
	}
	return c.exec(ctx, "BEGIN")
}

func (c *checker) check(ctx context.Context, st *statement) error {
	if c.trust.note(st); st.isData() {
		if table := st.filledTable(); table != "" {
			c.filled[table] = true
		}
		return nil
	}
	if err := c.trust.admit(ctx, st, []string{c.config.User}, writing); err != nil { // a check has no deputies
		return explain(st, err)
	}
	refusal, err := c.judge(ctx, st)
	if refusal == nil || err != nil {
		return explain(st, err)
	}
	if errors.Is(refusal, errUntried) {
		c.untried++
	} else {
		c.refused++
	}
	fmt.Fprintf(c.Progress, "%s\n\n", explain(st, refusal))
	return nil
}

func (c *checker) judge(ctx context.Context, st *statement) (refusal, err error) {
	if c.older != nil {
		if computes, err := c.computes(ctx, st); computes || st.runsCode() {
			return errUntried, err
		}
	}
	if st.setsOtherwise() {
		return errPassingSetting, nil
	}
	if st.hidesOperator() {
		if path, err := ReadPath(ctx, c.conn); err != nil {
			return nil, err
		} else if path.schemas != "" {
			return c.try(ctx, path.Local(), path.Pin(st.sql), emptyPath.Local())
		}
	}
	sql, err := c.unguarded(ctx, st, st.sql)
	if err != nil {
		return nil, err
	}
	return c.try(ctx, sql)
}

// requireRoomForRows finds the foreign keys that were taken only because their tables are empty.
func (c *checker) requireRoomForRows(ctx context.Context) error {
	awaiting, err := c.rows(ctx, awaitingSQL)
	if len(awaiting) == 0 {
		return err
	}
	filled := map[string]bool{}
	for table := range c.filled {
		found, err := c.rows(ctx, fmt.Sprintf(objectSQL, "class", pgsql.Literal(table)))
		if err != nil {
			return err
		}
		for _, row := range found {
			filled[row[0]] = true
		}
	}
	for _, row := range awaiting {
		obstacle := fmt.Errorf("%s refers to the key of a sharded table, and so can hold no rows. Give it --shard with the column that refers, or drop that foreign key", row[1])
		if filled["class"+row[0]] {
			err = errors.Join(err, obstacle)
		} else {
			fmt.Fprintf(c.Progress, "%s.\n", obstacle)
		}
	}
	return err
}

// try keeps the transaction alive if the server refuses a text. The savepoint goes by itself, since none of a text runs that doesn't parse.
func (c *client) try(ctx context.Context, texts ...string) (refusal, err error) {
	if err := c.exec(ctx, "SAVEPOINT checked"); err != nil {
		return nil, err
	}
	for i := 0; i < len(texts) && err == nil; i++ {
		err = c.exec(ctx, texts[i])
	}
	if pgsql.State(err) != "" && !c.mayRetry(err) {
		refusal, err = err, c.exec(ctx, "ROLLBACK TO checked")
	}
	if err == nil {
		err = c.exec(ctx, "RELEASE checked")
	}
	return refusal, err
}

// runsCode is true of a text with a query or a call, unless that is of a kind that dumps have and that moves no sequence.
func (st *statement) runsCode() bool {
	return st.has(func(tree *pg.Node) bool {
		switch tree.GetNode().(type) {
		case *pg.Node_SelectStmt:
			return !isHarmlessCall(tree.GetSelectStmt())
		case *pg.Node_DoStmt:
			return !onlyDefines(tree.GetDoStmt())
		case *pg.Node_CallStmt, *pg.Node_InsertStmt, *pg.Node_UpdateStmt, *pg.Node_DeleteStmt, *pg.Node_MergeStmt, *pg.Node_CopyStmt,
			*pg.Node_TruncateStmt, *pg.Node_ExplainStmt, *pg.Node_ExecuteStmt, *pg.Node_DeclareCursorStmt, *pg.Node_FetchStmt:
			return true
		}
		return false
	})
}

var harmlessFunctions = []string{"set_config", "pg_catalog.set_config", "zoneproof.shard_table", "zoneproof.reference_table", "zoneproof.global_index"}

// isHarmlessCall is true of a query that is nothing but a call of one of harmlessFunctions with constants.
func isHarmlessCall(query *pg.SelectStmt) bool {
	name, _ := loneCall(query)
	return slices.Contains(harmlessFunctions, name)
}

// loneCall returns nothing unless a query is only a call with constants.
func loneCall(query *pg.SelectStmt) (name string, args []*pg.Node) {
	targets := query.GetTargetList()
	if len(targets) != 1 || !proto.Equal(query, &pg.SelectStmt{TargetList: targets, LimitOption: query.GetLimitOption(), Op: query.GetOp()}) {
		return "", nil
	}
	call := targets[0].GetResTarget().GetVal().GetFuncCall()
	if slices.ContainsFunc(call.GetArgs(), func(argument *pg.Node) bool { return argument.GetAConst() == nil }) {
		return "", nil
	}
	var parts []string
	for _, part := range call.GetFuncname() {
		parts = append(parts, part.GetString_().GetSval())
	}
	return strings.Join(parts, "."), call.GetArgs()
}

// definitions are how the statements of a block that only makes roles, types or grants begin.
var definitions = [][]string{
	{"CREATE", "ROLE"}, {"CREATE", "TYPE"}, {"COMMENT", "ON"}, {"GRANT"}, {"REVOKE"}, {"SET", "LOCAL", "ROLE"},
	{"EXCEPTION", "WHEN", "duplicate_object", "THEN", "NULL"}, {"END"},
}

// onlyDefines is true of the blocks that a dump has for roles and grantors.
func onlyDefines(block *pg.DoStmt) bool {
	body, err := scan(block.GetArgs()[0].GetDefElem().GetArg().GetString_().GetSval())
	if err != nil || !body.begin("BEGIN") {
		return false
	}
	for i, t := range body[:len(body)-1] {
		if (i == 0 || t.text == ";") && !slices.ContainsFunc(definitions, func(words []string) bool { return body[i+1:].begin(words...) }) {
			return false
		}
	}
	return true
}
