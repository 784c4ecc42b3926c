package plan

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"zoneproof/internal/catalog"
	"zoneproof/internal/footprint"
	"zoneproof/internal/router/plan/finding"
	"zoneproof/internal/sql/ast"
	"zoneproof/internal/sql/effect"
	"zoneproof/internal/sql/lexer"
	"zoneproof/internal/sql/rewrite"
	"zoneproof/internal/terse"
)

// Writers avoid deadlocks by taking the shards in order, and turns don't. So no trigger may wait for a lock during its turn, and each
// lock that it takes must be known beforehand. That holds of one that only stores a row in a log, under the log's serial.

// loggedFunctions are the built-ins that such a trigger may call. The last three are in what a shard stores for now().
var loggedFunctions = []string{"now", "clock_timestamp", "statement_timestamp", "current_setting", "to_json", "to_jsonb", "row_to_json", "left", "md5", "repeat"}

// loggingOf returns nil unless an insert fires just one AFTER trigger, and that is such a one.
func (c code) loggingOf(table *catalog.Relation, stmt *pg.InsertStmt) *rewrite.Logging {
	upserts := stmt.GetOnConflictClause().GetAction() == pg.OnConflictAction_ONCONFLICT_UPDATE
	var found *rewrite.Logging
	for i := range table.Hooks {
		hook := &table.Hooks[i]
		inserts, updates := strings.Contains(string(hook.On), string(catalog.Insert)), upserts && strings.Contains(string(hook.On), string(catalog.Update))
		if !hook.After || !inserts && !updates {
			continue
		}
		log := c.logOf(table, hook)
		if log == nil || found != nil {
			return nil
		}
		serial := log.Sequences[0]
		found = &rewrite.Logging{
			Table: ast.Name{Schema: table.Schema, Name: table.Name}, Log: ast.Name{Schema: log.Schema, Name: log.Name},
			Sequence: ast.Name{Schema: serial.Schema, Name: serial.Name}, Serial: serial.Column, Upserts: upserts, Inserts: inserts, Updates: updates,
		}
	}
	return found
}

// logOf returns the table in which a trigger stores a row, if it does nothing else, and leaves that table's one serial to its default.
func (c code) logOf(table *catalog.Relation, hook *catalog.Hook) *catalog.Relation {
	functions := c.Names.Functions[hook.Trigger.Name]
	i := slices.IndexFunc(functions, func(f *catalog.Function) bool { return f.Schema == hook.Trigger.Schema && len(f.Params) == 0 })
	if i < 0 || functions[i].Language != "plpgsql" || hook.PerStatement || hook.Deferrable {
		return nil
	}
	names, stmt := c.functionFrame(functions[i]).names, c.loneInsert(functions[i].Body)
	rows, logs := stmt.GetSelectStmt().GetSelectStmt().GetValuesLists(), names.Meanings(stmt.GetRelation())
	if len(rows) != 1 || len(logs) != 1 || stmt.GetOnConflictClause() != nil || len(logs[0].Sequences) != 1 || len(logs[0].Numbered) != 1 {
		return nil
	}
	log, values := logs[0], rows[0].GetList().GetItems()
	serial := slices.Index(log.Columns, log.Sequences[0].Column)
	if columns := stmt.GetCols(); len(columns) > 0 {
		serial = slices.IndexFunc(columns, func(column *pg.Node) bool { return column.GetResTarget().GetName() == log.Sequences[0].Column })
	}
	if serial >= 0 && serial < len(values) && values[serial].GetSetToDefault() == nil || slices.ContainsFunc(values, ast.IsStar) {
		return nil
	}
	callsOther := ast.Holds(stmt, func(node proto.Message) bool {
		call, ok := node.(*pg.FuncCall)
		if !ok {
			return false
		}
		name := ast.NameOf(call.GetFuncname())
		return !slices.Contains(loggedFunctions, name.Name) || len(names.Candidates(name)) > 0
	})
	// These also have what the log's defaults, checks and policies do.
	e := c.reader.effectsOf(codeKeyOf(c.Names, nil, hook), func() *finding.Effects { return c.readHook(table, hook) })
	plain := slices.Equal(e.Tables, []uint32{footprint.TableMark(log.Schema, log.Name)}) && len(e.Sequences) == 1 &&
		!e.HasAny(effect.ReadsTables, effect.Dynamic, effect.Declared, effect.TransactionLock, effect.Irregular, effect.DrawsUnnamed, effect.Obliges)
	return terse.Choose(plain && !callsOther && !ast.HasSubquery(stmt), log, nil)
}

// loneInsert returns nil unless a trigger's body is BEGIN, an INSERT, a RETURN of NULL or NEW, and END.
func (c code) loneInsert(body string) *pg.InsertStmt {
	l := lexer.Tokenize(body)
	end := slices.IndexFunc(l.Tokens, func(t lexer.Token) bool { return body[t.Start] == ';' })
	if l.Word(0) != "begin" || l.Word(1) != "insert" || end < 0 {
		return nil
	}
	var rest []string
	for i := end + 1; i < len(l.Tokens); i++ {
		rest = append(rest, l.Word(i))
	}
	if ending := strings.TrimSuffix(strings.Join(rest, " "), " ;"); ending != "return null ; end" && ending != "return new ; end" {
		return nil
	}
	return c.parseCode(body[l.Tokens[1].Start:l.Tokens[end].Start]).GetInsertStmt()
}
