package plan

import (
	"strings"

	"zoneproof/internal/sql/sqlerr"
	"zoneproof/internal/terse"
)

// backendFunctions describe the backend or its transaction, of which each shard has its own.
var backendFunctions = terse.SetOf(`
	pg_backend_pid pg_current_snapshot pg_current_xact_id pg_current_xact_id_if_assigned
	txid_current txid_current_if_assigned txid_current_snapshot`)

// harmlessInCode are refused or sent to shard 0 in a statement, but not in
// users' code. A shard guards its sequences itself.
var harmlessInCode = terse.SetOf(`currval lastval nextval`)

// queryFunctions, some of them tablefunc's, read tables that the text doesn't show.
var queryFunctions = terse.SetOf(`
	connectby crosstab crosstab2 crosstab3 crosstab4
	cursor_to_xml database_to_xml database_to_xml_and_xmlschema query_to_xml query_to_xml_and_xmlschema
	schema_to_xml schema_to_xml_and_xmlschema table_to_xml table_to_xml_and_xmlschema ts_rewrite ts_stat`)

// homeWriters and homeReaders use what lives on shard 0: sequences, advisory
// locks and large objects.
var (
	homeWriters = terse.SetOf(`
		nextval setval
		pg_advisory_xact_lock pg_advisory_xact_lock_shared pg_try_advisory_xact_lock pg_try_advisory_xact_lock_shared
		lo_creat lo_create lo_from_bytea lo_import lo_put lo_truncate lo_truncate64 lo_unlink lowrite`)
	homeReaders = terse.SetOf(`
		pg_get_sequence_data pg_sequence_last_value
		lo_close lo_export lo_get lo_lseek lo_lseek64 lo_open lo_tell lo_tell64 loread`)
)

// readsCatalog reports whether a function may take or give an OID.
func readsCatalog(name string) bool {
	return (strings.HasPrefix(name, "pg_") && !strings.HasPrefix(name, "pg_sleep")) || strings.HasPrefix(name, "to_reg") ||
		strings.HasSuffix(name, "_privilege") || strings.HasSuffix(name, "_description") || name == "format_type"
}

// refusedFunction refuses those that use a backend's session, which clients share.
func refusedFunction(name string) error {
	switch name {
	case "currval", "lastval":
		return sqlerr.Unsupported(name, "Use the result of nextval, or INSERT ... RETURNING.")
	case "setseed":
		return errSeed
	}
	return nil
}
