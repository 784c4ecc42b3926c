package plan

import "strings"

// AsPostgreSQL17 disguises the NOT NULL constraints of a CREATE TABLE that only PostgreSQL 18's parser reads, and
// that pg_dump writes for tables which inherit. The result is only for parsing: the shards get the text itself, since
// no CREATE TABLE is written from its tree. What follows a constraint keeps its position.
func AsPostgreSQL17(sql string) string {
	text := []byte(sql)
	replace := func(p phrase, with string) {
		copy(text[p.tokens[0].start:], with+strings.Repeat(" ", len(p.String())-len(with)))
	}
	for rest := tokenize(sql); !rest.empty(); {
		var statement, element phrase
		if statement, rest = rest.cut(";"); statement.word(0) != "create" || statement.word(1) != "table" {
			continue
		}
		_, list := statement.cut("(")
		for list, _ = list.cut(")"); !list.empty(); {
			element, list = list.cut(",")
			for i := range element.tokens {
				if p := element.from(i); p.word(0) == "not" && p.word(1) == "null" && p.word(2) == "no" && p.word(3) == "inherit" {
					replace(p.upTo(4), "NOT NULL")
				}
			}
			if element.word(0) == "constraint" {
				element = element.from(2)
			}
			bare := len(element.tokens) == 3 || len(element.tokens) == 5 && element.word(3) == "no"
			if bare && element.word(0) == "not" && element.word(1) == "null" {
				replace(element.upTo(3), "CHECK("+element.upTo(3).from(2).String()+")")
			}
		}
	}
	return string(text)
}
