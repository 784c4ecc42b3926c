package plan

import (
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"zoneproof/internal/router/plan/finding"
	"zoneproof/internal/sql/ast"
	"zoneproof/internal/sql/effect"
	"zoneproof/internal/sql/sqlerr"
	"zoneproof/internal/terse"
)

// internalFunctions each do one shard's share of something that a router does on all. They run as the client's role, so no privilege can hide them.
var internalFunctions = terse.SetOf(`setval draw notify
	begin_audit end_audit audit_triggers note_traced fence_deferred fence_triggers
	take_edits repeat_edits repeat_locks begin_rounds note_equal_copies
	assign_key assign_copies register_global_index put_in_outbox post_entry open_empty_index finish_index_concurrently withdraw_index
	survey_table mute_table shard_tables rewind_sequences delete_leaving fetch_leaving store_arrivals finish_sharding
	oblige reserve_keys outlast_reservations find_rivals list_keys mark_validated renew_constraints renumber retire_uniques lift_triggers report_key report_new_keys report_mend report_leaver report_unique
	is_taken sees_all_rows has_rows rows_to_copy held_rows read_keys keep_keys continue_as_owner suspect_tangle show_stored_queries`)

// ErrCallsInternal is for a statement with [effect.CallsInternal] that no router has written.
var ErrCallsInternal = sqlerr.Unsupported("calling an internal function of the schema zoneproof",
	"It would reach one shard alone. Use the statement or the built-in that it stands for, such as setval.")

// noteInternalCall finds a call of one of those, or of the original of a wrapped built-in.
func noteInternalCall(f *finding.Findings, name ast.Name, node *pg.FuncCall) {
	own := f.Names.Own(name)
	if !internalFunctions[own] && !strings.HasPrefix(own, "own_") || node == nil {
		return
	}
	if name.Schema == "" && (f.Names.Candidates(name) != nil || own == "setval" && len(node.GetArgs()) <= 3) {
		return // search_path has the schema, but the name is also a user's or PostgreSQL's
	}
	if f.Add(effect.CallsInternal); !f.InStatement() {
		f.Refuse(ErrCallsInternal)
	}
}
