package postgres

import (
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"zoneproof/internal/postgres/retention"
	"zoneproof/internal/postgres/workspace"
)

// defaultSettings are those that Config.Settings may override, unless they are assumedSettings.
var defaultSettings = map[string]string{
	// On, a commit would wait for its own flush while it holds its locks. That gains nothing, since the node's gate makes
	// commits durable, in groups, so leave it off. A hot row made 445 to 461 pipelined checkouts a second with PostgreSQL's
	// synchronous commit to a replica, and 3,951 to 6,508 with the gate (journal/decisions/gate.md).
	"synchronous_commit": "off",

	// This is the least. Package retention keeps more for a seat that is away.
	"wal_keep_size": "1GB",
	// On, WAL segments are reused and not zeroed, which halves the bytes written for WAL. The gain in time was not measured.
	// It is off since a promotion renames and syncs every recycled segment before it takes writes. Turn it on if the disk's
	// writes matter more than a failover's length (journal/decisions/cost.md).
	"wal_recycle": "off",

	// On a shard that is larger than its memory, nearly all WAL is images of pages (journal/decisions/cold-shard.md).
	"wal_compression": "zstd",

	// With PostgreSQL's own method, most of the time to store a large value goes to compressing it (journal/decisions/bulk.md).
	"default_toast_compression": "lz4",

	// Left to the kernel, a bulk load's pages pile up, and whoever syncs them holds up the WAL.
	"backend_flush_after": "256kB",

	// The change stream's slot. Writes are throttled long before it holds this much. See slotLimitName.
	"max_slot_wal_keep_size": "16GB",
	// Snapshots and rebuilds take temporary ones, which outlast a cut connection for a while.
	"max_replication_slots": "20",

	// Readers never hold up vacuum on the primary, and replay only for as long as a quick read takes. To cancel one of those
	// usually ends its backend too.
	// On, feedback spares long reads on replicas from vacuum's cancels, which was not measured. It is off since a reader could
	// then bloat a hot row. Turn it on if such reads matter and no row is hot (journal/decisions/sessions.md).
	"hot_standby_feedback":        "off",
	"max_standby_streaming_delay": "10ms",
	"max_standby_archive_delay":   "0",

	// These are the Limits.
	"max_connections":           "120",
	"max_prepared_transactions": "120",
	"max_wal_senders":           "16",
	"max_worker_processes":      "8",
	"max_locks_per_transaction": "64",

	// These have no checksums, and a vacuum deletes the rows whose commits they lack. So PostgreSQL keeps all of pg_xact in
	// memory, and the last million multixacts, and never reads those back (rule 26). A buffer takes no memory until it is used.
	"transaction_buffers":      "64MB",
	"multixact_offset_buffers": "4MB",
	"multixact_member_buffers": "16MB",

	// Hundreds of instances must idle on one machine.
	"shared_buffers":     "32MB",
	"io_method":          "sync",
	"io_max_concurrency": "1",
	// On, this can speed up long analytic queries, which was not measured. It is off since it costs each backend memory, and
	// short queries time. Turn it on for a session that runs reports. It has no journal entry of its own:
	// journal/decisions/one-machine.md has the budget for memory.
	"jit": "off",
	// On, this speeds up access to large shared buffers. It is off since it needs pages that the kernel has reserved. Turn it
	// on with gigabytes of shared_buffers. Its gain was not measured, and transparent huge pages made no difference
	// (journal/decisions/cost.md).
	"huge_pages":                      "off",
	"bgwriter_delay":                  "1s",
	"max_logical_replication_workers": "0",
	// On, ps shows what each backend does. It is off to save a little work for each statement, which was not measured. Turn it
	// on to debug a node. It has no journal entry.
	"update_process_title": "off",

	// Files in the data directory, unlike POSIX segments, don't leak on a kill.
	"dynamic_shared_memory_type": "mmap",
	"min_dynamic_shared_memory":  "8MB",

	// Clients' errors and statements stay out of the log.
	"log_min_messages":        "log",
	"log_min_error_statement": "panic",
	// On, each checkpoint is logged with its times. It is off to keep the log short. Turn it on to trace stalls of the disk.
	// Nothing was measured, and it has no journal entry.
	"log_checkpoints": "off",
	"log_line_prefix": "[%p] ",
	// If an operator has statements logged, the node's secret is among their parameters.
	"log_parameter_max_length": "0",

	"shared_preload_libraries": "pg_stat_statements",
	"pg_stat_statements.max":   "1000",
	// On, statements other than queries are counted too. It is off since their text may have a password. Turn it on only where
	// all who read statistics may see those. Nothing was measured, and it has no journal entry.
	"pg_stat_statements.track_utility": "off",

	"timezone":                   "UTC",
	"log_timezone":               "UTC",
	"default_text_search_config": "pg_catalog.english",
}

// DefaultSettings returns those that a node gives its PostgreSQL unless it is told otherwise.
func DefaultSettings() map[string]string { return maps.Clone(defaultSettings) }

// fixedSettings are those that the node's promises or this package rely on.
func fixedSettings(w *workspace.Workspace) map[string]string {
	return map[string]string{
		"fsync":                     "on",
		"full_page_writes":          "on",
		"restart_after_crash":       "off",
		"wal_level":                 "logical",
		"hot_standby":               "on",
		"synchronous_standby_names": "",
		"recovery_target_timeline":  "latest",

		// It names no function. A shard's SQL needs some text that clients can read but not change, and
		// they can change any custom setting. See vouch_for_clock.
		"backtrace_functions": "zoneproof",
		// Only Windows reads this. It tells a shard's SQL that the node gives requests their context. See is_unwrapped.
		"event_source": "zoneproof",

		// The node decides when a peer is dead, and holds a walreceiver's
		// connection until there is a primary.
		"primary_conninfo":            conninfo(w, upstreamPort),
		"wal_receiver_timeout":        "0",
		"wal_sender_timeout":          "0",
		"wal_retrieve_retry_interval": "1ms",

		"listen_addresses":        "",
		"port":                    fmt.Sprint(serverPort),
		"unix_socket_directories": w.ProgramPath(runDir),
		"hba_file":                w.ProgramPath(runDir, "pg_hba.conf"),
		"logging_collector":       "off",
	}
}

// assumedSettings change what a statement means or what a shard's checks see. Routers know only the values that a
// session has given, and otherwise assume the defaults. So these must be the same on every node, and at all times.
var assumedSettings = strings.Fields(`array_nulls backslash_quote bytea_output client_encoding createrole_self_grant datestyle
	default_table_access_method default_text_search_config default_transaction_deferrable default_transaction_isolation
	default_transaction_read_only event_triggers exit_on_error extra_float_digits
	idle_in_transaction_session_timeout idle_session_timeout intervalstyle lc_messages lc_monetary lc_numeric lc_time
	lo_compat_privileges quote_all_identifiers row_security search_path session_replication_role standard_conforming_strings
	stats_fetch_consistency timezone timezone_abbreviations track_activities track_counts transaction_timeout transform_null_equals xmlbinary xmloption`)

// defaultOnlySettings could hold up or redirect replay, hide damage, or bring in any other setting.
var defaultOnlySettings = strings.Fields(`allow_in_place_tablespaces allow_system_table_mods archive_cleanup_command data_directory
	data_sync_retry idle_replication_slot_timeout ignore_checksum_failure ignore_invalid_pages ignore_system_indexes
	include include_dir include_if_exists primary_slot_name recovery_end_command recovery_min_apply_delay recovery_target
	recovery_target_action recovery_target_inclusive recovery_target_lsn recovery_target_name recovery_target_time recovery_target_xid
	restore_command sync_replication_slots synchronized_standby_slots wal_receiver_create_temp_slot wal_receiver_status_interval zero_damaged_pages`)

var settingName = regexp.MustCompile(`^[a-z_][a-z0-9_.]*$`)

func allSettings(w *workspace.Workspace, overrides map[string]string) (map[string]string, error) {
	settings, fixed := maps.Clone(defaultSettings), fixedSettings(w)
	for name, value := range overrides {
		name = strings.ToLower(name)
		if !settingName.MatchString(name) {
			return nil, fmt.Errorf("%q is not the name of a PostgreSQL setting", name)
		}
		if _, ok := fixed[name]; ok || slices.Contains(defaultOnlySettings, name) {
			return nil, fmt.Errorf("the node depends on PostgreSQL's setting %s; remove the override", name)
		}
		if slices.Contains(assumedSettings, name) {
			return nil, fmt.Errorf("routers assume the default of PostgreSQL's setting %s; remove the override, and have sessions set it, as by options=-c in their URL", name)
		}
		settings[name] = value
	}
	maps.Copy(settings, fixed)
	return settings, nil
}

var settingQuoter = strings.NewReplacer(`\`, `\\`, `'`, `''`, "\n", `\n`)

// writeConfig keeps the configuration outside the data directory, where no
// copy or rewind can bring in another node's.
func (i *Instance) writeConfig() error {
	var text strings.Builder
	for _, name := range slices.Sorted(maps.Keys(i.settings)) {
		fmt.Fprintf(&text, "%s = '%s'\n", name, settingQuoter.Replace(i.settings[name]))
	}
	fmt.Fprintf(&text, "include_if_exists '%s'\n", retention.File)
	return errors.Join(
		i.ws.WriteFile(configFile, text.String()),
		// Only the node and PostgreSQL can enter the socket's folder.
		i.ws.WriteFile(runDir+"/pg_hba.conf", "local all all trust\nlocal replication "+Superuser+" trust\n"),
	)
}

// RecyclesWAL says that PostgreSQL may rename an old segment over one that the node has just made.
func (i *Instance) RecyclesWAL() bool { return i.settings["wal_recycle"] != "off" }
