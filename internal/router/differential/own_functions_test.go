package differential

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"zoneproof/internal/terse"
)

// Those that can change nothing are left out, and so are those that need a node's secret or its permit for DDL.
const callableSQL = `SELECT DISTINCT proname FROM pg_catalog.pg_proc p JOIN pg_catalog.pg_namespace n ON n.oid = pronamespace JOIN pg_catalog.pg_type t ON t.oid = prorettype
	WHERE nspname = 'zoneproof' AND provolatile = 'v' AND typname !~ 'trigger$' AND has_function_privilege(p.oid, 'EXECUTE')
	AND prosrc !~ 'zoneproof[.]require_(node|permit)[(]'`

// callable are the functions of ours that a router need not refuse.
var callable = []map[string]bool{
	// These are for users and operators.
	terse.SetOf(`shard_table reference_table global_index drop_global_index check_constraints begin_dump`),
	// These stand in for built-ins, in statements that routers rewrite.
	terse.SetOf(`set_config next_identity signal pg_cancel_backend pg_terminate_backend pg_database_size pg_indexes_size pg_relation_size pg_table_size
		pg_total_relation_size pg_get_sequence_data pg_sequence_last_value pg_stat_statements pg_stat_statements_info pg_stat_statements_reset`),
	// These only read, or raise an error or a notice.
	terse.SetOf(`altered as_void awaits_key catalog_writes check_request check_unkeyed ddl_callers ddl_may_be_unseen doubted_reads doubts_copies has_deferring
		is_doubted is_in_block is_own keys_alike last_drawn last_reset may_defer_code may_have_changed_catalogs may_have_scanned may_have_scanned_unsharded
		most_bytes_to_shard next_reset on_every_shard on_shard_zero read_bound recalled_lots refuse refuse_code refuse_doubted_copies refuse_lone_truncation refuse_stranger
		refuse_unsharded_scans report_entry require_catalog require_direct_call require_fit require_new_draw require_node require_permit require_placed_before require_routing
		retry_batch rows_for_update sequence_rows show_stored_queries shown_tenure snapshot_may_precede_ddl spare_argument stays_unfinished stored_bytes tell_router
		verify_added_columns verify_constraints verify_key watch_unkeyed written_if_deferring`),
	// These wait, lock, or change only the caller's own backend.
	terse.SetOf(`allow_doubted_reads allow_probe await_latch await_lock await_rebuilds close_cursors fire_if_read_only list_locks pause pause_round
		pause_triggers plan_wait_for_entries scrub seal take_lock`),
	// These do their work only during DDL.
	terse.SetOf(`drop_copied_moving_indexes leave_unfinished note_block_ddl repair_tables`),
}

func testEveryOwnFunctionHasAClass(t *testing.T, s servers) {
	c := connect(t, s.URL(0))
	names := terse.SetOf("")
	for _, row := range c.must(callableSQL) {
		names[row[0]] = true
	}
	for _, class := range callable {
		for name := range class {
			delete(names, name)
		}
	}
	assert.Contains(t, names, "take_edits")
	for name := range names {
		// No function takes these arguments, so a shard would give 42883.
		code := c.do(request{sql: "SELECT zoneproof." + name + "(unheard_of => 1)"}).Code
		assert.Equal(t, "0A000", code, "add %s to plan's internalFunctions, or to callable if a client can do no harm with it", name)
	}
}
