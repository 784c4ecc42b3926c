package merge

const regclassOID = 2205

// Casts returns, for each of a query's so many columns, what to write after
// its text to get its value back: a cast to its type, and its collation.
func (x *Execution) Casts(query string, width int) ([]string, error) {
	columns, err := (&compiler{Execution: x, carries: true}).probe(text{sql: query}, width)
	casts := make([]string, len(columns))
	for i, col := range columns {
		if casts[i] = "::" + col.typeName; col.collation != "" {
			casts[i] += " COLLATE " + col.collation
		}
	}
	return casts, err
}
