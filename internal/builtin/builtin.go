// Package builtin knows which of PostgreSQL's functions would tell of one shard, and makes the context by which
// a shard gives the cluster's value of some. The shard's SQL wraps them: see 02_built_ins.sql in node/schema.
package builtin

import (
	"maps"
	"slices"
	"strings"
)

// Class says what becomes of a built-in function that would tell of one shard.
type Class uint8

const (
	// Other is the class of all other names.
	Other Class = iota
	// Given has its value in the context.
	Given
	// OfOneShard is refused on several shards, unless a router gathers it, or the statement asks each shard about itself.
	OfOneShard
	// OfShardZero gives shard 0's answer, as the system catalogs do, and is refused on the others.
	OfShardZero
)

// counters begins the names of the functions behind the views of statistics.
const counters = "pg_stat_get_"

// postGISEstimates read a table's statistics or index.
const postGISEstimates = `st_estimatedextent _postgis_index_extent _postgis_stats _postgis_selectivity _postgis_join_selectivity`

var (
	transactionIDs = strings.Fields(`pg_current_xact_id pg_current_xact_id_if_assigned txid_current txid_current_if_assigned`)

	classes = classify(map[Class]string{
		Given: strings.Join(transactionIDs, " ") + ` current_query inet_client_addr inet_client_port inet_server_addr inet_server_port`,
		OfOneShard: `
			pg_current_snapshot txid_current_snapshot pg_export_snapshot mxid_age pg_get_multixact_members
			pg_xact_status txid_status pg_xact_commit_timestamp pg_xact_commit_timestamp_origin pg_last_committed_xact
			pg_relation_size pg_table_size pg_indexes_size pg_total_relation_size pg_database_size pg_tablespace_size
			pg_current_wal_lsn pg_current_wal_insert_lsn pg_current_wal_flush_lsn pg_last_wal_receive_lsn pg_last_wal_replay_lsn
			pg_last_xact_replay_timestamp pg_is_wal_replay_paused pg_get_wal_replay_pause_state pg_get_replication_slots
			pg_control_checkpoint pg_control_recovery pg_available_wal_summaries pg_wal_summary_contents pg_get_wal_summarizer_state
			pg_lock_status pg_blocking_pids pg_safe_snapshot_blocking_pids pg_isolation_test_session_is_blocked
			brin_summarize_new_values brin_summarize_range brin_desummarize_range gin_clean_pending_list currtid2 pg_column_toast_chunk_id ` + postGISEstimates,
		OfShardZero: `pg_postmaster_start_time pg_conf_load_time pg_control_system pg_relation_filenode pg_relation_filepath pg_filenode_relation`,
	})
)

func classify(lists map[Class]string) map[string]Class {
	classes := map[string]Class{}
	for class, list := range lists {
		for name := range strings.FieldsSeq(list) {
			classes[name] = class
		}
	}
	return classes
}

// ClassOf takes a name in pg_catalog. The name age is Other, since only a shard can tell its form for an xid from those for times.
func ClassOf(name string) Class {
	if strings.HasPrefix(name, counters) {
		return OfOneShard
	}
	return classes[name]
}

// NamesOf lists a class in order, but for the functions behind the views of statistics.
func NamesOf(class Class) []string {
	names := slices.Sorted(maps.Keys(classes))
	return slices.DeleteFunc(names, func(name string) bool { return classes[name] != class })
}
