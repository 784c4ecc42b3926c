package catalog

import (
	"cmp"
	"errors"
	"slices"
)

// Group is a role that another may take by SET ROLE.
type Group struct {
	Name string `json:"name"`
	// Members are those that were granted it with the option SET, in order.
	Members []string `json:"members"`
	// Operator and Consumer are as in a [Role].
	Operator bool `json:"operator,omitempty"`
	Consumer bool `json:"consumer,omitempty"`
}

// firstListingGroups is the first revision whose catalog has them.
const firstListingGroups = 7

// ListsGroups reports whether it says who may take which role. There is always one group, pg_database_owner.
func (c *Catalog) ListsGroups() bool { return len(c.Groups) > 0 }

// Received returns a catalog that has come from a node or a disk. A process of release 0.4.0 drops
// the groups and keeps the revision, so such a catalog counts as of the revision before.
func (c *Catalog) Received() *Catalog {
	if c == nil || c.Revision < firstListingGroups || c.ListsGroups() {
		return c
	}
	lesser := *c
	lesser.Revision = firstListingGroups - 1
	return &lesser
}

// Why a login can't act as the role that it has set.
var (
	ErrRoleReplaced = errors.New("the role has been renamed or dropped since it was set")
	ErrNoMember     = errors.New("the role that logged in may not take it")
	ErrNoGroups     = errors.New("the catalog has no memberships")
)

// Acting is the role whose rights a session has. Only a catalog makes one that has any.
type Acting struct {
	name               string
	operator, consumer bool
}

// Name is the one that the role has now.
func (a Acting) Name() string { return a.name }

// Operator reports whether it may run the operators' functions.
func (a Acting) Operator() bool { return a.operator }

// Consumer reports whether it may read the change stream.
func (a Acting) Consumer() bool { return a.consumer }

// Acting returns the rights of a login that has set a role, or none if that has no name.
// One that could no longer log in has no rights, whatever it has set.
func (c *Catalog) Acting(login, set Role) (Acting, error) {
	now := c.Current(login)
	if set.Name != "" {
		if err := c.CheckSet(login, set); err != nil {
			return Acting{}, err
		}
	}
	if name := c.NameOf(login); set.Name == "" || set.Name == name {
		return Acting{cmp.Or(name, login.Name), now.Operator, now.Consumer}, nil
	}
	group, admitted := c.group(set.Name), now.Name != "" && !now.Barred
	return Acting{group.Name, admitted && group.Operator, admitted && group.Consumer}, nil
}

// CheckSet fails unless a login may still take the role that it has set, and that role still has its name.
func (c *Catalog) CheckSet(login, set Role) error {
	switch member := c.NameOf(login); {
	case c.NameOf(set) != set.Name:
		return ErrRoleReplaced
	case member == set.Name:
		return nil
	case !c.ListsGroups():
		return ErrNoGroups
	case !c.isMember(member, set.Name):
		return ErrNoMember
	}
	return nil
}

// isMember follows grants with the option SET, as PostgreSQL does.
func (c *Catalog) isMember(member, of string) bool {
	seen := map[string]bool{}
	for next := []string{of}; len(next) > 0; next = next[1:] {
		if seen[next[0]] {
			continue
		}
		members := c.group(next[0]).Members
		if _, found := slices.BinarySearch(members, member); found {
			return true
		}
		seen[next[0]], next = true, append(next, members...)
	}
	return false
}

func (c *Catalog) group(name string) Group {
	i, found := slices.BinarySearchFunc(c.Groups, name, func(g Group, name string) int { return cmp.Compare(g.Name, name) })
	if !found {
		return Group{}
	}
	return c.Groups[i]
}
