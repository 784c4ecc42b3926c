package plan

import (
	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"zoneproof/internal/sql/lexer"
)

const unlogged = "u"

// Logged returns the text to run in place of DDL that asks for an unlogged table or sequence, which no replica
// would hold. It has the same length, so that errors keep their positions. It is empty for any other statement.
func (p *Plan) Logged() string { return p.placement.logged }

// planLogged returns nil unless the statement itself has UNLOGGED. Where that is nested, it stays refused.
func planLogged(sql string, stmt proto.Message) *Plan {
	var erased []lexer.Span
	switch stmt := stmt.(type) {
	case *pg.CreateStmt:
		if stmt.GetRelation().GetRelpersistence() == unlogged && stmt.GetPartspec() == nil { // PostgreSQL refuses that too
			erased = secondWord(sql)
		}
	case *pg.CreateSeqStmt:
		if stmt.GetSequence().GetRelpersistence() == unlogged {
			erased = secondWord(sql)
		}
	case *pg.CreateTableAsStmt:
		if stmt.GetInto().GetRel().GetRelpersistence() == unlogged && !isView(stmt) {
			erased = secondWord(sql)
		}
	case *pg.AlterTableStmt:
		erased = negatedLogging(sql, stmt)
	}
	if erased == nil {
		return nil
	}
	text := []byte(sql)
	for _, span := range erased {
		for i := span.Start; i < span.End; i++ {
			text[i] = ' '
		}
	}
	plan := ddlPlan()
	plan.placement.logged = string(text)
	return plan
}

func secondWord(sql string) []lexer.Span {
	return []lexer.Span{lexer.Tokenize(sql).UpTo(2).From(1).Span()}
}

// negatedLogging finds the UN of each SET UNLOGGED.
func negatedLogging(sql string, stmt *pg.AlterTableStmt) (found []lexer.Span) {
	commands := 0
	for _, command := range stmt.GetCmds() {
		if command.GetAlterTableCmd().GetSubtype() == pg.AlterTableType_AT_SetUnLogged {
			commands++
		}
	}
	if commands == 0 {
		return nil
	}
	words := lexer.Tokenize(sql)
	for i := range words.Outside(0, len(words.Tokens)) {
		if words.Word(i) == "unlogged" && words.Word(i-1) == "set" {
			found = append(found, lexer.Span{Start: words.Tokens[i].Start, End: words.Tokens[i].Start + len("un")})
		}
	}
	if len(found) != commands { // some are names
		return nil
	}
	return found
}
