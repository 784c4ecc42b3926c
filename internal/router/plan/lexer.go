package plan

import "strings"

type tokenKind uint8

const (
	tokenEnd      tokenKind = iota
	tokenWord               // a keyword or bare identifier
	tokenInteger            // decimal digits only
	tokenDecimal            // digits and one point
	tokenString             // '...' in one piece, with no prefix
	tokenOperator           // "::" included
	tokenMark               // one of ( ) [ ] , ; . :
	tokenOther              // any other name, literal or parameter
)

type token struct {
	kind       tokenKind
	start, end int
}

// lexer finds the tokens that PostgreSQL's scanner finds with
// standard_conforming_strings on, but may join neighbouring operators. It
// never fails: what PostgreSQL rejects is left for the parser to report.
type lexer struct {
	sql string
	pos int

	// PostgreSQL's scanner reads to the end of a run of operator characters for
	// each comment that opens in it, which is quadratic. rescanned adds that up.
	rescanned, runEnd int
	// between, if set, is told of the blanks between two pieces of a string.
	between func(start, end int)
}

func isDigit(c byte) bool      { return '0' <= c && c <= '9' }
func isSpace(c byte) bool      { return c == ' ' || ('\t' <= c && c <= '\r') }
func isNewline(c byte) bool    { return c == '\n' || c == '\r' }
func isLetter(c byte) bool     { return ('a' <= c|0x20 && c|0x20 <= 'z') || c == '_' || c >= 0x80 }
func isAlnum(c byte) bool      { return isLetter(c) || isDigit(c) }
func isWordByte(c byte) bool   { return isAlnum(c) || c == '$' }
func isOperator(c byte) bool   { return strings.IndexByte("+-*/<>=~!@#%^&|`?", c) >= 0 }
func isDigitRun(c byte) bool   { return isDigit(c) || c == '_' }
func isInsideLine(c byte) bool { return !isNewline(c) }

// peek returns 0 past the end.
func (l *lexer) peek(ahead int) byte {
	if l.pos+ahead < len(l.sql) {
		return l.sql[l.pos+ahead]
	}
	return 0
}

func (l *lexer) at(prefix string) bool { return strings.HasPrefix(l.sql[l.pos:], prefix) }

func (l *lexer) skipWhile(matches func(byte) bool) {
	for l.pos < len(l.sql) && matches(l.sql[l.pos]) {
		l.pos++
	}
}

func (l *lexer) next() token {
	for {
		l.skipBlanks()
		start := l.pos
		if !l.at("/*") {
			kind := l.scan()
			return token{kind, start, l.pos}
		}
		if !l.skipComment() {
			return token{tokenOther, start, l.pos}
		}
	}
}

// skipBlanks skips white space and line comments.
func (l *lexer) skipBlanks() {
	for l.skipWhile(isSpace); l.at("--"); l.skipWhile(isSpace) {
		l.skipWhile(isInsideLine)
	}
}

// skipComment reports whether the block comment was closed.
func (l *lexer) skipComment() bool {
	for depth := 0; l.pos < len(l.sql); {
		switch {
		case l.at("/*"):
			for l.runEnd = max(l.runEnd, l.pos); isOperator(l.peek(l.runEnd - l.pos)); {
				l.runEnd++
			}
			l.rescanned += l.runEnd - l.pos
			l.pos += 2
			depth++
		case l.at("*/"):
			l.pos += 2
			if depth--; depth == 0 {
				return true
			}
		default:
			l.pos++
		}
	}
	return false
}

func (l *lexer) scan() tokenKind {
	switch c := l.peek(0); {
	case l.pos == len(l.sql):
		return tokenEnd
	case isLetter(c):
		return l.scanWord()
	case isDigit(c) || (c == '.' && isDigit(l.peek(1))):
		return l.scanNumber()
	case c == '\'':
		return l.scanString(false)
	case c == '"':
		l.skipQuoted(false)
		return tokenOther
	case c == '$':
		l.skipDollar()
		return tokenOther
	case l.at("::") || l.at(":=") || l.at(".."):
		l.pos += 2
		return tokenOperator
	case isOperator(c):
		for l.pos++; isOperator(l.peek(0)) && !l.at("--") && !l.at("/*"); {
			l.pos++
		}
		return tokenOperator
	}
	l.pos++
	return tokenMark
}

func (l *lexer) scanWord() tokenKind {
	prefix := l.peek(0) | 0x20
	switch {
	case l.peek(1) == '\'' && (prefix == 'e' || prefix == 'b' || prefix == 'x'):
		l.pos++
		l.scanString(prefix == 'e')
		return tokenOther
	case prefix == 'u' && l.peek(1) == '&' && (l.peek(2) == '\'' || l.peek(2) == '"'):
		l.pos += 2
		l.scan()
		return tokenOther
	}
	l.skipWhile(isWordByte)
	return tokenWord
}

func (l *lexer) scanNumber() tokenKind {
	start, kind := l.pos, tokenInteger
	l.skipWhile(isDigitRun)
	if l.peek(0) == '.' && l.peek(1) != '.' {
		kind = tokenDecimal
		l.pos++
		l.skipWhile(isDigitRun)
	}
	if l.peek(0)|0x20 == 'e' && (l.peek(1) == '+' || l.peek(1) == '-') {
		kind = tokenOther
		l.pos += 2
	}
	if isAlnum(l.peek(0)) || strings.Contains(l.sql[start:l.pos], "_") {
		kind = tokenOther
		l.skipWhile(isAlnum)
	}
	return kind
}

// scanString reads a string and its continuations: two strings with only
// blanks between them, a newline among those, are one.
func (l *lexer) scanString(backslashes bool) tokenKind {
	for kind := tokenString; l.skipQuoted(backslashes); kind = tokenOther {
		end := l.pos
		l.skipBlanks()
		if l.peek(0) != '\'' || !strings.ContainsAny(l.sql[end:l.pos], "\r\n") {
			l.pos = end
			return kind
		}
		if l.between != nil {
			l.between(end, l.pos)
		}
	}
	return tokenOther
}

// skipQuoted reports whether the quote at the position was closed.
func (l *lexer) skipQuoted(backslashes bool) bool {
	quote := l.peek(0)
	for l.pos++; l.pos < len(l.sql); l.pos++ {
		switch c := l.sql[l.pos]; {
		case c == quote && l.peek(1) != quote:
			l.pos++
			return true
		case c == quote || (backslashes && c == '\\'):
			l.pos++
		}
	}
	l.pos = len(l.sql)
	return false
}

// skipDollar skips a parameter or a dollar-quoted string.
func (l *lexer) skipDollar() {
	start := l.pos
	if l.pos++; isDigit(l.peek(0)) {
		l.skipWhile(isDigit)
		return
	}
	if l.skipWhile(isAlnum); l.peek(0) != '$' {
		l.pos = start + 1
		return
	}
	l.pos++
	_, rest, _ := strings.Cut(l.sql[l.pos:], l.sql[start:l.pos])
	l.pos = len(l.sql) - len(rest)
}
