// Package pgsql holds the small things that every speaker of SQL needs.
package pgsql

import (
	"errors"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

// State returns an error's SQLSTATE, or "" if it has none.
func State(err error) string {
	if e, ok := errors.AsType[*pgconn.PgError](err); ok {
		return e.Code
	}
	return ""
}

// Literal quotes text for a session that has standard_conforming_strings on.
func Literal(text string) string { return "'" + strings.ReplaceAll(text, "'", "''") + "'" }

// Identifier quotes a name.
func Identifier(name string) string { return pgx.Identifier{name}.Sanitize() }

// Qualified quotes a name with its schema.
func Qualified(schema, name string) string { return Identifier(schema) + "." + Identifier(name) }

// WithHint adds the hint of a router's error to its text.
func WithHint(err error) error {
	if refusal, ok := errors.AsType[*pgconn.PgError](err); ok && refusal.Hint != "" {
		return fmt.Errorf("%w\n%s", err, refusal.Hint)
	}
	return err
}
