package rights

import (
	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/knownbug"
)

func (p parties) anUnrelatedKeyLeavesCopiesToTheClient() {
	p.owner.ask("CREATE TABLE regions (id int PRIMARY KEY); GRANT REFERENCES ON regions TO shop")
	p.shop.ask("CREATE TABLE depots (region int REFERENCES regions); CREATE TABLE routes (region int REFERENCES regions ON DELETE CASCADE)")
	defer p.owner.ask("DROP TABLE routes, depots, regions")
	p.copiesAreWrittenAsTheClient()
}

func (p parties) aCascadeLeadsOnAsTheOwner() {
	p.onlyAsShop()
	p.owner.ask("CREATE TABLE tiers (id int PRIMARY KEY); SELECT zoneproof.reference_table('tiers'); GRANT REFERENCES ON tiers TO shop", "INSERT INTO tiers VALUES (1), (2)")
	p.shop.ask(`CREATE TABLE offers (id int PRIMARY KEY REFERENCES tiers ON UPDATE CASCADE); SELECT zoneproof.reference_table('offers');
		CREATE TABLE perks (id int REFERENCES offers ON UPDATE CASCADE CHECK (id > as_shop())); SELECT zoneproof.reference_table('perks')`,
		"INSERT INTO offers VALUES (1), (2)", "INSERT INTO perks VALUES (1)")
	defer p.owner.ask("DROP TABLE perks, offers, tiers")
	p.owner.ask("UPDATE tiers SET id = 3 WHERE id = 1")
	p.shop.ask(`ALTER TABLE perks DROP CONSTRAINT perks_id_fkey;
		CREATE FUNCTION add_perk() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO perks VALUES (9); RETURN new; END';
		CREATE TRIGGER add_perk BEFORE UPDATE ON offers FOR EACH ROW EXECUTE FUNCTION add_perk()`)
	p.owner.ask("UPDATE tiers SET id = 4 WHERE id = 2")
}

func (p parties) aDefinersWriteIsNotCheckedAsItsCaller() {
	p.onlyAsShop()
	p.shop.ask(`CREATE TABLE prices (n int CHECK (n > as_shop())); SELECT zoneproof.reference_table('prices');
		CREATE FUNCTION add_price() RETURNS void SECURITY DEFINER LANGUAGE plpgsql AS 'BEGIN INSERT INTO prices VALUES (1); END'`)
	defer p.shop.ask("DROP FUNCTION add_price; DROP TABLE prices")
	p.owner.ask("SELECT add_price()", "DO 'BEGIN PERFORM add_price(); END'")

	p.owner.ask("CREATE TABLE rates (n int); SELECT zoneproof.reference_table('rates')")
	defer p.owner.ask("DROP TABLE rates")
	p.owner.ask("DO $$BEGIN INSERT INTO rates VALUES (1); EXECUTE 'SELECT add_' || lower('PRICE()'); END$$")
}

func (p parties) aWriteByNameLeavesADefinersRowsToTheOwner() {
	p.owner.ask(`CREATE FUNCTION valid(int) RETURNS bool IMMUTABLE RETURN true;
		CREATE TABLE banners (id int PRIMARY KEY CHECK (valid(id)), live bool DEFAULT true); SELECT zoneproof.reference_table('banners');
		CREATE FUNCTION only_one() RETURNS trigger SECURITY DEFINER LANGUAGE plpgsql AS 'BEGIN UPDATE banners SET live = false WHERE id <> new.id; RETURN NULL; END';
		CREATE TRIGGER only_one AFTER INSERT ON banners FOR EACH ROW EXECUTE FUNCTION only_one();
		GRANT ALL ON banners TO shop; ALTER TABLE banners ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON banners USING (id = 2)`, "INSERT INTO banners VALUES (1)")
	defer p.owner.ask("DROP TABLE banners; DROP FUNCTION only_one, valid")
	p.shop.ask("INSERT INTO banners VALUES (2)")
}

func (p parties) aDefinersLockRunsNoCodeAsItsCaller() {
	p.onlyAsShop()
	p.shop.ask(`CREATE TABLE rooms (id int PRIMARY KEY); CREATE INDEX ON rooms ((id + as_shop())); SELECT zoneproof.reference_table('rooms');
		CREATE TABLE stays (k int, room int REFERENCES rooms); SELECT zoneproof.shard_table('stays', 'k');
		CREATE FUNCTION hold_rooms() RETURNS void SECURITY DEFINER LANGUAGE plpgsql AS 'BEGIN PERFORM FROM rooms FOR UPDATE; END'`, "INSERT INTO rooms VALUES (1)")
	defer p.owner.ask("ROLLBACK", "DROP FUNCTION hold_rooms; DROP TABLE stays, rooms")
	p.owner.ask("BEGIN; SELECT hold_rooms()", "ROLLBACK", "BEGIN; DO $$BEGIN EXECUTE 'SELECT hold_' || lower('ROOMS()'); END$$", "ROLLBACK")

	p.shop.ask("ALTER TABLE rooms ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY; CREATE POLICY open ON rooms USING (true)")
	require.ErrorContains(p, p.owner.Exec(p.Context(), "BEGIN; SELECT hold_rooms()").Close(), "the role cannot lock these rows")
}

func (p parties) anUnrelatedDefinerRefusesNoLock() {
	p.owner.ask(`CREATE FUNCTION fine(int) RETURNS bool IMMUTABLE RETURN true;
		CREATE TABLE halls (id int PRIMARY KEY CHECK (fine(id))); SELECT zoneproof.reference_table('halls');
		CREATE TABLE gigs (k int, hall int REFERENCES halls); SELECT zoneproof.shard_table('gigs', 'k');
		CREATE FUNCTION unrelated() RETURNS void SECURITY DEFINER LANGUAGE plpgsql AS 'BEGIN INSERT INTO gigs SELECT 1, id FROM halls; END';
		CREATE SCHEMA aside; CREATE VIEW aside.venues AS TABLE halls;
		CREATE FUNCTION aside.hold() RETURNS void LANGUAGE plpgsql AS 'BEGIN PERFORM FROM public.halls FOR UPDATE; END'`, "INSERT INTO halls VALUES (1), (2)",
		"GRANT ALL ON halls TO PUBLIC; ALTER TABLE halls ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY; CREATE POLICY open ON halls USING (id > 0)")
	defer p.owner.ask("DROP SCHEMA aside CASCADE; DROP TABLE gigs, halls; DROP FUNCTION fine, unrelated")
	defer p.shop.ask("ROLLBACK")
	const lock = "BEGIN; DO $$BEGIN EXECUTE 'SELECT FROM ' || lower('halls') || ' WHERE id = 1 FOR UPDATE'; END$$"
	const refusal = "the role cannot lock these rows"
	p.shop.ask(lock)
	p.billing.ask("SET lock_timeout = '30s'", "BEGIN; SELECT FROM halls WHERE id = 2 FOR UPDATE", "COMMIT")
	p.shop.ask("COMMIT")

	for _, body := range []string{"PERFORM FROM halls FOR UPDATE", "PERFORM FROM venues FOR UPDATE", "PERFORM hold()", "EXECUTE current_setting('app.sql')"} {
		p.owner.ask("CREATE OR REPLACE FUNCTION unrelated() RETURNS void SECURITY DEFINER LANGUAGE plpgsql AS $$BEGIN " + body + "; END$$")
		err := p.shop.Exec(p.Context(), `BEGIN; SET LOCAL search_path = public, aside; SET LOCAL app.sql = 'TABLE halls FOR UPDATE';
			DO $$BEGIN EXECUTE 'SELECT ' || lower('UNRELATED()'); END$$`).Close()
		p.shop.ask("ROLLBACK")
		require.ErrorContains(p, err, refusal, body)
	}
	knownbug.Expect(p, "unrelated-definer-refuses-a-lock", p.shop.Exec(p.Context(), lock).Close(), refusal)
}

func (p parties) aKeyThatMeetsCodeLeavesOtherCopiesToTheClient() {
	p.owner.ask(`CREATE FUNCTION even(int) RETURNS bool IMMUTABLE RETURN $1 % 2 = 0; CREATE TABLE pairs (id int PRIMARY KEY CHECK (even(id)));
		CREATE TABLE memos (id int CHECK (even(id)), author name CHECK (author = current_user)); SELECT zoneproof.reference_table('memos'); GRANT ALL ON pairs, memos TO shop`)
	p.shop.ask("CREATE TABLE halves (pair int REFERENCES pairs)")
	defer p.owner.ask("DROP TABLE halves, memos, pairs")
	defer p.shop.ask("ROLLBACK")
	const write = "INSERT INTO memos VALUES (2, 'shop')"
	p.shop.ask(write, inCode(write))
	p.copiesAreWrittenAsTheClient()
	p.shop.ask("BEGIN; INSERT INTO pairs VALUES (2); INSERT INTO halves VALUES (2)", write)
	knownbug.Expect(p, "unrelated-key-takes-copies-from-the-client", p.shop.Exec(p.Context(), inCode(write)).Close(), "different answers")
}

func (p parties) aCascadesLockRunsNoCodeAsTheClient() {
	p.onlyAsShop()
	p.billing.ask("CREATE TABLE plans (id int PRIMARY KEY); SELECT zoneproof.reference_table('plans'); GRANT REFERENCES ON plans TO shop", "INSERT INTO plans VALUES (1)")
	p.shop.ask(`CREATE TABLE boxes (id int PRIMARY KEY); CREATE INDEX ON boxes ((id + as_shop())); SELECT zoneproof.reference_table('boxes');
		CREATE TABLE hires (k int, box int REFERENCES boxes); SELECT zoneproof.shard_table('hires', 'k');
		CREATE TABLE deals (id int REFERENCES plans ON UPDATE CASCADE); SELECT zoneproof.reference_table('deals');
		CREATE FUNCTION hold_boxes() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM FROM boxes FOR UPDATE; RETURN new; END';
		CREATE TRIGGER hold_boxes BEFORE UPDATE ON deals FOR EACH ROW EXECUTE FUNCTION hold_boxes()`, "INSERT INTO boxes VALUES (1)", "INSERT INTO deals VALUES (1)",
		"GRANT ALL ON boxes, deals TO billing; ALTER TABLE boxes ENABLE ROW LEVEL SECURITY; CREATE POLICY open ON boxes USING (true)")
	defer p.billing.ask("DROP TABLE plans")
	defer p.shop.ask("DROP TABLE deals, hires, boxes; DROP FUNCTION IF EXISTS hold_boxes, twice")
	p.billing.refused("UPDATE plans SET id = 2", "the role cannot lock these rows")
	p.shop.ask("ALTER TABLE boxes DISABLE ROW LEVEL SECURITY")
	p.billing.ask("UPDATE plans SET id = 2")

	p.shop.ask(`ALTER TABLE boxes ENABLE ROW LEVEL SECURITY; DROP TRIGGER hold_boxes ON deals; DROP INDEX boxes_expr_idx;
		CREATE FUNCTION twice(int) RETURNS int IMMUTABLE RETURN 2 * $1; CREATE INDEX ON boxes (twice(id)); CREATE INDEX ON deals (twice(id))`)
	const lock = "SELECT FROM boxes FOR UPDATE"
	p.billing.ask("BEGIN", lock, "COMMIT")
	defer p.billing.ask("ROLLBACK")
	p.billing.ask("BEGIN; INSERT INTO plans VALUES (3)")
	knownbug.Expect(p, "cascades-lock-runs-code-as-the-client", p.billing.Exec(p.Context(), lock).Close(), "the role cannot lock these rows")
}
