package catalog

import (
	"slices"
	"time"
)

// Role is a role that may log in. Superusers are never listed.
type Role struct {
	Name string `json:"name"`
	// Verifier is the SCRAM-SHA-256 secret as pg_authid stores it.
	Verifier string `json:"verifier"`
	// PasswordSince is the version that gave it its password, or its right to log in. Verifiers can't tell, since each shard salts its own.
	PasswordSince uint64 `json:"password_since,omitempty"`
	// Operator lets the role run status, switchover and vouch.
	Operator bool `json:"operator,omitempty"`
	// Consumer lets the role read the change stream.
	Consumer bool `json:"consumer,omitempty"`
	// Barred says that it lacks CONNECT on the database.
	Barred bool `json:"barred,omitempty"`
	// Connections is its CONNECTION LIMIT, if it has one.
	Connections *int `json:"connections,omitempty"`
	// ValidUntil is when its password expires, in Unix seconds, or zero for never.
	ValidUntil int64 `json:"valid_until,omitempty"`
	// LoggedIn is the version by which a router admitted a client as this role.
	LoggedIn uint64 `json:"-"`
}

// Setting is what ALTER ROLE SET has stored, or with no Role, ALTER DATABASE SET. Its name is in lower case.
type Setting struct {
	Role  string `json:"role,omitempty"`
	Name  string `json:"name"`
	Value string `json:"value"`
}

// RoleName says that an existing role had a name from one version until before another.
type RoleName struct {
	Name  string `json:"name"`
	Since uint64 `json:"since"`
	// Until is zero while the role has the name.
	Until uint64 `json:"until,omitempty"`
	// Now is the role's present name.
	Now string `json:"now"`
}

// NameOf returns the present name of the role that logged in. It returns "" if the
// role is gone and another has taken its name.
func (c *Catalog) NameOf(login Role) string {
	name := login.Name
	if c.Version <= login.LoggedIn {
		return name
	}
	for _, held := range c.RoleNames {
		switch {
		case held.Name != login.Name:
		case held.Since <= login.LoggedIn && (held.Until == 0 || login.LoggedIn < held.Until):
			return held.Now
		case held.Since > login.LoggedIn:
			name = ""
		}
	}
	return name
}

// Current returns what the role that logged in is now, so that a revocation reaches
// open sessions. One that can no longer log in is the zero Role.
func (c *Catalog) Current(login Role) Role {
	name := c.NameOf(login)
	if i := slices.IndexFunc(c.Roles, func(r Role) bool { return r.Name == name }); i >= 0 {
		return c.Roles[i]
	}
	return Role{}
}

// Lasts reports whether a role could log in again as it did, unless its password has expired.
func (c *Catalog) Lasts(login Role) bool {
	now := c.Current(login)
	return now.Name != "" && !now.Barred && now.PasswordSince <= login.LoggedIn
}

// Expired reports whether its password has.
func (r Role) Expired(now time.Time) bool { return r.ValidUntil != 0 && now.Unix() >= r.ValidUntil }
