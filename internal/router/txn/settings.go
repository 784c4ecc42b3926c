package txn

import (
	"zoneproof/internal/router/plan"
	"zoneproof/internal/router/setting"
	"zoneproof/internal/wire"
)

// Settings are those in force.
func (s *State) Settings() *setting.Values { return s.Config.Current() }

// ReadBack makes the session's own what the last statement has done to settings on one shard.
func (co *Coordinator) ReadBack(shard int, changes []plan.SettingChange) error {
	step := co.pipeline.steps[len(co.pipeline.steps)-1]
	defined, err := co.Config.ReadBack(shard, changes)
	// If no branch that sets a new name was taken, the backend can serve other sessions after all. A cursor may yet take one.
	if err == nil && !defined && step.Flags&wire.Defines != 0 && step.MaxRows == 0 && co.Tx.cursors.settings == nil {
		spare, p := wire.QuietStep("SHOW server_encoding"), co.Tx.part(shard)
		spare.Flags |= wire.DefinedNothing
		p.owed = append(p.owed, spare)
	}
	return err
}
