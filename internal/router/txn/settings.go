package txn

import (
	"zoneproof/internal/router/emulate/guc"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/router/setting"
	"zoneproof/internal/wire"
)

// Settings are those in force.
func (s *State) Settings() *setting.Values { return s.Config.Current() }

// Login is how a session begins.
type Login struct {
	// Settings are those of the startup message.
	Settings []wire.Setting
	// An AdminOnly session gets no stored settings, and one that is TakenOver has brought those of its first login.
	AdminOnly, TakenOver bool
}

// Start applies a login's settings.
func (co *Coordinator) Start(login Login) error {
	var stored []wire.Setting
	if !login.AdminOnly && !login.TakenOver {
		stored = co.storedSettings()
	}
	for _, given := range login.Settings {
		if given.Name == "application_name" {
			co.application = given.Value
		}
	}
	// A client may connect while no shard can be asked, if only to see the status.
	canAsk := !login.AdminOnly && co.fleet.Shard(co.AvailableShard(0)).Admitting
	return co.Config.Start(login.Settings, stored, guc.Checks{Ask: canAsk, Moved: login.TakenOver})
}

// storedSettings lists those of the role and of the database, in the order in which they prevail.
func (s *State) storedSettings() (stored []wire.Setting) {
	known := s.View.Catalog()
	for _, given := range known.Settings {
		if given.Role == "" || given.Role == known.NameOf(s.role) {
			stored = append(stored, wire.Setting{Name: given.Name, Value: given.Value})
		}
	}
	return stored
}

// ReadBack makes the session's own what the last statement has done to settings on one shard.
func (co *Coordinator) ReadBack(shard int, changes []plan.SettingChange) error {
	step := co.pipeline.steps[len(co.pipeline.steps)-1]
	defined, err := co.Config.ReadBack(shard, changes)
	// If no branch that sets a new name was taken, the backend can serve other sessions after all.
	if err == nil && !defined && step.Flags&wire.Defines != 0 && step.MaxRows == 0 {
		spare, p := wire.QuietStep("SHOW server_encoding"), co.Tx.part(shard)
		spare.Flags |= wire.DefinedNothing
		p.owed = append(p.owed, spare)
	}
	return err
}
