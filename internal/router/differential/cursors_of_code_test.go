package differential

import "testing"

func testWhatCodeDoesToCursors(t *testing.T, s servers) {
	w := s.bank(t, "cursor_names")
	w.must(`CREATE FUNCTION drain(c refcursor) RETURNS bigint LANGUAGE plpgsql AS 'DECLARE n bigint; BEGIN FETCH c INTO n; CLOSE c; RETURN n; END';
		CREATE FUNCTION page(key bigint, c refcursor) RETURNS refcursor LANGUAGE plpgsql AS 'BEGIN OPEN c FOR SELECT k FROM accounts WHERE k = key; RETURN c; END';
		CREATE FUNCTION sets_late(c refcursor) RETURNS refcursor LANGUAGE plpgsql AS $$BEGIN OPEN c FOR SELECT set_config('app.seller', '7', false); RETURN c; END$$;
		CREATE FUNCTION sets_first(c refcursor) RETURNS refcursor LANGUAGE plpgsql AS
			$$BEGIN PERFORM set_config('app.buyer', '7', true); OPEN c FOR SELECT current_setting('app.buyer'); RETURN c; END$$`)
	const declare = "BEGIN; DECLARE c CURSOR FOR SELECT k FROM accounts WHERE k = KA;"
	w.script("SELECT", declare+`SELECT drain('c'); DECLARE c CURSOR FOR SELECT k FROM accounts WHERE k = KB; FETCH c; COMMIT
		`+declare+`SELECT drain('c'); SELECT page(KB, 'c'); FETCH c; COMMIT
		`+declare+`SELECT page(KB, 'd'); FETCH c; FETCH d; COMMIT
		BEGIN; SELECT sets_late('c'); FETCH c; SELECT current_setting('app.seller') FROM accounts WHERE k = KB; COMMIT; SHOW app.seller
		BEGIN; SELECT sets_first('c'); FETCH c; SELECT current_setting('app.buyer') FROM accounts WHERE k = KB; COMMIT
		`+declare+`DO 'BEGIN PERFORM page(KB, ''c''); END'; FETCH c; COMMIT
		ROLLBACK
		BEGIN; DECLARE c CURSOR FOR SELECT k FROM accounts; DO 'BEGIN PERFORM page(KB, ''c''); END'; FETCH c; COMMIT
		ROLLBACK
		BEGIN; SELECT page(KB, 'c'); DECLARE c CURSOR FOR SELECT k FROM accounts WHERE k = KA; COMMIT
		ROLLBACK`, "accounts")
}
