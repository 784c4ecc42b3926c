// Package move loads what pg_dump wrote into a cluster, and dumps a cluster in a form
// that a single PostgreSQL loads. It is an ordinary client of a router.
package move

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"zoneproof/internal/collation"
	"zoneproof/internal/router/copyrows"
	"zoneproof/internal/sql/parser"
)

const (
	endOfRows   = `\.`
	startOfDump = "-- PostgreSQL database dump"
	endOfDump   = "-- PostgreSQL database dump complete"
	// firstSetting begins a dump whose first comment is missing.
	firstSetting = "SET statement_timeout = 0;"
	// clusterMark begins a comment that holds a statement for a cluster alone.
	clusterMark = "-- zoneproof: "
	shardTable  = "SELECT zoneproof.shard_table("
)

// forClusters hides a statement from a single PostgreSQL. It is quoted if a name has a line break.
func forClusters(sql string) string {
	if strings.ContainsAny(sql, "\r\n") {
		sql = strconv.Quote(sql)
	}
	return clusterMark + sql
}

// unmark reads what forClusters wrote.
func (st *statement) unmark(line []byte) error {
	sql := string(line[len(clusterMark):])
	if unquoted, err := strconv.Unquote(sql); err == nil {
		sql = unquoted
	}
	if !strings.HasSuffix(sql, ";") || !st.parse(sql) {
		return fmt.Errorf("line %d begins with %q, but no whole statement follows", st.line, clusterMark)
	}
	return nil
}

// statement is one of a script's. A COPY with many rows comes as several, each with some.
type statement struct {
	sql string
	// tree is nil for syntax that the parser doesn't know, which a router will refuse.
	tree *pg.Node
	// others are those that follow it in the same text, which pg_dump never writes.
	others []*pg.RawStmt
	tokens tokens
	// line is where it starts, or else where its rows do.
	line int
	rows []byte
	// prelude is a query that must come before the rows, in their transaction.
	prelude string
	// first is SQL that must come just before it, unless its step is done. That may set a path.
	first string
	path  Path
	// heading is the last comment in which pg_dump named an object and its owner.
	heading string
	// handover is the later statement that gives its object an owner. That is done once a deputy has run both.
	handover *statement
	done     bool
	// loader is the role for which a deputy runs it, if one does.
	loader string
	// entered says that its rows go through the root of the table that it names.
	entered bool
	// watched says that its step must leave the session's settings as they were.
	watched bool
}

// script reads the plain format of pg_dump.
type script struct {
	source *bufio.Reader
	// batchBytes is the size from which a COPY's rows are cut.
	batchBytes int
	lines      int
	// copying is the COPY whose rows come next, if any do.
	copying *statement
	// waiting are the statements that are left of a line.
	waiting []*statement
	// complete says that the comment with which pg_dump ends has come, and no other dump has begun
	// since. A pg_dump that fails may stop between two statements. Rails and people add some below the end.
	complete bool
	// reopened is the line at which the last such dump began.
	reopened int
	heading  string
	// collated is told the source's collation, if the dump names it.
	collated func(collation.Collation) error
	// defaulted, if set, is told the settings that the dump gives to its database.
	defaulted func([]Default) error
	// created says that the dump has made its database, and so may connect to it.
	created bool
}

func newScript(source io.Reader, batchBytes int) *script {
	return &script{source: bufio.NewReaderSize(source, 1<<20), batchBytes: batchBytes, collated: func(collation.Collation) error { return nil }}
}

// next returns io.EOF after the last statement.
func (s *script) next() (*statement, error) {
	if s.copying == nil {
		st, err := s.nextInDatabase()
		if err != nil {
			return nil, err
		}
		copies := st.tree.GetCopyStmt().GetIsFrom()
		if copies || st.sql == firstSetting {
			s.reopen(st.line)
		}
		if !copies {
			return st, nil
		}
		s.copying = st
	}
	return s.readRows()
}

func (s *script) reopen(line int) {
	if s.complete {
		s.complete, s.reopened = false, line
	}
}

// cutShort is the error for a script that has ended and is not complete.
func (s *script) cutShort() error {
	switch {
	case s.lines == 0:
		return errors.New("the dump is empty")
	case s.reopened > 0:
		return fmt.Errorf("another dump seems to begin at line %d, and has no end: is it cut short? If not, add the line %q below it", s.reopened, endOfDump)
	}
	return fmt.Errorf("the dump lacks the line with which pg_dump ends: is it cut short? If not, add the line %q below it", endOfDump)
}

// nextInDatabase takes only the collation and the settings from what pg_dump --create adds.
func (s *script) nextInDatabase() (*statement, error) {
	var defaults []Default
	for {
		st, err := s.nextStatement()
		if (err != nil || !st.isForDatabase()) && len(defaults) > 0 && s.defaulted != nil {
			err = cmp.Or(s.defaulted(defaults), err)
		}
		if err != nil {
			return nil, err
		}
		switch database := st.tree.GetCreatedbStmt(); {
		case database != nil && s.created:
			return nil, fmt.Errorf("line %d makes a second database: a cluster has one", st.line)
		case database != nil && len(st.others) == 0:
			s.created = true
			if err := s.nameSource(collationOf(database)); err != nil {
				return nil, fmt.Errorf("line %d: %w", st.line, err)
			}
		case !s.created || !st.isForDatabase():
			return st, nil
		}
		if d, found := st.givenDefault(); found {
			defaults = append(defaults, d)
		}
	}
}

func (s *script) nameSource(source collation.Collation, err error) error {
	if err != nil {
		return err
	}
	return s.collated(source)
}

// noteAside takes what a line between statements tells.
func (s *script) noteAside(line string) error {
	switch trimmed := strings.TrimSpace(line); {
	case trimmed == startOfDump:
		s.reopen(s.lines)
	case trimmed == endOfDump:
		s.complete = true
	case strings.HasPrefix(trimmed, "-- Name: "):
		s.heading = strings.TrimRight(line, "\r\n")
	case strings.HasPrefix(trimmed, collationMark):
		if err := s.nameSource(collation.Parse(trimmed[len(collationMark):])); err != nil {
			return fmt.Errorf("line %d: %w", s.lines, err)
		}
	}
	return nil
}

// nextStatement parts those of one text if a setting or a COPY is among them, since a load repeats those.
func (s *script) nextStatement() (*statement, error) {
	if len(s.waiting) == 0 {
		st, err := s.readStatement()
		repeated := func(tree *pg.Node) bool { return setsForSession(tree) || tree.GetCopyStmt().GetIsFrom() }
		if err != nil || len(st.others) == 0 || !st.has(repeated) || st.controlsTransaction() {
			return st, err
		}
		s.waiting = st.parts()
	}
	st := s.waiting[0]
	s.waiting = s.waiting[1:]
	return st, nil
}

func (st *statement) parts() (all []*statement) {
	first := 0
	for i, t := range st.tokens {
		part := &statement{line: st.line, heading: st.heading}
		if t.text == ";" && t.depth == 0 && part.parse(st.sql[st.tokens[first].start:t.end]) {
			all, first = append(all, part), i+1
		}
	}
	return all
}

// appendLine returns io.EOF only if there is nothing left.
func (s *script) appendLine(text []byte, limit int) ([]byte, error) {
	for start := len(text); ; {
		piece, err := s.source.ReadSlice('\n')
		switch text = append(text, piece...); {
		case len(text)-start > limit:
			return nil, fmt.Errorf("line %d is longer than %d MiB", s.lines+1, limit>>20)
		case err == nil, errors.Is(err, io.EOF) && len(text) > start:
			s.lines++
			return text, nil
		case !errors.Is(err, bufio.ErrBufferFull):
			return text, err
		}
	}
}

// readStatement relies on pg_dump ending a line after each statement.
func (s *script) readStatement() (*statement, error) {
	st := &statement{line: s.lines + 1, heading: s.heading}
	for text := []byte(nil); len(text) <= parser.MaxBytes; {
		var err error
		before := len(text)
		if text, err = s.appendLine(text, parser.MaxBytes); errors.Is(err, io.EOF) && len(text) > 0 {
			return st, st.parseLast(text)
		} else if err != nil {
			return nil, err
		}
		if before > 0 && string(bytes.TrimSpace(text[before:])) == endOfDump && st.parseLast(text[:before]) == nil {
			s.complete = true
			return st, nil
		}
		if st.line == 1 && s.lines == 1 {
			if text = bytes.TrimPrefix(text, []byte("\ufeff")); isArchive(text) {
				return nil, errors.New("the dump is an archive, compressed or in UTF-16: pipe it through pg_restore -f -, gunzip or iconv")
			}
		}
		switch trimmed := bytes.TrimSpace(text); {
		case bytes.HasPrefix(trimmed, []byte(clusterMark)) && st.line == s.lines:
			return st, st.unmark(trimmed)
		case (isAside(trimmed) || s.created && isConnect(trimmed)) && st.line == s.lines, isBlockComment(trimmed):
			if err := s.noteAside(string(text)); err != nil {
				return nil, err
			}
			text, st.line, st.heading = text[:0], s.lines+1, s.heading
		case trimmed[0] == '\\':
			return nil, fmt.Errorf("line %d is a command for psql: dump one database, with pg_dump", st.line)
		case trimmed[len(trimmed)-1] == ';' && st.parse(withOwnLineEnds(text)):
			return st, nil
		}
	}
	return nil, fmt.Errorf("the statement at line %d is longer than %d MiB", st.line, parser.MaxBytes>>20)
}

// parseLast takes a text that no line will add to. It is whole if only comments follow its semicolon.
func (st *statement) parseLast(text []byte) error {
	if !st.parse(withOwnLineEnds(text)) {
		return fmt.Errorf("the dump ends inside the statement at line %d: is it cut short, or does that lack its semicolon?", st.line)
	}
	return nil
}

// withOwnLineEnds undoes a conversion to Windows' line ends, which would change the
// strings and bodies that span lines. A statement's last line end is in none, and tells.
func withOwnLineEnds(text []byte) string {
	if bytes.HasSuffix(text, []byte("\r\n")) {
		text = bytes.ReplaceAll(text, []byte("\r\n"), []byte("\n"))
	}
	return string(bytes.TrimSpace(text))
}

func isArchive(start []byte) bool {
	return bytes.HasPrefix(start, []byte("PGDMP")) || bytes.IndexByte(start, 0) >= 0 || bytes.HasPrefix(start, []byte("\x1f\x8b"))
}

// isAside is true of a line between statements that means nothing to a server.
func isAside(line []byte) bool {
	return len(line) == 0 || bytes.HasPrefix(line, []byte("--")) ||
		bytes.HasPrefix(line, []byte(`\restrict `)) || bytes.HasPrefix(line, []byte(`\unrestrict `))
}

func isBlockComment(text []byte) bool {
	if !bytes.HasPrefix(text, []byte("/*")) || !bytes.HasSuffix(text, []byte("*/")) {
		return false
	}
	all, err := scan(string(text))
	return err == nil && len(all) == 0
}

// isConnect is true of the lines with which pg_dump --create enters its database.
func isConnect(line []byte) bool {
	return bytes.HasPrefix(line, []byte(`\connect `)) || string(line) == `\encoding SQL_ASCII`
}

// parse reports whether a text that ends in a semicolon is a whole statement.
func (st *statement) parse(sql string) bool {
	all, err := scan(sql)
	if isUnterminated(err) {
		return false
	}
	// The semicolon may be in a comment, or among the actions of a rule or the statements of a body.
	if err == nil && (len(all) == 0 || all[len(all)-1].text != ";" || all[len(all)-1].depth > 0) {
		return false
	}
	tree, err := pg.Parse(parser.WithoutComments(sql))
	if err != nil {
		tree, err = pg.Parse(parser.WithoutComments(parser.AsPostgreSQL17(sql)))
	}
	if err != nil && strings.HasSuffix(err.Error(), "at end of input") {
		return false
	}
	if st.sql, st.tokens = sql, all; len(tree.GetStmts()) > 0 {
		st.tree, st.others = tree.GetStmts()[0].GetStmt(), tree.GetStmts()[1:]
	}
	return true
}

func (s *script) readRows() (_ *statement, err error) {
	batch := *s.copying
	for batch.line, batch.rows = s.lines+1, []byte{}; len(batch.rows) < s.batchBytes || !batch.mayCut(batch.rows); {
		start := len(batch.rows)
		if batch.rows, err = s.appendLine(batch.rows, copyrows.MaxRowBytes); errors.Is(err, io.EOF) {
			return nil, fmt.Errorf("the dump ends inside the rows of the COPY at line %d: is it cut short?", s.copying.line)
		} else if err != nil {
			return nil, err
		}
		if line := batch.rows[start:]; line[0] == '\\' && string(bytes.TrimSpace(line)) == endOfRows {
			if string(bytes.TrimRight(line, "\r\n")) != endOfRows {
				return nil, fmt.Errorf("line %d has spaces at its end, and so may the rows before it: load the file as pg_dump wrote it", s.lines)
			}
			batch.rows, s.copying = batch.rows[:start], nil
			break
		}
	}
	return &batch, nil
}

// mayCut reports whether a COPY's rows can be sent as two, after a line.
func (st *statement) mayCut(before []byte) bool {
	line := bytes.TrimRight(before, "\r\n")
	escaped := (len(line)-len(bytes.TrimRight(line, `\`)))%2 == 1
	return !escaped && !slices.ContainsFunc(st.tree.GetCopyStmt().GetOptions(), func(option *pg.Node) bool {
		return option.GetDefElem().GetArg().GetString_().GetSval() != "text" && !slices.Contains(optionsOfEachRow, option.GetDefElem().GetDefname())
	})
}

// optionsOfEachRow leave a row to a line, and count none.
var optionsOfEachRow = []string{"delimiter", "null", "default", "encoding", "freeze", "on_error", "log_verbosity"}

// isData is true of rows, and of a sequence's value.
func (st *statement) isData() bool {
	return st.rows != nil || st.tree.GetInsertStmt() != nil || st.setsSequence()
}

// setsSequence is true of a plain call of setval.
func (st *statement) setsSequence() bool {
	return st.has(func(tree *pg.Node) bool { return tree.GetSelectStmt() != nil }) && len(st.tokens.from("setval", "(")) > 0
}

func (st *statement) has(wanted func(*pg.Node) bool) bool {
	return wanted(st.tree) || slices.ContainsFunc(st.others, func(other *pg.RawStmt) bool { return wanted(other.GetStmt()) })
}

func (st *statement) controlsTransaction() bool {
	return st.has(func(tree *pg.Node) bool { return tree.GetTransactionStmt() != nil })
}

// isBracket is true of a lone BEGIN or COMMIT, as pg_restore puts around statements.
func (st *statement) isBracket() bool {
	kind := st.tree.GetTransactionStmt().GetKind()
	return len(st.others) == 0 && (kind == pg.TransactionStmtKind_TRANS_STMT_BEGIN ||
		kind == pg.TransactionStmtKind_TRANS_STMT_START || kind == pg.TransactionStmtKind_TRANS_STMT_COMMIT)
}

// followsTables is true of the statements that pg_dump writes only once every table is defined.
func (st *statement) followsTables() bool {
	return st.isData() || st.buildsIndex() || strings.HasPrefix(st.sql, shardTable)
}

// buildsIndex is true of any constraint too, since that reads the whole table.
func (st *statement) buildsIndex() bool {
	return st.altersTable(pg.AlterTableType_AT_AddConstraint) || st.tree.GetIndexStmt() != nil
}

// makesIndex leaves out the constraints that have none.
func (st *statement) makesIndex() bool {
	return st.tree.GetIndexStmt() != nil || slices.ContainsFunc(st.tree.GetAlterTableStmt().GetCmds(), func(command *pg.Node) bool {
		kind := command.GetAlterTableCmd().GetDef().GetConstraint().GetContype()
		return kind == pg.ConstrType_CONSTR_PRIMARY || kind == pg.ConstrType_CONSTR_UNIQUE || kind == pg.ConstrType_CONSTR_EXCLUSION
	})
}

func (st *statement) altersTable(how pg.AlterTableType) bool {
	return slices.ContainsFunc(st.tree.GetAlterTableStmt().GetCmds(), func(command *pg.Node) bool { return command.GetAlterTableCmd().GetSubtype() == how })
}

// title is its first line, for people.
func (st *statement) title() string {
	const width = 100
	if table := st.tree.GetCopyStmt().GetRelation(); table != nil {
		return "COPY " + strings.TrimPrefix(table.GetSchemaname()+"."+table.GetRelname(), ".")
	}
	first, _, _ := strings.Cut(st.sql, "\n")
	return fmt.Sprintf("%.*s", width, strings.TrimSpace(first))
}
