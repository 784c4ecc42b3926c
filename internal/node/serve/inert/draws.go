package inert

import (
	"context"
	_ "embed"
	"fmt"
	"regexp"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgtype"
)

//go:embed draws.sql
var drawsSQL string

// lacksSelect matches the queries that a Judge doesn't know by their first word.
var lacksSelect = regexp.MustCompile(`(?i)^\s*(table|values)\b`)

// Drawing says how the statements of a database can take values from sequences.
type Drawing struct {
	// Sequences says that there is one, and Unbidden that a write may draw even if it asks for no default.
	Sequences, Unbidden bool
	sources             sources
}

// LoadDrawing reads the schema, on one of the node's own connections.
func LoadDrawing(ctx context.Context, conn *pgconn.PgConn) (Drawing, error) {
	rows, err := readOften(ctx, conn, drawsSQL, pgtype.TextFormatCode)
	if err != nil {
		return Drawing{}, fmt.Errorf("look for ways to draw from a sequence: %w", err)
	}
	sources, err := loadSources(ctx, conn)
	return Drawing{Sequences: string(rows[0][0]) == "t", Unbidden: string(rows[0][1]) == "t", sources: sources}, err
}

// MayDraw is false only of a statement that is sure to take no value from a sequence.
func (j *Judge) MayDraw(sql string, d Drawing) bool {
	if !d.Sequences {
		return false
	}
	found := j.read(sql)
	if found.has(anywhere) && lacksSelect.MatchString(sql) {
		found = j.read("SELECT " + sql)
	}
	if found.tame() {
		return found.has(writeKeyword | fillsDefaults | numbered)
	}
	return d.Unbidden || found.has(anywhere) || found.has(fillsDefaults)
}

// Places is a set of those in which a transaction can keep a value. Most are tables, of which several may count as one.
type Places uint64

const (
	// Session is all that a backend keeps. Any statement may read it, and no tame one puts a value there that another can read.
	Session Places = 1
	// Everywhere is what a statement may use unless it is tame.
	Everywhere = ^Places(0)
)

// KeepsToKeys reports whether one statement, if it changes no row, is sure to have read only tables, and only by what it
// names. An insert may not, since another key's row can have its unique value.
func (j *Judge) KeepsToKeys(sql string) bool {
	found := j.read(sql)
	return found.tame() && !found.has(writeKeyword|fillsDefaults) && found.places|j.unnamed != Everywhere
}

// Places returns all that one statement may read or write.
func (j *Judge) Places(sql string) Places {
	if found := j.read(sql); found.tame() {
		return found.places | j.unnamed | Session
	}
	return Everywhere
}
