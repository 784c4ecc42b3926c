package router_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const cachedCodeSQL = `
	CREATE FUNCTION new_year() RETURNS float LANGUAGE plpgsql AS $$ BEGIN RETURN extract(epoch FROM '2027-01-01'::timestamptz); END $$;
	CREATE FUNCTION month() RETURNS int LANGUAGE sql VOLATILE AS $$ SELECT 1; SELECT extract(month FROM '02/03/2027'::date)::int $$;
	CREATE FUNCTION tenant() RETURNS text IMMUTABLE LANGUAGE sql AS $$ SELECT current_setting('app.tenant') $$;
	CREATE FUNCTION whose() RETURNS text LANGUAGE plpgsql AS $$ BEGIN RETURN tenant(); END $$;
	CREATE FUNCTION stamp() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.s = new_year(); RETURN NEW; END $$;
	CREATE TRIGGER stamp BEFORE UPDATE OF s ON t FOR EACH ROW EXECUTE FUNCTION stamp()`

// testCachedPlans has new clients take turns, so that on a cluster each gets the last one's backend.
func testCachedPlans(t *testing.T, f fixture, stock func(*testing.T) *client) {
	same := func(scripts ...string) {
		for range 2 {
			for _, sql := range scripts {
				ours, theirs := f.session(t, 0), stock(t)
				var got, want string
				for part := range strings.SplitSeq(sql, "\n") {
					got, want = ours.must(part), theirs.must(part)
				}
				assert.Equal(t, want, got, sql)
				ours.must("ROLLBACK")
				assert.NoError(t, theirs.conn.Close(t.Context()))
			}
		}
	}
	define := func(sql string) {
		f.session(t, 0).must(sql)
		stock(t).must(sql)
	}
	const onB = " FROM t WHERE k = KB"
	define(cachedCodeSQL)
	same(
		"SET timezone = 'Asia/Tokyo'\nSELECT new_year()"+onB,
		"SET timezone = 'America/New_York'\nSELECT new_year()"+onB,
		"BEGIN; SET LOCAL timezone = 'Europe/Paris'; SELECT new_year()"+onB,
		"SET timezone = 'UTC'\nUPDATE t SET s = '' WHERE k = KB RETURNING s",
		"BEGIN; SELECT 1"+onB+"\nSET LOCAL timezone = 'Asia/Dubai'\nUPDATE t SET s = '' WHERE k = KB RETURNING s",
		"SET datestyle = 'ISO, DMY'\nSELECT month()"+onB, "SET datestyle = 'ISO, MDY'\nSELECT month()"+onB,
		"SET app.tenant = 'a'\nSELECT whose()"+onB, "SET app.tenant = 'b'\nSELECT whose()"+onB,
		"BEGIN; SET LOCAL app.tenant = 'c'; SELECT whose()"+onB, "BEGIN; SET LOCAL app.tenant = 'd'; SELECT whose()"+onB)

	define(`CREATE FUNCTION loud() RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN RAISE NOTICE 'planned'; RETURN 1; END $$;
		CREATE FUNCTION quiet() RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN loud(); END $$`)
	agreeing := []*client{f.session(t, 0, "application_name=a"), f.session(t, 0, "application_name=b")}
	for i, unplanned, deadline := 0, 0, time.Now().Add(patience); unplanned < 10; i++ {
		require.True(t, time.Now().Before(deadline), "clients whose settings agree keep losing their plans")
		if unplanned++; slices.Contains(agreeing[i%2].do(query("SELECT quiet()"+onB)), "NOTICE 00000 planned") {
			unplanned = 0
		}
	}

	define(`DROP TRIGGER stamp ON t; CREATE FUNCTION moment() RETURNS timestamptz LANGUAGE plpgsql AS $$ BEGIN RETURN 'now'::timestamptz; END $$`)
	same("SELECT moment() = now()"+onB, "SELECT moment() = now()"+onB)

	define(`DROP FUNCTION moment; CREATE SCHEMA one; CREATE SCHEMA two; CREATE DOMAIN one.price AS numeric(9, 0); CREATE DOMAIN two.price AS numeric(9, 2);
		SET search_path = public, one;
		CREATE FUNCTION rounded() RETURNS text LANGUAGE plpgsql AS $$ DECLARE p price := 1.25; BEGIN RETURN p; END $$`)
	same("SET search_path = public, one\nSELECT rounded()"+onB, "SET search_path = public, two\nSELECT rounded()"+onB,
		"BEGIN; SET LOCAL search_path = public, one; SELECT rounded()"+onB)
}
