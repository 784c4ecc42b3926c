package schema

import "zoneproof/internal/terse"

// BeginAudit comes before a statement is planned or run. Sharded says that it may read no sharded table.
func BeginAudit(sharded bool) Call {
	return Call{SQL: terse.Choose(sharded, "SELECT zoneproof.begin_audit(true)", "SELECT zoneproof.begin_audit(false)")}
}

// AuditTriggers takes its place before one that may fire deferred triggers. FenceDeferred does the same for a commit.
func AuditTriggers() Call {
	return Call{SQL: "SELECT zoneproof.audit_triggers(zoneproof.written_if_deferring(), pg_catalog.current_schemas(false))"}
}

// EndAudit follows the statement. It fails with 0A000 if that has read a table that it may not.
func EndAudit() Call { return Call{SQL: "SELECT zoneproof.end_audit()"} }

// NoteTraced comes before a statement that may queue a deferred trigger. Sharded says that the trigger may read sharded tables.
func NoteTraced(sharded bool) Call {
	return Call{SQL: "SELECT zoneproof.note_traced($1, pg_catalog.current_schemas(false))", Params: [][]byte{{terse.Choose[byte](sharded, 1, 0)}}}
}

// NoteFiredAll follows SET CONSTRAINTS ALL IMMEDIATE, after which DDL can change no waiting trigger.
func NoteFiredAll() Call { return Call{SQL: "SET LOCAL zoneproof.traced = '0'"} }

// NoteTracedDDL lets the code of the next statement of DDL read sharded tables.
func NoteTracedDDL() Call { return Call{SQL: "SET LOCAL zoneproof.traced_ddl = on"} }
