package catalog_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/catalog"
)

func TestACatalogThatLostItsGroupsProvesNoRole(t *testing.T) {
	whole := &catalog.Catalog{
		Version: 3, Revision: 7, Roles: []catalog.Role{{Name: "ann"}, {Name: "bob", Operator: true}},
		Groups: []catalog.Group{{Name: "bob", Members: []string{"team"}, Operator: true}, {Name: "team", Members: []string{"ann"}}},
	}
	ann, bob := catalog.Role{Name: "ann"}, catalog.Role{Name: "bob"}
	acting, err := whole.Received().Acting(ann, bob)
	require.NoError(t, err)
	require.True(t, acting.Operator())
	_, err = whole.Acting(bob, ann)
	require.ErrorIs(t, err, catalog.ErrNoMember)

	relayed := *whole
	relayed.Groups = nil
	require.Equal(t, 6, relayed.Received().Revision, "so that a router reads it again")
	_, err = relayed.Acting(ann, bob)
	require.ErrorIs(t, err, catalog.ErrNoGroups)
	acting, err = relayed.Acting(bob, catalog.Role{})
	require.NoError(t, err)
	require.True(t, acting.Operator())
}
