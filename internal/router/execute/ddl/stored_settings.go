package ddl

import (
	"zoneproof/internal/router/plan"
	"zoneproof/internal/router/txn"
	"zoneproof/internal/wire"
)

// storeSettings runs a statement for which the shards must first put the stored settings and limits in PostgreSQL's catalogs.
func (s Runner) storeSettings(p *plan.Plan, at *txn.Place, steps []wire.Step) error {
	return s.WithSetting("zoneproof.stores_settings", "on", func() error { return s.spread(p, at, steps) })
}
