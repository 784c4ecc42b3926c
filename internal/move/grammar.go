package move

// inRoutersGrammar rewrites what only PostgreSQL 18's parser reads, and a cluster's own dump may hold.
// That is the NOT NULL which a table adds to an inherited column. Its constraint loses any name of its own.
func inRoutersGrammar(st *statement) *statement {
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
	return rewritten
}

// isStatistics is true of the statements for pg_stat_statements, which each shard has already. Release
// 0.1.0 dumps them once it has been upgraded and rolled back.
func (st *statement) isStatistics() bool {
	return st.tokens.begin("CREATE", "EXTENSION", "IF", "NOT", "EXISTS", "pg_stat_statements") ||
		st.tokens.begin("COMMENT", "ON", "EXTENSION", "pg_stat_statements")
}
