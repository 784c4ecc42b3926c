package txn

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/catalog"
	"zoneproof/internal/router/fleet"
	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/router/setting"
	"zoneproof/internal/wire"
)

// A session belongs to a role, as in PostgreSQL, but nodes open backends by name.
// The setting role is only the client's word, so what no backend will check needs a [catalog.Acting].

// Role names the one for which statements are planned: that of SET ROLE, or else the session's own. It proves no right.
func (s *State) Role() catalog.Role {
	if set := roleIn(s.Settings()); set.Name != "" {
		return set
	}
	return s.role
}

// roleIn has no name unless the settings have a role.
func roleIn(values *setting.Values) catalog.Role {
	if name := values.Get(setting.Role, setting.NoRole); name != setting.NoRole {
		return catalog.Role{Name: name, LoggedIn: values.RoleSince}
	}
	return catalog.Role{}
}

// RoleVersion is that of [guc.Client].
func (s *State) RoleVersion() uint64 {
	if s.Tx.keepsDDL {
		return s.Catalog().Version + 1
	}
	return s.Catalog().Version
}

// followRename gives the session the name that its role has in a catalog.
func (s *State) followRename(c *catalog.Catalog) {
	if role := &s.role; c != nil {
		if name := c.NameOf(*role); name != "" && name != role.Name {
			role.Name, role.LoggedIn = name, c.Version
		}
	}
}

// CheckLogin keeps a session from becoming the role that has taken its own one's name.
func (s *State) CheckLogin() error {
	if s.View.Catalog().NameOf(s.role) != "" {
		return nil
	}
	return pgmsg.NewError("28000", "this session's role %q was dropped: connect again to use the new role of that name", s.role.Name)
}

// CheckRole fails if the catalog shows that the session can't have the role of some settings.
// One that is older than the SET ROLE, or has no memberships, leaves that to the backends.
func (s *State) CheckRole(values *setting.Values) error {
	set := roleIn(values)
	if set.Name == "" {
		return nil
	}
	known := s.View.Catalog()
	if err := known.CheckSet(s.role, set); err != nil && known.Version >= set.LoggedIn && !errors.Is(err, catalog.ErrNoGroups) {
		return refuseRole(set, err)
	}
	return nil
}

// ProvesRole reports whether the catalog shows that it can.
func (s *State) ProvesRole(values *setting.Values) bool {
	known, set := s.View.Catalog(), roleIn(values)
	return set.Name == "" || known.Version >= set.LoggedIn && known.CheckSet(s.role, set) == nil
}

func refuseRole(set catalog.Role, cause error) error {
	if errors.Is(cause, catalog.ErrNoGroups) {
		return pgmsg.NewError(pgmsg.CodeRetry, "this router cannot check role %q until it has reached an upgraded node", set.Name)
	}
	return &pgconn.PgError{
		Severity: "ERROR", Code: "42501", Message: fmt.Sprintf("permission denied to set role %q", set.Name),
		Hint: "If it has been renamed, dropped or revoked since this session set it, use SET ROLE again.",
	}
}

// Acting returns the session's rights by the catalog that the router holds. That is enough only for a statement that a shard will run too.
func (s *State) Acting() (catalog.Acting, error) {
	set := roleIn(s.Settings())
	acting, err := s.View.Catalog().Acting(s.role, set)
	if err != nil {
		return acting, refuseRole(set, err)
	}
	return acting, nil
}

// Proof is how sure the router must be of its catalog, to give a session something that no shard will check.
type Proof int

const (
	// ByPrimary waits for one to confirm it.
	ByPrimary Proof = iota
	// UnlessUnled does without if no shard has a primary, and no seat has told of a newer catalog.
	UnlessUnled
	// IfPossible is for the commands that mend a cluster in which nothing answers.
	IfPossible
)

// Rights returns those that the session has after all the DDL that was acknowledged before the running command arrived.
func (co *Coordinator) Rights(proof Proof) (catalog.Acting, error) {
	if err := co.prove(proof); err != nil {
		return catalog.Acting{}, err
	}
	if err := cmp.Or(co.reviewLogin(), co.CheckLogin()); err != nil {
		return catalog.Acting{}, err
	}
	return co.Acting()
}

func (co *Coordinator) prove(proof Proof) error {
	if proof != ByPrimary && !co.confirmed && !co.Tx.ddl {
		standing := co.fleet.TryCatalog(co.Interrupt.Ctx)
		if co.confirmed = standing == fleet.Confirmed; proof == IfPossible || standing == fleet.Unled {
			return nil
		}
	}
	return co.confirmCatalog()
}

// confirmCatalog is Confirm, for a command that has not read the catalog yet.
func (co *Coordinator) confirmCatalog() error {
	if err := co.Confirm(co.Catalog()); !IsStale(err) {
		return err
	}
	return nil
}

// ConfirmRoles is that of [guc.Backends].
func (co *Coordinator) ConfirmRoles() error { return co.confirmCatalog() }

// CheckListener comes before LISTEN, which needs no backend. It fails if the session's other statements would.
func (co *Coordinator) CheckListener() error {
	if err := co.confirmCatalog(); err != nil {
		return err
	}
	if err := co.CheckLogin(); err != nil {
		return err
	}
	if now := co.View.Catalog().Current(co.role); now.Name != "" && !now.Barred && co.ProvesRole(co.Settings()) {
		return nil
	}
	if err := co.CheckRole(co.Settings()); err != nil {
		return err
	}
	// The catalog leaves out a role that has only lost its password, too.
	_, err := co.QueryAny(func(bool) []wire.Step { return []wire.Step{wire.QuietStep("SHOW role")} })
	return err
}
