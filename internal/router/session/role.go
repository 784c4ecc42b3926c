package session

import "zoneproof/internal/catalog"

// A session belongs to a role, as in PostgreSQL, but nodes open backends by name.

// followRename gives the session the name that its role has in a catalog.
func (s *session) followRename(c *catalog.Catalog) {
	if role := &s.client.Role; c != nil {
		if name := c.NameOf(*role); name != "" && name != role.Name {
			role.Name, role.LoggedIn = name, c.Version
		}
	}
}

// checkRole keeps a session from becoming the role that has taken its own one's name.
func (s *session) checkRole() error {
	if s.fleet.Catalog().NameOf(s.client.Role) != "" {
		return nil
	}
	return newError("28000", "this session's role %q was dropped: connect again to use the new role of that name", s.client.Role.Name)
}
