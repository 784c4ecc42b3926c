package ticket

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/catalog"
	"zoneproof/internal/creds"
)

func officeOf(t *testing.T, authority *creds.Identity, name string) *Office {
	identity, err := authority.Issue(name)
	require.NoError(t, err)
	return NewOffice(identity)
}

func TestWhatEndsATicket(t *testing.T) {
	authority, err := creds.NewAuthority("ours")
	require.NoError(t, err)
	stranger, err := creds.NewAuthority("ours")
	require.NoError(t, err)
	door, now, login := Door{1}, time.Now(), catalog.Role{Name: "app", LoggedIn: 5}
	issue := func(by *Office) []byte {
		ticket, err := by.Issue(door, login, now)
		require.NoError(t, err)
		return ticket
	}
	with := func(role catalog.Role, names ...catalog.RoleName) *catalog.Catalog {
		return &catalog.Catalog{Version: 9, Roles: []catalog.Role{role, {Name: "dba"}}, RoleNames: names}
	}
	good, other, same := issue(officeOf(t, authority, "router:0")), officeOf(t, authority, "router:1"), with(catalog.Role{Name: "app", PasswordSince: 5})

	role, err := other.Redeem(door, good, same, now.Add(Lifetime-Renewal-time.Second))
	require.NoError(t, err)
	assert.Equal(t, "app", role.Name)
	role, err = other.Redeem(door, good, with(catalog.Role{Name: "shop"}, catalog.RoleName{Name: "app", Until: 7, Now: "shop"}), now)
	require.NoError(t, err)
	assert.Equal(t, "shop", role.Name, "a ticket follows a rename")

	for _, limits := range [][3]*int{{new(5), new(0), new(5)}, {new(5), new(9), new(9)}, {nil, new(0), nil}, {new(5), nil, nil}} {
		limited, err := other.Issue(door, catalog.Role{Name: "app", LoggedIn: 5, Connections: limits[0]}, now)
		require.NoError(t, err)
		role, err = other.Redeem(door, limited, with(catalog.Role{Name: "app", Connections: limits[1]}), now)
		require.NoError(t, err)
		assert.Equal(t, limits[2], role.Connections, "a session moves under the higher of its login's limit and today's")
	}

	refuses := func(why string, door Door, ticket []byte, known *catalog.Catalog, at time.Time) {
		t.Helper()
		_, err := other.Redeem(door, ticket, known, at)
		assert.ErrorContains(t, err, why)
	}
	refuses("expired", door, good, same, now.Add(Lifetime))
	refuses("another door's", Door{2}, good, same, now)
	refuses("another password", door, good, with(catalog.Role{Name: "app", PasswordSince: 6}), now)
	refuses("no longer log in", door, good, with(catalog.Role{Name: "app", Barred: true}), now)
	refuses("no longer log in", door, good, with(catalog.Role{Name: "other"}), now)
	refuses("no longer log in", door, good, with(catalog.Role{Name: "app"}, catalog.RoleName{Name: "app", Since: 7, Now: "app"}), now)
	refuses("does not know", door, good, &catalog.Catalog{Version: 4}, now)
	signedBy := func(signer *creds.Identity) []byte {
		office := officeOf(t, signer, "router:0")
		office.identity.Certificate.Certificate = append(office.identity.Certificate.Certificate, signer.Certificate.Leaf.Raw)
		return issue(office)
	}
	for _, forged := range [][]byte{
		signedBy(stranger), signedBy(officeOf(t, authority, "door").identity),
		issue(officeOf(t, stranger, "router:0")), issue(officeOf(t, authority, "door")), bytes.Replace(good, []byte("app"), []byte("dba"), 1), good[:9], {},
	} {
		refuses("not from a router of this cluster", door, forged, same, now)
	}
}
