package ddl

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"

	"zoneproof/internal/pgsql"
	"zoneproof/internal/router/execute/reference"
	"zoneproof/internal/router/merge"
	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/router/txn"
	"zoneproof/internal/wire"
)

// A shard knows this by its text.
var takePieces = definingStep("SELECT zoneproof.take_code_ddl(), zoneproof.defining_settings()")

var errOwnSettings = pgmsg.Unsupported("DDL in code that has its own role or standard_conforming_strings is not supported", "Send it as a statement of its own.")

var errHandlerOfDDL = pgmsg.Unsupported("an exception handler cannot catch an error that DDL meets on another shard",
	"Send the DDL as a statement of its own, and handle its error in the client.")

func definingStep(sql string) wire.Step {
	return wire.Step{Op: wire.Query, SQL: sql, Flags: wire.DDL | wire.Writes}
}

// Repeat follows a statement whose code has run DDL on shard 0, and has the other shards do the same (rule 22).
// It takes the plan and the place of [plan.NoDDL].
func (s Runner) Repeat(p *plan.Plan, at *txn.Place) error {
	err := s.repeat(p, at)
	if txn.IsStale(err) { // the statement can't start over
		return txn.ErrSchemaChanged
	}
	return merge.Unplaced(err)
}

func (s Runner) repeat(p *plan.Plan, at *txn.Place) error {
	s.Tx.Use(at)
	var taken pgmsg.Answers
	if err := s.RunOn(0, txn.Request{Steps: []wire.Step{takePieces}, Sink: &taken, Catalog: at.Catalog, Scope: wire.ManyShards}); err != nil {
		return err
	}
	var pieces []plan.Piece
	var session map[string]string
	if row := taken.Rows()[0]; cmp.Or(json.Unmarshal(row[0], &pieces), json.Unmarshal(row[1], &session)) != nil {
		return fmt.Errorf("shard 0 has given no list of DDL: %.100q", row[0])
	}
	texts, err := s.Planner.Repeats(s.Scope(), pieces, len(at.Shards) == 1)
	for i := 0; i < len(texts) && err == nil; i++ {
		if err = s.runPiece(at, at.Shards[1:], texts[i], pieces[i].Settings, session); pieces[i].Nested {
			err = reference.PastHandler(err, errHandlerOfDDL)
		}
	}
	if err != nil {
		return err
	}
	if err := s.storeAgain(at, texts, session); err != nil {
		return err
	}
	if err := s.conclude(p, at, strings.Join(texts, ";\n"), true); err != nil {
		return err
	}
	// No catalog shows what came between, but a table that was made meanwhile has rows on no other shard.
	_, err = s.Planner.Repeats(s.Scope(), pieces, len(at.Shards) == 1)
	return err
}

// writtenSQL takes the lists of a [plan.Unstored]. It defines each object as it now stands, since the code may have gone on to alter or drop it.
const writtenSQL = `SELECT pg_catalog.pg_get_functiondef(oid) FROM pg_catalog.pg_proc WHERE oid OPERATOR(pg_catalog.>=) 16384
		AND prosrc OPERATOR(pg_catalog.=) ANY (%s) AND pg_catalog.pg_has_role(proowner, 'USAGE') AND pg_catalog.has_schema_privilege(pronamespace, 'CREATE')
	UNION ALL SELECT pg_catalog.concat('ALTER POLICY ', pg_catalog.quote_ident(polname), ' ON ', polrelid::pg_catalog.regclass,
		' USING (' OPERATOR(pg_catalog.||) pg_catalog.pg_get_expr(polqual, polrelid) OPERATOR(pg_catalog.||) ')',
		' WITH CHECK (' OPERATOR(pg_catalog.||) pg_catalog.pg_get_expr(polwithcheck, polrelid) OPERATOR(pg_catalog.||) ')')
	FROM pg_catalog.pg_policy JOIN pg_catalog.pg_class c ON c.oid OPERATOR(pg_catalog.=) polrelid
	WHERE polname OPERATOR(pg_catalog.=) ANY (%s) AND pg_catalog.pg_has_role(relowner, 'USAGE') AND pg_catalog.has_schema_privilege(relnamespace, 'USAGE')`

func arrayOf(texts []string) string {
	var literals []string
	for _, text := range texts {
		literals = append(literals, pgsql.Literal(text))
	}
	return "ARRAY[" + strings.Join(literals, ", ") + "]::pg_catalog.text[]"
}

// storeAgain gives the functions and policies that code has made the form in which a statement would have stored them.
func (s Runner) storeAgain(at *txn.Place, texts []string, session map[string]string) error {
	found, err := s.Planner.Unstored(s.Scope(), texts)
	if err != nil || len(found.Bodies)+len(found.Policies) == 0 {
		return err
	}
	var written pgmsg.Answers
	ask := wire.Step{Op: wire.Query, SQL: fmt.Sprintf(writtenSQL, arrayOf(found.Bodies), arrayOf(found.Policies))}
	if err := s.RunOn(0, txn.Request{Steps: []wire.Step{ask}, Sink: &written, Catalog: at.Catalog, Scope: wire.ManyShards}); err != nil {
		return err
	}
	for _, row := range written.Rows() {
		p, err := s.Planner.Prepare(s.Scope(), string(row[0]))
		if err == nil && p.Definition != "" {
			err = s.runPiece(at, at.Shards, p.Definition, map[string]string{"check_function_bodies": "off"}, session)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// runPiece runs one under the settings that it had on shard 0.
func (s Runner) runPiece(at *txn.Place, shards []int, sql string, had, session map[string]string) error {
	steps := []wire.Step{definingStep(sql)}
	for _, name := range slices.Sorted(maps.Keys(had)) {
		if had[name] == session[name] {
			continue
		}
		if name == "role" || name == "standard_conforming_strings" {
			return errOwnSettings
		}
		set := func(value string) []wire.Step {
			return []wire.Step{wire.QuietStep(fmt.Sprintf("SELECT pg_catalog.set_config(%s, %s, true)", pgsql.Literal(name), pgsql.Literal(value)))}
		}
		steps = slices.Concat(set(had[name]), steps, set(session[name]))
	}
	return s.Co.Run(txn.Fan{Shards: shards, Request: func(int) txn.Request {
		return txn.Request{Steps: steps, Sink: new(pgmsg.Answers), Catalog: at.Catalog, Basis: &at.Basis, Scope: wire.ManyShards, NeverIdle: s.LastStatement()}
	}})
}
