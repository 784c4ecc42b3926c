package move

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// A statement of a dump is changed only by replacing whole tokens. A pattern could match
// inside a name or a string, and a text that is written from a tree may mean something else.

// token is one of PostgreSQL's own lexer, which also reads the syntax that its parser lacks.
type token struct {
	text       string
	start, end int
	// depth counts the brackets around it, without its own.
	depth int
}

type tokens []token

// scan leaves out comments. It fails if the text ends inside a string, a name or a comment.
func scan(sql string) (all tokens, _ error) {
	scanned, err := pg.Scan(sql)
	depth := 0
	for _, t := range scanned.GetTokens() {
		if t.GetToken() == pg.Token_SQL_COMMENT || t.GetToken() == pg.Token_C_COMMENT {
			continue
		}
		start, end := int(t.GetStart()), int(t.GetEnd())
		text := sql[start:end]
		if text == ")" || text == "]" {
			depth--
		}
		if all = append(all, token{text, start, end, depth}); text == "(" || text == "[" {
			depth++
		}
	}
	return all, err
}

func isUnterminated(err error) bool {
	return err != nil && strings.HasPrefix(err.Error(), "unterminated")
}

// begin reports whether they start with these words, of which "" stands for any.
func (ts tokens) begin(words ...string) bool {
	return len(ts) >= len(words) && slices.EqualFunc(ts[:len(words)], words, func(t token, word string) bool {
		return word == "" || strings.EqualFold(t.text, word)
	})
}

// from returns the tokens from the first place where the words stand, or none.
func (ts tokens) from(words ...string) tokens {
	for len(ts) > 0 && !ts.begin(words...) {
		ts = ts[1:]
	}
	return ts
}

// at returns the tokens from a position in the text.
func (ts tokens) at(location int32) tokens {
	i, _ := slices.BinarySearchFunc(ts, int(location), func(t token, start int) int { return t.start - start })
	return ts[i:]
}

// name returns the qualified name that they start with.
func (ts tokens) name() tokens {
	n := 1
	for ts[n:].begin(".", "") {
		n += 2
	}
	return ts[:n]
}

// String joins them with no space, as suits a name.
func (ts tokens) String() string {
	var text strings.Builder
	for _, t := range ts {
		text.WriteString(t.text)
	}
	return text.String()
}

// edit replaces a range of a text.
type edit struct {
	start, end int
	with       string
}

func (ts tokens) replace(with string) edit { return edit{ts[0].start, ts[len(ts)-1].end, with} }

// splice takes edits that don't overlap.
func splice(sql string, edits ...edit) string {
	slices.SortFunc(edits, func(a, b edit) int { return b.start - a.start })
	for _, e := range edits {
		sql = sql[:e.start] + e.with + sql[e.end:]
	}
	return sql
}

// createdTable returns the name in a CREATE TABLE, or nothing for another statement.
func (ts tokens) createdTable() tokens {
	if !ts.begin("CREATE", "TABLE", "", "") || ts[2:].begin("IF", "NOT") {
		return nil
	}
	return ts[2:].name()
}

// withoutElements takes some columns or constraints out of a CREATE TABLE.
func withoutElements(sql string, ts tokens, unwanted func(tokens) bool) string {
	name := ts.createdTable()
	if name == nil {
		return sql
	}
	list := ts[2+len(name):]
	typed := list.begin("OF", "", "")
	if typed {
		list = list[1+len(list[1:].name()):]
	}
	if !list.begin("(") {
		return sql
	}
	var kept []string
	taken := false
	for first, i := 1, 1; i < len(list); i++ {
		if list[i].depth > 1 || list[i].depth == 1 && list[i].text != "," {
			continue
		}
		if element := list[first:i]; unwanted(element) {
			taken = true
		} else if i > first {
			kept = append(kept, "\n    "+sql[element[0].start:element[len(element)-1].end])
		}
		if first = i + 1; list[i].depth == 0 {
			list = list[:i+1]
		}
	}
	switch {
	case !taken:
		return sql
	case typed && kept == nil: // whose list may not be empty
		return splice(sql, list.replace(""))
	}
	return splice(sql, list.replace("("+strings.Join(kept, ",")+"\n)"))
}
