package session

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"zoneproof/internal/catalog"
	"zoneproof/internal/router/fleet"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/router/setting"
)

const maxCatalogPause = 50 * time.Millisecond

var errSchemaChanged = errors.New("the schema changed while it ran")

// staleCatalog says that a shard's catalog is not the one that routed a request,
// and that nothing has happened since a command, which can therefore run again.
type staleCatalog struct { //nolint:errname // it is a signal, and never reaches a client
	shard   int
	version uint64
	command int
}

func (*staleCatalog) Error() string { return errSchemaChanged.Error() }

func asStale(err error) (*staleCatalog, bool) { return errors.AsType[*staleCatalog](err) }

func isStale(err error) bool {
	_, ok := asStale(err)
	return ok
}

// catalog is the one that gives the session's names their meaning now.
func (s *session) catalog() *catalog.Catalog {
	if s.tx.catalog != nil {
		return s.tx.catalog
	}
	return s.fleet.Catalog()
}

// scope is for planning a statement. It fixes the catalog that the statement's
// requests name, since the fleet's may change at any moment.
func (s *session) scope() plan.Scope {
	c := s.tx.catalog
	if c == nil {
		c = s.fleet.LatestCatalog(s.interrupt.ctx)
		s.followRename(c)
	}
	return plan.Scope{Catalog: c, SearchPath: s.parameter(setting.SearchPath), Role: s.client.Role.Name}
}

// arrival is when a request that is about to be sent began to wait (rule 13).
func (s *session) arrival() time.Time {
	if s.retries > 0 {
		return s.stale
	}
	return s.waiting.arrival()
}

// awaitCatalog returns when it is worth planning again. The shard may be the one
// that is behind, while a change of schema is being committed everywhere.
func (s *session) awaitCatalog(stale *staleCatalog) error {
	s.stale = s.arrival()
	s.retries++
	if time.Since(s.stale) > fleet.MaxWait {
		return errSchemaChanged
	}
	ctx, cancel := context.WithDeadline(s.interrupt.ctx, s.stale.Add(fleet.MaxWait))
	defer cancel()
	if s.fleet.CatalogAfter(ctx, stale.shard, stale.version).Version == stale.version {
		select {
		case <-time.After(min(time.Duration(s.retries)*time.Millisecond, maxCatalogPause)):
		case <-ctx.Done():
		}
	}
	return context.Cause(s.interrupt.ctx)
}

// loadOwnCatalog reads the catalog as the transaction's own DDL has left it. Its
// version stays the old one until the commit.
func (s *session) loadOwnCatalog(version uint64) error {
	rows, err := s.query(s.tx.part(0), "SELECT zoneproof.layout()")
	if err != nil {
		return err
	}
	own := new(catalog.Catalog)
	if err := json.Unmarshal(rows.first(), own); err != nil {
		return fmt.Errorf("decode its catalog: %w", err)
	}
	own.Version, s.tx.catalog = version, own
	return nil
}
