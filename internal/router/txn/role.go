package txn

import (
	"zoneproof/internal/catalog"
	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/router/setting"
	"zoneproof/internal/terse"
)

// A session belongs to a role, as in PostgreSQL, but nodes open backends by name.

// firstSettingRoles is the first revision of the shards' SQL whose own checks of privileges go by SET ROLE.
const firstSettingRoles = 6

var errCannotSetRole = pgmsg.Unsupported("SET ROLE is not supported until the shards have been upgraded", "Finish the upgrade, or connect as that role.")

// Role is the one whose rights the client has: that of SET ROLE, or else its own under the name that it has now.
func (s *State) Role() catalog.Role {
	if name := s.Settings().Get(setting.Role, "none"); name != "none" && name != s.role.Name {
		return catalog.Role{Name: name, LoggedIn: s.Catalog().Version}
	}
	return s.role
}

// MaySetRole is that of a [guc.Client].
func (s *State) MaySetRole() error {
	return terse.Choose[error](s.Catalog().Revision < firstSettingRoles || s.View.Unmigrated(firstSettingRoles), errCannotSetRole, nil)
}

// followRename gives the session the name that its role has in a catalog.
func (s *State) followRename(c *catalog.Catalog) {
	if role := &s.role; c != nil {
		if name := c.NameOf(*role); name != "" && name != role.Name {
			role.Name, role.LoggedIn = name, c.Version
		}
	}
}

// CheckRole keeps a session from becoming the role that has taken its own one's name.
func (s *State) CheckRole() error {
	if s.View.Catalog().NameOf(s.role) != "" {
		return nil
	}
	return pgmsg.NewError("28000", "this session's role %q was dropped: connect again to use the new role of that name", s.role.Name)
}
