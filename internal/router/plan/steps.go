package plan

import (
	"zoneproof/internal/catalog"
	"zoneproof/internal/sql/effect"
)

// Steps are what a router may have to do for a statement beyond routing it, checking its values and sending it.
// Each step finds out for itself whether it applies, so it is always safe to take one.
type Steps uint16

// The steps, in the order in which they are taken.
const (
	// OnSession sees whether the router answers it, or runs it on state that it keeps for the session.
	OnSession Steps = 1 << iota
	// CheckObjects refuses a number that is given for a regclass or the like.
	CheckObjects
	// ExpectDraws keeps the router from giving out keys that it drew before.
	ExpectDraws
	// Replace gives a statement that has a route another text, with its values written out or its rows locked ahead.
	Replace
	// GuardCasts keeps casts of text from reading a second clock.
	GuardCasts
	// CheckOwnViews refuses to ask one backend for the session's cursors.
	CheckOwnViews
	// ShareSession tells the shards what its code may ask of the session, and prepares for dynamic SQL.
	ShareSession
	// Gather writes the cluster's statistics into its text.
	Gather
	// OneClock gives it the transaction's time.
	OneClock
	// FollowUp repeats its locks on the other copies of reference tables, and reads back the settings that it has changed.
	FollowUp

	allSteps = 1<<iota - 1
)

// stepsByEffect lists the effects that are known to need only some steps. Any other needs them all.
var stepsByEffect = []struct {
	effects effect.Set
	steps   Steps
}{
	{effect.Of(
		effect.Writes, effect.KeyParams, effect.MayFill, effect.UserTypes, effect.GivesObjects, effect.UnknownRelation, effect.AddressesRows,
		effect.OneShard, effect.PrefersHome, effect.NeedsHome, effect.NeedsPrimary, effect.AnyKey, effect.ReadsCopies,
		effect.Draws, effect.DrawsUnnamed, effect.DrawsAtHome, effect.Advances, effect.Recalls, effect.WallClock,
		effect.Opaque, effect.CallsVolatile, effect.ReachesVolatile, effect.CodeWrites, effect.Sharded, effect.SharesSnapshot, effect.Defers,
		effect.HookUsesTables, effect.UsesTablesAfterRows, effect.ReadsTables, effect.ReadsAfterRows, effect.CascadesToTables,
		effect.Obliges, effect.CodeObliges, effect.Refers, effect.CodeRefers, effect.Forgives,
		effect.StoresKeys, effect.FreesKeys, effect.RemovesParents, effect.MendsKeys, effect.KeysInTurn, effect.FiresAfterRows,
	), 0},
	{effect.Of(effect.TakesObjects), CheckObjects},
	{effect.Of(effect.UsesHomeSequence), ExpectDraws},
	{effect.Of(effect.SortsLocks), Replace},
	{effect.Of(effect.CastsToTime), GuardCasts},
	{effect.Of(effect.Unsharded), CheckOwnViews},
	{effect.Of(effect.Clock, effect.HiddenClock, effect.WrappedClock, effect.GivenClock, effect.SharedClock, effect.ChecksClock), OneClock},
	{effect.Of(effect.AsksStart, effect.HidesStart), OneClock},
	{effect.Of(effect.DefaultClock), Replace | OneClock},
}

// sparedSteps returns those that a finished plan is proved not to need.
func (p *Plan) sparedSteps(under *catalog.Catalog) Steps {
	if p.Kind != Query || p.Copy() != nil || p.Gathers() || p.Settings != nil || p.Conflict != nil || under == nil || under.StoresPID {
		return 0
	}
	spared, unknown := Steps(allSteps), p.Effects
	for _, known := range stepsByEffect {
		if p.Effects.Meets(known.effects) {
			spared &^= known.steps
		}
		unknown = unknown.Without(known.effects)
	}
	if unknown.Len() > 0 {
		return 0
	}
	return spared
}

// Takes reports whether a statement may need a step.
func (p *Plan) Takes(step Steps) bool { return p.Spared&step == 0 }

// Plain reports whether it needs none.
func (p *Plan) Plain() bool { return p.Spared == allSteps }
