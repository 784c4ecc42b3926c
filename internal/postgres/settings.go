package postgres

import (
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
)

// defaultSettings are those that Config.Settings may override.
var defaultSettings = map[string]string{
	// The node's gate makes commits durable, in groups.
	"synchronous_commit": "off",

	// WAL is held only for a seat that is catching up. One that is away for longer copies afresh.
	"wal_keep_size": "1GB",
	// A promotion renames and syncs every recycled segment before it takes writes.
	"wal_recycle": "off",

	// Left to the kernel, a bulk load's pages pile up, and whoever syncs them holds up the WAL.
	"backend_flush_after": "256kB",

	// The change stream's slot. Writes are throttled long before it holds this much.
	"max_slot_wal_keep_size": "16GB",
	// Snapshots and rebuilds take temporary ones, which outlast a cut connection for a while.
	"max_replication_slots": "20",

	// Readers never hold up vacuum on the primary, and replay only for as long as a
	// quick read takes. To cancel one of those usually ends its backend too.
	"hot_standby_feedback":        "off",
	"max_standby_streaming_delay": "10ms",
	"max_standby_archive_delay":   "0",

	// These are the Limits.
	"max_connections":           "120",
	"max_prepared_transactions": "120",
	"max_wal_senders":           "16",
	"max_worker_processes":      "8",
	"max_locks_per_transaction": "64",

	// Hundreds of instances must idle on one machine.
	"shared_buffers":                  "32MB",
	"io_method":                       "sync",
	"io_max_concurrency":              "1",
	"jit":                             "off",
	"huge_pages":                      "off",
	"bgwriter_delay":                  "1s",
	"max_logical_replication_workers": "0",
	"update_process_title":            "off",

	// Files in the data directory, unlike POSIX segments, don't leak on a kill.
	"dynamic_shared_memory_type": "mmap",
	"min_dynamic_shared_memory":  "8MB",

	// Clients' errors and statements stay out of the log.
	"log_min_messages":        "log",
	"log_min_error_statement": "panic",
	"log_checkpoints":         "off",
	"log_line_prefix":         "[%p] ",
	// If an operator has statements logged, the node's secret is among their parameters.
	"log_parameter_max_length": "0",

	// Statements other than queries are not counted, since their text may have a password.
	"shared_preload_libraries":         "pg_stat_statements",
	"pg_stat_statements.max":           "1000",
	"pg_stat_statements.track_utility": "off",

	"timezone":                   "UTC",
	"log_timezone":               "UTC",
	"default_text_search_config": "pg_catalog.english",
}

// fixedSettings are those that the node's promises or this package rely on.
func (w *Workspace) fixedSettings() map[string]string {
	return map[string]string{
		"fsync":                     "on",
		"full_page_writes":          "on",
		"restart_after_crash":       "off",
		"wal_level":                 "logical",
		"hot_standby":               "on",
		"synchronous_standby_names": "",
		"recovery_target_timeline":  "latest",

		// It names no function. A shard's SQL needs some text that clients can read but not change, and
		// they can change any custom setting. See require_node and vouch_for_clock.
		"backtrace_functions": "zoneproof",

		// The node decides when a peer is dead, and holds a walreceiver's
		// connection until there is a primary.
		"primary_conninfo":            w.conninfo(upstreamPort),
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

var settingName = regexp.MustCompile(`^[a-z_][a-z0-9_.]*$`)

func (w *Workspace) settings(overrides map[string]string) (map[string]string, error) {
	settings, fixed := maps.Clone(defaultSettings), w.fixedSettings()
	for name, value := range overrides {
		name = strings.ToLower(name)
		if !settingName.MatchString(name) {
			return nil, fmt.Errorf("%q is not the name of a PostgreSQL setting", name)
		}
		if _, ok := fixed[name]; ok {
			return nil, fmt.Errorf("the node depends on PostgreSQL's setting %s; remove the override", name)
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
	return errors.Join(
		i.ws.WriteFile(configFile, text.String()),
		// Only the node and PostgreSQL can enter the socket's folder.
		i.ws.WriteFile(runDir+"/pg_hba.conf", "local all all trust\nlocal replication "+Superuser+" trust\n"),
	)
}
