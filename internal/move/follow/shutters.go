package follow

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"zoneproof/internal/chans"
	"zoneproof/internal/pgsql"
)

// A shutter is a trigger that refuses the writes of a table of the source while the view "shut" exists. Even an old
// snapshot finds a new relation, once its transaction has taken a new lock. Each writer holds a lock on "writers", by which
// it can be outlasted. It looks before it takes that too, so that it doesn't queue behind whoever is outlasting the others.
//
// An import may disable the triggers of its tables. So after the cut-over each gets a check that does the same for new rows, and a bolt.
const (
	isShut    = "to_regclass('zoneproof_follow.shut') IS NOT NULL"
	shutSQL   = "CREATE OR REPLACE VIEW zoneproof_follow.shut AS SELECT"
	reopenSQL = "DROP VIEW IF EXISTS zoneproof_follow.shut"

	shutterSQL = `CREATE TABLE IF NOT EXISTS zoneproof_follow.writers ();
		CREATE OR REPLACE FUNCTION zoneproof_follow.shutter() RETURNS trigger ` + shutterBody + `;
		CREATE OR REPLACE FUNCTION zoneproof_follow.admits() RETURNS boolean ` + shutterBody + `;
		GRANT EXECUTE ON FUNCTION zoneproof_follow.admits() TO PUBLIC`
	shutterBody = `LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$ BEGIN
			IF NOT ` + isShut + ` THEN
				LOCK zoneproof_follow.writers IN ROW SHARE MODE;
				IF NOT ` + isShut + ` THEN
					RETURN NULL;
				END IF;
			END IF;
			RAISE read_only_sql_transaction USING MESSAGE = 'this database takes no writes, since it has been cut over to a cluster',
				HINT = 'Write to the cluster. If that refuses too, run zoneproof load --cut-over again.';
		END $$`

	// Each of these gives a transaction for each table. Its first lock holds up no writer, and ends an autovacuum.
	brieflyLocked   = `'LOCK ONLY %1$s IN SHARE UPDATE EXCLUSIVE MODE; SET LOCAL lock_timeout = 200; '`
	missingShutters = `SELECT format(` + brieflyLocked + ` ||
		'CREATE OR REPLACE TRIGGER zoneproof_follow BEFORE INSERT OR UPDATE OR DELETE OR TRUNCATE ON %1$s EXECUTE FUNCTION zoneproof_follow.shutter();
		ALTER TABLE ONLY %1$s ENABLE ALWAYS TRIGGER zoneproof_follow', oid::regclass)
		FROM ` + relations + ` WHERE relkind IN ('r', 'p') AND oid NOT IN (SELECT tgrelid FROM pg_trigger WHERE tgname = 'zoneproof_follow' AND tgenabled = 'A')`
	presentShutters = `SELECT format(` + brieflyLocked + ` || 'DROP TRIGGER zoneproof_follow ON %1$s', tgrelid::regclass)
		FROM pg_trigger WHERE tgname = 'zoneproof_follow'`

	// A check needs a lock that even readers would queue behind, so it is never waited for.
	uncheckedSQL = `SELECT oid::regclass FROM ` + relations + ` WHERE relkind = 'r' AND oid NOT IN (SELECT conrelid FROM pg_constraint WHERE conname = 'zoneproof_follow')`
	addCheckSQL  = "LOCK ONLY %[1]s IN SHARE UPDATE EXCLUSIVE MODE; LOCK ONLY %[1]s NOWAIT; " +
		"ALTER TABLE ONLY %[1]s ADD CONSTRAINT zoneproof_follow CHECK (zoneproof_follow.admits()) NO INHERIT NOT VALID"
	checkPatience = 3 * time.Second

	// A bolt is an empty table with a shutter, which refers to a table's key. That table's deletes and truncations cascade to it,
	// even under DISABLE TRIGGER USER. It would refuse a plain TRUNCATE on an open source too, so it comes after the cut-over.
	missingBolts = `SELECT DISTINCT ON (oid) format(` + brieflyLocked + ` ||
		'CREATE TABLE %2$s AS SELECT %3$s FROM %1$s WITH NO DATA; ALTER TABLE %2$s ADD FOREIGN KEY (%3$s) REFERENCES %1$s (%3$s) ON DELETE CASCADE NOT VALID;
		CREATE TRIGGER bolt BEFORE DELETE OR TRUNCATE ON %2$s EXECUTE FUNCTION zoneproof_follow.shutter()', oid::regclass, bolt, (
			SELECT string_agg(quote_ident(attname), ', ') FROM pg_attribute WHERE attrelid = oid AND attnum = ANY (indkey[0:indnkeyatts - 1])))
		FROM ` + relations + ` JOIN pg_index ON indrelid = oid AND indisunique AND indimmediate AND indisvalid AND num_nonnulls(indexprs, indpred) = 0,
			concat('zoneproof_follow.bolt_', oid) AS bolt
		WHERE relkind = 'r' AND has_table_privilege(oid, 'REFERENCES') AND to_regclass(bolt) IS NULL`

	// alteringSQL lists the transactions with a lock under which they could have disabled a trigger. Autovacuum has no role.
	alteringSQL = `SELECT virtualtransaction FROM pg_locks l JOIN pg_database d ON d.oid = database
		WHERE d.datname = current_database() AND mode IN ('ShareRowExclusiveLock', 'AccessExclusiveLock') AND granted
			AND relation IN (SELECT oid FROM ` + relations + `) AND NOT EXISTS (SELECT FROM pg_stat_activity WHERE pid = l.pid AND usesysid IS NULL)`

	writersSQL = `SELECT coalesce('process ' || pid, 'a prepared transaction') FROM pg_locks WHERE relation = 'zoneproof_follow.writers'::regclass AND granted`
)

func (a *attempt) addShutters(ctx context.Context) error {
	if err := a.source.exec(ctx, shutterSQL); err != nil {
		return err
	}
	return a.alterEach(ctx, missingShutters)
}

func (a *attempt) addBolts(ctx context.Context) error { return a.alterEach(ctx, missingBolts) }

func (a *attempt) addChecks(ctx context.Context) error {
	for began := time.Now(); ; {
		left, err := a.source.texts(ctx, uncheckedSQL)
		if err != nil || len(left) == 0 {
			return err
		}
		last := time.Since(began) > checkPatience
		for _, table := range left {
			if err := a.source.exec(ctx, fmt.Sprintf(addCheckSQL, table)); err != nil && pgsql.State(err) != lockNotAvailable {
				return err
			} else if err != nil && last {
				a.say.Printf("%s is in use on the source, where it will refuse new rows only while its triggers are enabled.", table)
			}
		}
		if last || !chans.Sleep(ctx, retryPause) {
			return ctx.Err()
		}
	}
}

func (a *attempt) removeShutters(ctx context.Context) error {
	if err := a.alterEach(ctx, presentShutters); err != nil {
		return err
	}
	return a.source.exec(ctx, dropOwnSQL)
}

// alterEach takes one table at a time, so that it can't deadlock with the application.
func (a *attempt) alterEach(ctx context.Context, query string) error {
	const noSuchForeignKey = "42804" // none can refer to a domain over an enum, so such a table gets no bolt
	left, err := a.source.texts(ctx, query)
	for err == nil && len(left) > 0 {
		if err = a.source.exec(ctx, left[0]); err == nil || pgsql.State(err) == noSuchForeignKey {
			left, err = left[1:], nil
		} else if pgsql.State(err) == lockNotAvailable && chans.Sleep(ctx, time.Second) {
			table, _, _ := strings.Cut(strings.TrimPrefix(left[0], "LOCK ONLY "), " IN SHARE")
			a.say.Printf("Waiting for a long transaction that uses %s.", table)
			err = nil
		}
	}
	return err
}

// shut returns once no write can commit any more.
func (s source) shut(ctx context.Context, within time.Duration) error {
	deadline := time.Now().Add(within)
	if err := s.exec(ctx, shutSQL); err != nil {
		return err
	}
	err := s.exec(ctx, fmt.Sprintf("SET LOCAL lock_timeout = %d; LOCK zoneproof_follow.writers IN EXCLUSIVE MODE", max(within.Milliseconds(), 1)))
	if pgsql.State(err) == lockNotAvailable {
		writers, _ := s.texts(ctx, writersSQL) // only to word the error
		return fmt.Errorf("a transaction that has written to the source did not end within --max-pause: %s", strings.Join(writers, ", "))
	} else if err != nil {
		return err
	}
	return s.outlastDDL(ctx, deadline)
}

// outlastDDL makes sure that the stamp shows it if a transaction that is open by now has deleted rows past a disabled shutter.
func (s source) outlastDDL(ctx context.Context, deadline time.Time) error {
	left, err := s.texts(ctx, alteringSQL)
	for err == nil && len(left) > 0 {
		if time.Now().After(deadline) || !chans.Sleep(ctx, 10*time.Millisecond) {
			return errors.New("a transaction that has locked or altered a table of the source did not end within --max-pause")
		}
		var now []string
		now, err = s.texts(ctx, alteringSQL)
		left = slices.DeleteFunc(left, func(id string) bool { return !slices.Contains(now, id) })
	}
	return err
}

func (s source) reopen(ctx context.Context) error { return s.exec(ctx, reopenSQL) }
