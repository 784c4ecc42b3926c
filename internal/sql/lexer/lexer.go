package lexer

import "strings"

// Kind is the sort of a token.
type Kind uint8

// The kinds.
const (
	End      Kind = iota
	Word          // a keyword or bare identifier
	Integer       // decimal digits only
	Decimal       // digits and one point
	String        // '...' in one piece, with no prefix
	Operator      // "::" included
	Mark          // one of ( ) [ ] , ; . :
	Other         // any other name, literal or parameter
)

// Token is a stretch of a text, in bytes.
type Token struct {
	Kind       Kind
	Start, End int
}

// Lexer finds the tokens that PostgreSQL's scanner finds with
// standard_conforming_strings on, but may join neighbouring operators. It
// never fails: what PostgreSQL rejects is left for the parser to report.
type Lexer struct {
	SQL string
	Pos int

	// PostgreSQL's scanner reads to the end of a run of operator characters for
	// each comment that opens in it, which is quadratic. rescanned adds that up.
	Rescanned, runEnd int
	// between, if set, is told of the blanks between two pieces of a string.
	Between func(start, end int)
}

// IsDigit is true of a decimal one.
func IsDigit(c byte) bool { return '0' <= c && c <= '9' }

func isSpace(c byte) bool { return c == ' ' || ('\t' <= c && c <= '\r') }

// IsNewline is true of either byte that ends a line.
func IsNewline(c byte) bool { return c == '\n' || c == '\r' }

// IsLetter is true of what may begin a name.
func IsLetter(c byte) bool { return ('a' <= c|0x20 && c|0x20 <= 'z') || c == '_' || c >= 0x80 }

func isAlnum(c byte) bool    { return IsLetter(c) || IsDigit(c) }
func isWordByte(c byte) bool { return isAlnum(c) || c == '$' }

// IsOperator is true of what an operator may have.
func IsOperator(c byte) bool { return strings.IndexByte("+-*/<>=~!@#%^&|`?", c) >= 0 }

func isDigitRun(c byte) bool   { return IsDigit(c) || c == '_' }
func isInsideLine(c byte) bool { return !IsNewline(c) }

// peek returns 0 past the end.
func (l *Lexer) peek(ahead int) byte {
	if l.Pos+ahead < len(l.SQL) {
		return l.SQL[l.Pos+ahead]
	}
	return 0
}

func (l *Lexer) at(prefix string) bool { return strings.HasPrefix(l.SQL[l.Pos:], prefix) }

func (l *Lexer) skipWhile(matches func(byte) bool) {
	for l.Pos < len(l.SQL) && matches(l.SQL[l.Pos]) {
		l.Pos++
	}
}

// Next returns the next token, or one of the kind End.
func (l *Lexer) Next() Token {
	for {
		l.skipBlanks()
		start := l.Pos
		if !l.at("/*") {
			kind := l.scan()
			return Token{kind, start, l.Pos}
		}
		if !l.skipComment() {
			return Token{Other, start, l.Pos}
		}
	}
}

// skipBlanks skips white space and line comments.
func (l *Lexer) skipBlanks() {
	for l.skipWhile(isSpace); l.at("--"); l.skipWhile(isSpace) {
		l.skipWhile(isInsideLine)
	}
}

// skipComment reports whether the block comment was closed.
func (l *Lexer) skipComment() bool {
	for depth := 0; l.Pos < len(l.SQL); {
		switch {
		case l.at("/*"):
			for l.runEnd = max(l.runEnd, l.Pos); IsOperator(l.peek(l.runEnd - l.Pos)); {
				l.runEnd++
			}
			l.Rescanned += l.runEnd - l.Pos
			l.Pos += 2
			depth++
		case l.at("*/"):
			l.Pos += 2
			if depth--; depth == 0 {
				return true
			}
		default:
			l.Pos++
		}
	}
	return false
}

func (l *Lexer) scan() Kind {
	switch c := l.peek(0); {
	case l.Pos == len(l.SQL):
		return End
	case IsLetter(c):
		return l.scanWord()
	case IsDigit(c) || (c == '.' && IsDigit(l.peek(1))):
		return l.scanNumber()
	case c == '\'':
		return l.scanString(false)
	case c == '"':
		l.skipQuoted(false)
		return Other
	case c == '$':
		l.skipDollar()
		return Other
	case l.at("::") || l.at(":=") || l.at(".."):
		l.Pos += 2
		return Operator
	case IsOperator(c):
		for l.Pos++; IsOperator(l.peek(0)) && !l.at("--") && !l.at("/*"); {
			l.Pos++
		}
		return Operator
	}
	l.Pos++
	return Mark
}

func (l *Lexer) scanWord() Kind {
	prefix := l.peek(0) | 0x20
	switch {
	case l.peek(1) == '\'' && (prefix == 'e' || prefix == 'b' || prefix == 'x'):
		l.Pos++
		l.scanString(prefix == 'e')
		return Other
	case prefix == 'u' && l.peek(1) == '&' && (l.peek(2) == '\'' || l.peek(2) == '"'):
		l.Pos += 2
		l.scan()
		return Other
	}
	l.skipWhile(isWordByte)
	return Word
}

func (l *Lexer) scanNumber() Kind {
	start, kind := l.Pos, Integer
	l.skipWhile(isDigitRun)
	if l.peek(0) == '.' && l.peek(1) != '.' {
		kind = Decimal
		l.Pos++
		l.skipWhile(isDigitRun)
	}
	if l.peek(0)|0x20 == 'e' && (l.peek(1) == '+' || l.peek(1) == '-') {
		kind = Other
		l.Pos += 2
	}
	if isAlnum(l.peek(0)) || strings.Contains(l.SQL[start:l.Pos], "_") {
		kind = Other
		l.skipWhile(isAlnum)
	}
	return kind
}

// scanString reads a string and its continuations: two strings with only
// blanks between them, a newline among those, are one.
func (l *Lexer) scanString(backslashes bool) Kind {
	for kind := String; l.skipQuoted(backslashes); kind = Other {
		end := l.Pos
		l.skipBlanks()
		if l.peek(0) != '\'' || !strings.ContainsAny(l.SQL[end:l.Pos], "\r\n") {
			l.Pos = end
			return kind
		}
		if l.Between != nil {
			l.Between(end, l.Pos)
		}
	}
	return Other
}

// skipQuoted reports whether the quote at the position was closed.
func (l *Lexer) skipQuoted(backslashes bool) bool {
	quote := l.peek(0)
	for l.Pos++; l.Pos < len(l.SQL); l.Pos++ {
		if !backslashes { // this search takes many bytes at a time
			plain := strings.IndexByte(l.SQL[l.Pos:], quote)
			if plain < 0 {
				break
			}
			l.Pos += plain
		}
		switch c := l.SQL[l.Pos]; {
		case c == quote && l.peek(1) != quote:
			l.Pos++
			return true
		case c == quote || (backslashes && c == '\\'):
			l.Pos++
		}
	}
	l.Pos = len(l.SQL)
	return false
}

// skipDollar skips a parameter or a dollar-quoted string.
func (l *Lexer) skipDollar() {
	start := l.Pos
	if l.Pos++; IsDigit(l.peek(0)) {
		l.skipWhile(IsDigit)
		return
	}
	if l.skipWhile(isAlnum); l.peek(0) != '$' {
		l.Pos = start + 1
		return
	}
	l.Pos++
	_, rest, _ := strings.Cut(l.SQL[l.Pos:], l.SQL[start:l.Pos])
	l.Pos = len(l.SQL) - len(rest)
}
