package plan

import (
	"zoneproof/internal/footprint"
	"zoneproof/internal/sql/effect"
	"zoneproof/internal/terse"
)

// primaryFunctions fail on a replica, though a READ ONLY transaction may call them.
var primaryFunctions = terse.SetOf(`
	pg_current_wal_flush_lsn pg_current_wal_insert_lsn pg_current_wal_lsn pg_current_xact_id pg_logical_emit_message
	pg_notify pg_walfile_name pg_walfile_name_offset txid_current`)

// Has reports whether a statement, or code that it runs, has an effect.
func (p *Plan) Has(e effect.Effect) bool { return p.Effects.Has(e) }

// HasAny reports whether it has at least one.
func (p *Plan) HasAny(effects ...effect.Effect) bool { return p.Effects.HasAny(effects...) }

var mayWrite = effect.Of(effect.Writes, effect.CodeWrites, effect.ReachesVolatile, effect.Draws, effect.NeedsPrimary)

// MayWrite is false only of a statement that is proved neither to write nor to lock, whatever code it reaches.
func (p *Plan) MayWrite() bool {
	reads := p.Kind == Query || p.Kind == Show || p.Kind == Declare || p.Kind == Fetch || p.Kind == Close
	return !reads || p.Effects.Meets(mayWrite) || p.AnalyzesWrite() || p.MayLock()
}

// onlyDrawing lists all that an expression may do if it is to be the same in any transaction, and to leave nothing that a rollback would undo.
var onlyDrawing = effect.Of(
	effect.Writes, effect.Draws, effect.DrawsUnnamed, effect.DrawsAtHome, effect.UsesHomeSequence, effect.Advances, effect.MakesIDs,
	effect.Ticks, effect.WallClock, effect.CallsVolatile, effect.ReachesVolatile, effect.NeedsHome, effect.PrefersHome, effect.OneShard,
	effect.UserTypes, effect.GivesObjects, effect.TakesObjects, effect.KeyParams, effect.MayFill, effect.CastsToTime)

// OnlyDraws reports whether a query that names no table does no more than compute, draw from sequences and read a running clock.
func (p *Plan) OnlyDraws() bool { return p.Effects.Within(onlyDrawing) && p.Settings == nil }

// NeedsPrimary reports whether a replica may treat a statement otherwise than a primary, even in a
// READ ONLY transaction. A lock there excludes nobody.
func (p *Plan) NeedsPrimary() bool { return p.Has(effect.NeedsPrimary) || p.MayLock() }

// SnapshotTables returns the tables that a statement's code reads with its snapshot. See [effect.SharesSnapshot].
func (p *Plan) SnapshotTables() footprint.Tables { return p.placement.snapshotTables }

// WrittenTables returns those that a statement may change. It stands for any if that is none, or is not known.
func (p *Plan) WrittenTables() footprint.Tables { return p.placement.writtenTables }
