package move

import "strings"

// notNulls rewrites what only PostgreSQL 18's parser reads, and a cluster's own dump may hold: the NOT NULL
// that a table adds to an inherited column. That loses its name, which is kept here, and so any comment on it.
type notNulls map[constraint]bool

type constraint struct {
	relation
	name string
}

func (lost notNulls) rewrite(st *statement) *statement {
	sql, taken := withoutElements(st.sql, st.tokens, func(element tokens) bool {
		return len(element) == 3 && element.begin("NOT", "NULL") || len(element) == 5 && element.begin("CONSTRAINT", "", "NOT", "NULL")
	})
	if taken == nil {
		return st
	}
	for _, element := range taken {
		sql += "\nALTER TABLE ONLY " + st.tokens.createdTable().String() + " ALTER " + element[len(element)-1].text + " SET NOT NULL;"
	}
	rewritten := &statement{line: st.line}
	rewritten.parse(sql)
	table := relationOf(rewritten.tree.GetCreateStmt().GetRelation())
	for _, element := range taken {
		name := table.name + "_" + element[len(element)-1].unquoted() + "_not_null"
		if element.begin("CONSTRAINT") {
			name = element[1].unquoted()
		}
		lost[constraint{table, name}] = true
	}
	return rewritten
}

func (t token) unquoted() string {
	if name, quoted := strings.CutPrefix(t.text, `"`); quoted {
		return strings.ReplaceAll(strings.TrimSuffix(name, `"`), `""`, `"`)
	}
	return t.text
}

func (lost notNulls) isCommentedBy(st *statement) bool {
	names := st.tree.GetCommentStmt().GetObject().GetList().GetItems()
	part := func(i int) string { return names[i].GetString_().GetSval() }
	return st.tokens.begin("COMMENT", "ON", "CONSTRAINT") && len(names) == 3 && lost[constraint{relation{part(0), part(1)}, part(2)}]
}

// isStatistics is true of the statements for pg_stat_statements, which each shard has already. Release
// 0.1.0 dumps them once it has been upgraded and rolled back.
func (st *statement) isStatistics() bool {
	return st.tokens.begin("CREATE", "EXTENSION", "IF", "NOT", "EXISTS", "pg_stat_statements") ||
		st.tokens.begin("COMMENT", "ON", "EXTENSION", "pg_stat_statements")
}
