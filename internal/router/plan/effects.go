package plan

import "zoneproof/internal/footprint"

// primaryFunctions fail on a replica, though a READ ONLY transaction may call them.
var primaryFunctions = setOf(`
	pg_current_wal_flush_lsn pg_current_wal_insert_lsn pg_current_wal_lsn pg_current_xact_id pg_logical_emit_message
	pg_notify pg_walfile_name pg_walfile_name_offset txid_current`)

// noteEffects comes once the whole statement has been analyzed. Code that declares
// keepsToShard may hide anything.
func (a *analysis) noteEffects() {
	p := a.plan
	p.needsPrimary = a.needsPrimary || a.reach&reachesCallersKey != 0
	p.codeMayWrite = a.writes || a.volatile || a.numbers || a.fetches || p.needsPrimary
	p.sharesSnapshot = a.sharesSnapshot
}

// narrowTables comes once the placement has all the statement's tables.
func (a *analysis) narrowTables(place *placement) {
	if known := place.tables; !known.Any() {
		place.snapshotTables, place.writtenTables = footprint.TablesOf(known.Catalog, a.snapshotTables), footprint.TablesOf(known.Catalog, a.writtenTables)
	}
}

// MayWrite is false only of a statement that is proved neither to write nor to lock, whatever code it reaches.
func (p *Plan) MayWrite() bool {
	reads := p.Kind == Query || p.Kind == Show || p.Kind == Declare || p.Kind == Fetch || p.Kind == Close
	return !reads || p.Writes || p.AnalyzesWrite() || p.codeMayWrite || p.MayLock()
}

// NeedsPrimary reports whether a replica may treat a statement otherwise than a primary, even in a
// READ ONLY transaction. A lock there excludes nobody.
func (p *Plan) NeedsPrimary() bool { return p.needsPrimary || p.MayLock() }

// HidesSQL reports whether a statement's code may run dynamic SQL, though it is not Dynamic.
func (p *Plan) HidesSQL() bool { return p.placement.reach&reachesCallersKey != 0 }

// SharesSnapshot reports whether a statement's code, such as a policy or a STABLE function, reads tables as of the statement's start.
func (p *Plan) SharesSnapshot() bool { return p.sharesSnapshot }

// SnapshotTables returns the tables that it reads in that way.
func (p *Plan) SnapshotTables() footprint.Tables { return p.placement.snapshotTables }

// WrittenTables returns those that a statement may change. It stands for any if that is none, or is not known.
func (p *Plan) WrittenTables() footprint.Tables { return p.placement.writtenTables }
