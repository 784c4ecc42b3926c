package transfer

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"zoneproof/internal/postgres"
	"zoneproof/internal/sql/lexer"
	"zoneproof/internal/wire"
)

// A shard that joins gets shard 0's roles, schema and reference tables. The session's tables are those.

const (
	copiedRows  = 5000
	copiedBytes = 1 << 20
	noPlace     = "(0,0)"
)

var errEnough = errors.New("no more rows fit")

// drawBlueprint needs DDL to be kept out already.
func (s *session) drawBlueprint(ctx context.Context, node JoinNode) (*wire.Blueprint, error) {
	facts, err := s.first(ctx, `SELECT zoneproof.script_of_site(), zoneproof.script_of_owners(), zoneproof.script_of_places(),
		zoneproof.script_of_dropped_defaults(), zoneproof.script_of_chosen_names(), json_build_object('Bodies', zoneproof.numbered_bodies(),
			'Omit', (SELECT json_object_agg(oids, true) FROM zoneproof.undumped), 'Ranks', (SELECT json_object_agg(oids, rank) FROM zoneproof.ranks_in_dump))`)
	if err != nil {
		return nil, err
	}
	var wanted struct {
		postgres.DumpPlan
		Bodies []body
	}
	if err := json.Unmarshal([]byte(facts[5]), &wanted); err != nil {
		return nil, err
	}
	dump, err := node.DumpSchema(ctx, wanted.DumpPlan)
	return &wire.Blueprint{Roles: facts[0], Schema: faithful(dump.Objects, wanted.Bodies) + facts[3], Owners: facts[1], Grants: dump.Grants, Places: facts[4] + facts[2]}, err
}

// build permits one of the schema's statements at a time. So no code that it runs can do DDL, or change a setting for the next.
func (s *session) build(ctx context.Context, b *wire.Blueprint) error {
	builder, err := s.value(ctx, b.Roles+"; SELECT oid, zoneproof.make_runner(oid) FROM pg_roles WHERE rolname = 'zoneproof_builder'")
	if err != nil {
		return err
	}
	run := []string{"SELECT NULL::tid, NULL::xid, zoneproof.run_script($1), NULL::bytea"}
	for _, statement := range statementsOf(b.Schema) {
		if _, err := column(ctx, s.conn, "UPDATE zoneproof.ddl SET repair = $1", []byte(statement)); err != nil {
			return err
		}
		if words := lexer.Tokenize(statement); words.Word(0) == "create" && words.Word(1) == "extension" { // which comes before all users' code
			if err := s.conn.Exec(ctx, "SELECT zoneproof.trust_extensions()").Close(); err != nil {
				return err
			}
		}
		if err := s.runAs(ctx, uint32(integer(builder)), run, []byte(statement), nil); err != nil {
			return err
		}
	}
	for _, sql := range []string{"DROP FUNCTION zoneproof.run_as_" + builder, b.Owners, b.Grants, "RESET ALL", b.Places} {
		if err := s.conn.Exec(ctx, sql).Close(); err != nil {
			return err
		}
	}
	unmute, err := s.value(ctx, "SELECT zoneproof.mute_copies_in_join()")
	if err == nil {
		err = s.openCopies(ctx)
	}
	s.undo += unmute
	return err
}

// statementsOf splits a dump, which quotes each reserved word that is a name.
// Each keeps its semicolon, or the permit for it would cover a text that goes on after it.
func statementsOf(script string) (statements []string) {
	words, first, depth := lexer.Tokenize(script), 0, 0
	for i := range words.Tokens {
		switch word := words.Word(i); {
		case word == "(" || word == "case" || word == "begin" && words.Word(i+1) == "atomic":
			depth++
		case word == ")" || word == "end":
			depth--
		case word == ";" && (depth == 0 || i == len(words.Tokens)-1):
			statements, first = append(statements, words.UpTo(i+1).From(first).String()), i+1
		}
	}
	return statements
}

// openCopies keeps their writers out from now on.
func (s *session) openCopies(ctx context.Context) error {
	tables, err := s.value(ctx, "SELECT zoneproof.describe_copied_tables()")
	if err != nil {
		return err
	}
	if err := json.Unmarshal([]byte(tables), &s.tables); err != nil {
		return err
	}
	for _, t := range s.tables {
		if _, err := column(ctx, s.conn, "LOCK "+t.Name+" IN SHARE MODE"); err != nil {
			return err
		}
	}
	return s.makeRunners(ctx)
}

// takeCopies returns the rows that follow some, or nil at the end. A scan by ctid goes in order, and digest would show a row that it missed.
func (s *session) takeCopies(ctx context.Context, after *wire.CopiedRows) (*wire.CopiedRows, error) {
	if after == nil {
		if err := s.openCopies(ctx); err != nil {
			return nil, err
		}
		after = &wire.CopiedRows{Last: noPlace}
	}
	for next := *after; next.Table < len(s.tables); next.Table, next.Last = next.Table+1, noPlace {
		var texts array
		t, bytes := &s.tables[next.Table], 0
		sql := fmt.Sprintf("SELECT ctid, xmin, %s, textsend(concat(ctid)) FROM ONLY %s AS t WHERE ctid > $1::tid LIMIT %d", t.line(), t.Name, copiedRows)
		err := s.run(ctx, t, sql, []byte(next.Last), func(r row) error {
			if bytes >= copiedBytes {
				return errEnough
			}
			texts.add(r.line)
			bytes, next.Last = bytes+len(r.line), string(r.hashes)
			return nil
		})
		if err != nil && !errors.Is(err, errEnough) {
			return nil, err
		}
		if bytes > 0 {
			next.Texts = texts.text()
			return &next, nil
		}
	}
	return nil, nil
}

func (s *session) putCopies(ctx context.Context, rows *wire.CopiedRows) error {
	if rows.Table >= len(s.tables) {
		return lastingError("it lacks a reference table")
	}
	t := &s.tables[rows.Table]
	return s.run(ctx, t, fmt.Sprintf(`INSERT INTO %[1]s (%[2]s) OVERRIDING SYSTEM VALUE SELECT %[2]s FROM unnest($1::%[1]s[])
		RETURNING ctid, NULL::xid, NULL::text, NULL::bytea`, t.Name, t.Columns), rows.Texts, func(row) error {
		s.counted.others++
		return nil
	})
}

// digest ends the copying.
func (s *session) digest(ctx context.Context) (map[string]string, error) {
	digests := map[string]string{wire.ComparesMeanings: "yes"}
	err := s.runOnEach(ctx, func(t *table) string {
		return "SELECT NULL::tid, NULL::xid, concat(count(*), ' ', sum(hashtextextended(" + t.line() + ", 0))), ''::bytea FROM ONLY " + t.Name + " AS t"
	}, nil, func(table int, r row) error {
		digests["rows of "+s.tables[table].Name] = string(r.line)
		return nil
	})
	if err == nil {
		err = s.finish(ctx)
	}
	if err != nil {
		return nil, err
	}
	listings, err := s.value(ctx, "SELECT zoneproof.digest_catalog()::jsonb || coalesce(zoneproof.digest_meanings()::jsonb, '{}')")
	if err != nil {
		return nil, err
	}
	return digests, json.Unmarshal([]byte(listings), &digests)
}
