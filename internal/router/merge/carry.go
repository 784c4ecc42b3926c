package merge

const regclassOID = 2205

// Carriage says how the columns of a query pass between shards as text.
type Carriage struct {
	// Casts has what to write after each one's text to get its value back: a cast to its type, and its collation.
	Casts []string
	// Inexact marks those whose text must come from [SpellExactly].
	Inexact []bool
	// Domains and Collations are for Typed.
	Domains, Collations []string
}

// Typed takes a name for a column's value after its cast, and gives it its domain, if it has one.
func (c Carriage) Typed(i int, name string) string {
	return column{domain: c.Domains[i], collation: c.Collations[i]}.typed(name)
}

// Carriage returns that of a query's so many columns, as the execution's statement uses them.
func (x *Execution) Carriage(query string, width int) (c Carriage, _ error) {
	stmt, err := x.Planner.Parse(x.SQL)
	if err != nil {
		return c, err
	}
	prober := &compiler{Execution: x, carries: true, tells: tellsTypes(stmt)}
	columns, err := prober.probe(text{sql: query}, width)
	if err != nil {
		return c, err
	}
	for _, col := range columns {
		cast := "::" + col.typeName
		if col.collation != "" {
			cast += " COLLATE " + col.collation
		}
		c.Casts, c.Inexact = append(c.Casts, cast), append(c.Inexact, col.inexact)
		c.Domains, c.Collations = append(c.Domains, col.domain), append(c.Collations, col.collation)
	}
	return c, checkDomains(columns)
}
