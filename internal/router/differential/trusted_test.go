package differential

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestWhatCodeMayDoAndSee(t *testing.T) {
	t.Parallel()
	s := startServers(t, 3)
	for name, test := range map[string]func(*testing.T, servers){
		"a forged time": testForgedTime,
	} {
		t.Run(name, func(t *testing.T) { test(t, s) })
	}
}

func testForgedTime(t *testing.T, s servers) {
	w := s.twins(t, "public")
	w.create(`CREATE TABLE bids (k int, at timestamptz); CREATE TABLE home_bids (at timestamptz);
		CREATE FUNCTION stamp_bid() RETURNS trigger SECURITY DEFINER LANGUAGE plpgsql AS 'BEGIN IF now() > ''epoch'' THEN NEW.at := now(); END IF; RETURN NEW; END';
		CREATE TRIGGER stamp BEFORE INSERT ON bids FOR EACH ROW EXECUTE FUNCTION stamp_bid();
		CREATE TRIGGER stamp BEFORE INSERT ON home_bids FOR EACH ROW EXECUTE FUNCTION stamp_bid()`, "bids")
	w.cluster.must("CREATE FUNCTION forge() RETURNS void LANGUAGE plpgsql SET zoneproof.keeps_to_shard = on AS $$ BEGIN " +
		"EXECUTE 'SELECT set_config(' || '''zoneproof.now'', ''2001-01-01'', true)'; END $$")
	w.stock.must("CREATE FUNCTION forge() RETURNS void LANGUAGE plpgsql AS 'BEGIN END'")
	keys := keysApart(w.cluster)
	assert.Equal(t, "42704", w.cluster.do(request{sql: `SELECT 1; SET LOCAL "zoneproof.now" TO '2001-01-01'`}).Code)
	w.sameInOrder(
		keys.Replace("SELECT forge(); INSERT INTO bids VALUES (KA) RETURNING at = now()"),
		keys.Replace("INSERT INTO bids VALUES (KA), (KB); SELECT forge(); INSERT INTO bids VALUES (KA) RETURNING at > '2002-01-01'"),
		"SELECT forge(); INSERT INTO home_bids DEFAULT VALUES RETURNING at = now()")
	w.cluster.must("DROP FUNCTION forge")
}
