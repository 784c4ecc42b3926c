package move

import (
	"context"
	"io"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"zoneproof/internal/collation"
)

// ForgetSteps is the statement that must come between two different parts.
const ForgetSteps = dropLedger

// RunPart is Run for a script that a program has put together, as one of several. It says nothing but its
// progress, and keeps its steps on record, so that to run it again does nothing.
func (l Load) RunPart(ctx context.Context) error {
	l.Dump = io.MultiReader(l.Dump, strings.NewReader("\n"+endOfDump+"\n"))
	l.AcceptCode = true // it names no owners, so that program has judged its code
	return l.connected(ctx, func(w *loader) error {
		steps := newSteps(w)
		steps.bare = true // an earlier part may have made the tables
		return steps.takeAll(ctx)
	})
}

// Schema is that of a single PostgreSQL's database, without its owners and grants.
type Schema struct {
	Collation   collation.Collation
	Definitions []Definition
}

// Definition is one of the statements that pg_dump writes.
type Definition struct {
	SQL string
	// Tree is nil for syntax that the parser doesn't know.
	Tree *pg.Node
	// FollowsTables is true of those that come only once every table is defined.
	FollowsTables bool
}

// ReadSchema runs pg_dump, with any further arguments.
func ReadSchema(ctx context.Context, url string, args ...string) (schema Schema, _ error) {
	source, err := connect(ctx, url, "SET search_path = ''; SET client_encoding = 'UTF8'; SET statement_timeout = 0; SET idle_session_timeout = 0")
	if err != nil {
		return schema, err
	}
	defer source.close()
	text, err := pgDump(ctx, url, source.config.Password, append(args, "--schema-only", "--create", "--encoding=UTF8", "--restrict-key=unused",
		"--no-owner", "--no-privileges", "--no-publications", "--no-subscriptions", "--no-tablespaces")...)
	if err != nil {
		return schema, err
	}
	dump := newScript(strings.NewReader(text), 0)
	dump.collated = func(c collation.Collation) error {
		schema.Collation = c
		return nil
	}
	statements, err := source.definitions(ctx, dump)
	for _, st := range statements {
		schema.Definitions = append(schema.Definitions, Definition{st.sql, st.tree, st.followsTables()})
	}
	return schema, err
}

// Whole makes a dump of some statements.
func Whole(statements []string) io.Reader {
	return strings.NewReader(strings.Join(statements, "\n") + "\n" + endOfDump + "\n")
}
