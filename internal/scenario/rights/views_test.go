package rights

import "github.com/stretchr/testify/require"

// PostgreSQL runs the view's query as its owner, with nothing on the stack.
func (p parties) aViewGainsNothingFromWhoeverRefreshesIt() {
	p.shop.ask("CREATE SEQUENCE vouchers; CREATE TABLE tariffs (k int PRIMARY KEY, id int GENERATED ALWAYS AS IDENTITY)", "SELECT zoneproof.reference_table('tariffs')")
	require.Equal(p, "[1][2]", p.shop.ask("SELECT nextval('vouchers')", "SELECT nextval('vouchers')"))
	for _, call := range []string{"setval('public.vouchers', 1, true)", "next_identity('public.tariffs', 'id')", "digest_as_owner('public.tariffs')", "owner_for_client('public.tariffs', true)"} {
		p.billing.ask("CREATE MATERIALIZED VIEW bait AS SELECT zoneproof."+call+" WITH NO DATA", "GRANT MAINTAIN ON bait TO shop")
		p.shop.refused("REFRESH MATERIALIZED VIEW bait", "only a router may call this function")
		p.billing.ask("DROP MATERIALIZED VIEW bait")
	}
	require.Equal(p, "[3]", p.shop.ask("SELECT nextval('vouchers')", "DROP TABLE tariffs"))
}
