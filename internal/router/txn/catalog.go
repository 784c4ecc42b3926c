package txn

import (
	"context"
	"errors"
	"fmt"
	"time"

	"zoneproof/internal/catalog"
	"zoneproof/internal/owners"
	"zoneproof/internal/router/fleet"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/router/setting"
	"zoneproof/internal/sql/timeword"
)

const maxCatalogPause = 50 * time.Millisecond

// ErrSchemaChanged ends a statement that met a stale catalog too late to run again.
var ErrSchemaChanged = errors.New("the schema changed while it ran")

// StaleCatalog says that a shard's catalog, or its map of owners, is not the one that routed a request,
// and that nothing has happened since a command, which can therefore run again.
type StaleCatalog struct { //nolint:errname // it is a signal, and never reaches a client
	shard   int
	version uint64
	// misrouted is that map, if it was the map. The reason is the shard's, if that was no change of the schema.
	misrouted *owners.Map
	reason    string
	Command   int
}

func (s *StaleCatalog) Error() string { return TooLate(s).Error() }

// AsStale finds a StaleCatalog in an error.
func AsStale(err error) (*StaleCatalog, bool) { return errors.AsType[*StaleCatalog](err) }

// IsStale reports whether an error is a StaleCatalog.
func IsStale(err error) bool {
	_, ok := AsStale(err)
	return ok
}

// Catalog is the one that gives the session's names their meaning now.
func (s *State) Catalog() *catalog.Catalog {
	if s.Tx.catalog != nil {
		return s.Tx.catalog
	}
	return s.View.Catalog()
}

// Scope is for planning a statement. It fixes the catalog that the statement's
// requests name, since the fleet's may change at any moment.
func (s *State) Scope() plan.Scope {
	c := s.Tx.catalog
	if c == nil {
		c = s.View.LatestCatalog(s.Interrupt.Ctx)
		s.followRename(c)
	}
	return plan.Scope{
		Catalog: c, SearchPath: s.Config.Parameter(setting.SearchPath), Role: s.Role().Name, RowSecurityOff: s.RowSecurityOff(),
		MadeUpZone: timeword.MakesUpNames(s.Config.Parameter(plan.TimeZone)),
	}
}

// RowSecurityOff reports whether the session has turned that setting off.
func (s *State) RowSecurityOff() bool { return s.Config.Parameter(setting.RowSecurity) == "off" }

// Confirm returns a StaleCatalog if a catalog lacks DDL that was acknowledged before the running command arrived.
func (co *Coordinator) Confirm(under *catalog.Catalog) error {
	if co.Tx.ddl { // which keeps all other DDL waiting
		return nil
	}
	if !co.confirmed {
		co.Out.FlushIfDue()
		co.Interrupt.Watch()
		defer co.Waiting.End(co.Waiting.Begin())
		if err := co.fleet.ConfirmCatalog(co.Interrupt.Ctx, fleet.Ticket{Arrived: co.arrival()}); err != nil {
			return err
		}
		co.confirmed = true
	}
	if co.Catalog().Version > under.Version {
		return &StaleCatalog{version: under.Version, Command: co.command}
	}
	return nil
}

// MayLag reports whether the session's reads may miss what has just been committed.
func (s *State) MayLag() bool {
	return s.Settings().Replica && s.token.Settled()
}

// arrival is when a request that is about to be sent began to wait (rule 13).
func (s *State) arrival() time.Time {
	if s.retries > 0 {
		return s.stale
	}
	return s.Waiting.arrival()
}

// AwaitCatalog returns when it is worth planning again. The shard may be the one
// that is behind, while a change of schema is being committed everywhere.
func (co *Coordinator) AwaitCatalog(stale *StaleCatalog) error {
	co.stale = co.arrival()
	co.retries++
	if time.Since(co.stale) > fleet.MaxWait || stale.Command < co.acted || !co.MayRunAgain(stale.Command) || !co.Tx.leaveLostParts() {
		return TooLate(stale)
	}
	if stale.misrouted != nil {
		return co.awaitMap(stale.misrouted)
	}
	ctx, cancel := context.WithDeadline(co.Interrupt.Ctx, co.stale.Add(fleet.MaxWait))
	defer cancel()
	if co.fleet.CatalogAfter(ctx, stale.shard, stale.version).Version == stale.version {
		select {
		case <-time.After(min(time.Duration(co.retries)*time.Millisecond, maxCatalogPause)):
		case <-ctx.Done():
		}
	}
	return context.Cause(co.Interrupt.Ctx)
}

// loadOwnCatalog reads the catalog as the transaction's own DDL has left it. Its
// version stays the old one until the commit.
func (co *Coordinator) loadOwnCatalog(version uint64) error {
	base, sql := co.Catalog(), "SELECT pg_catalog.json_build_object('whole', zoneproof.layout()::pg_catalog.json)"
	if base.Version == version && base.TakesChanges() {
		sql = fmt.Sprintf("SELECT zoneproof.layout_since(%d, %d)", version+1, base.Statement)
	}
	rows, err := co.query(co.Tx.part(0), sql)
	if err != nil {
		return err
	}
	own, err := base.WithLayout(rows.First())
	if err != nil {
		return err
	}
	own.Version, co.Tx.catalog = version, own
	return nil
}
