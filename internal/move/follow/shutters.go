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
// A job may disable the triggers of its tables, or make a new table. So such DDL has a shutter too, or else the tables get bolts.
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

	ddlShutterSQL = `CREATE OR REPLACE FUNCTION zoneproof_follow.ddl_shutter() RETURNS event_trigger
		LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$ BEGIN
			PERFORM zoneproof_follow.admits() FROM pg_event_trigger_ddl_commands() WHERE schema_name <> 'pg_temp' LIMIT 1;
		END $$;
		CREATE EVENT TRIGGER zoneproof_follow ON ddl_command_end WHEN tag IN ('ALTER TABLE', 'CREATE TABLE', 'CREATE TABLE AS', 'SELECT INTO')
		EXECUTE FUNCTION zoneproof_follow.ddl_shutter();
		ALTER EVENT TRIGGER zoneproof_follow ENABLE ALWAYS`
	// dropShutterSQL keeps a table from losing a partition's rows. It is given parentsSQL's result, since the catalog no longer has that when it fires.
	dropShutterSQL = `CREATE OR REPLACE FUNCTION zoneproof_follow.drop_shutter() RETURNS event_trigger
		LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$ BEGIN
			PERFORM zoneproof_follow.admits() FROM pg_event_trigger_dropped_objects() JOIN pg_class parent ON parent.oid = (%s::jsonb ->> objid::text)::oid
			WHERE object_type = 'table' LIMIT 1;
		END $$;
		DROP EVENT TRIGGER IF EXISTS zoneproof_follow_drops;
		CREATE EVENT TRIGGER zoneproof_follow_drops ON sql_drop EXECUTE FUNCTION zoneproof_follow.drop_shutter();
		ALTER EVENT TRIGGER zoneproof_follow_drops ENABLE ALWAYS`
	parentsSQL       = "SELECT coalesce(json_object_agg(inhrelid, inhparent), '{}')::text FROM pg_inherits JOIN " + relations + " ON oid = inhrelid WHERE relkind IN ('r', 'p')"
	hasDDLShutterSQL = "SELECT evtname FROM pg_event_trigger WHERE evtname = 'zoneproof_follow'"

	// Each of these gives a transaction for each table. Its first lock holds up no writer, and ends an autovacuum.
	brieflyLocked   = `'LOCK ONLY %1$s IN SHARE UPDATE EXCLUSIVE MODE; SET LOCAL lock_timeout = 200; '`
	missingShutters = `SELECT format(` + brieflyLocked + ` ||
		'CREATE OR REPLACE TRIGGER zoneproof_follow BEFORE INSERT OR UPDATE OR DELETE OR TRUNCATE ON %1$s EXECUTE FUNCTION zoneproof_follow.shutter();
		ALTER TABLE ONLY %1$s ENABLE ALWAYS TRIGGER zoneproof_follow', oid::regclass)
		FROM ` + relations + ` WHERE relkind IN ('r', 'p') AND oid NOT IN (SELECT tgrelid FROM pg_trigger WHERE tgname = 'zoneproof_follow' AND tgenabled = 'A')`
	presentShutters = `SELECT format(` + brieflyLocked + ` || 'DROP TRIGGER zoneproof_follow ON %1$s', tgrelid::regclass)
		FROM pg_trigger WHERE tgname = 'zoneproof_follow'`

	// alteringSQL lists the transactions with a lock under which they could have disabled a trigger, or made a table. Autovacuum has no role.
	alteringSQL = `SELECT virtualtransaction FROM pg_locks l JOIN pg_database d ON d.oid = database
		WHERE d.datname = current_database() AND granted AND NOT EXISTS (SELECT FROM pg_stat_activity WHERE pid = l.pid AND usesysid IS NULL)
			AND (mode IN ('ShareRowExclusiveLock', 'AccessExclusiveLock') AND relation IN (SELECT oid FROM ` + relations + `)
				OR locktype = 'object' AND classid = 'pg_namespace'::regclass AND objid IN ` + schemas + `)`

	// sealSQL notes the transaction that last changed each shutter. To pass one, a job must change it, or make a table that has none.
	sealSQL = `DO $$ BEGIN EXECUTE format('COMMENT ON TABLE zoneproof_follow.writers IS %L',
		(SELECT coalesce(json_object_agg(tgrelid, xmin::text), '{}') FROM pg_trigger WHERE tgname = 'zoneproof_follow')); END $$`
	tamperedSQL = `SELECT format('Since the cut-over, a job has made %s on the source, or changed its triggers. The cluster lacks whatever that wrote: compare the two.', oid::regclass)
		FROM ` + relations + `, obj_description(to_regclass('zoneproof_follow.writers'), 'pg_class') AS seal
		WHERE relkind = 'r' AND seal IS NOT NULL
			AND NOT EXISTS (SELECT FROM pg_trigger t WHERE tgrelid = relations.oid AND tgname = 'zoneproof_follow' AND t.xmin::text = seal::jsonb ->> tgrelid::text) ORDER BY 1`

	writersSQL = `SELECT coalesce('process ' || pid, 'a prepared transaction') FROM pg_locks WHERE relation = 'zoneproof_follow.writers'::regclass AND granted`
)

func (a *attempt) addShutters(ctx context.Context) error {
	if err := a.source.exec(ctx, shutterSQL); err != nil {
		return err
	}
	if err := a.alterEach(ctx, missingShutters); err != nil {
		return err
	}
	parents, err := a.source.text(ctx, parentsSQL)
	if err != nil {
		return err
	}
	has, err := a.source.text(ctx, hasDDLShutterSQL)
	if err == nil && has == "" {
		err = a.source.exec(ctx, ddlShutterSQL)
	}
	if err == nil {
		err = a.source.exec(ctx, fmt.Sprintf(dropShutterSQL, pgsql.Literal(parents)))
	}
	if pgsql.State(err) == noPrivilege {
		return nil
	}
	return err
}

func (a *attempt) removeShutters(ctx context.Context) error {
	if err := a.alterEach(ctx, presentShutters); err != nil {
		return err
	}
	return a.source.exec(ctx, dropOwnSQL)
}

// alterEach takes one table at a time, so that it can't deadlock with the application.
func (a *attempt) alterEach(ctx context.Context, query string) error {
	left, err := a.source.texts(ctx, query)
	for err == nil && len(left) > 0 {
		if err = a.source.exec(ctx, left[0]); err == nil {
			left, err = left[1:], nil
		} else if pgsql.State(err) == lockNotAvailable && chans.Sleep(ctx, time.Second) {
			a.say.Printf("Waiting for a long transaction that uses %s.", lockedBy(left[0]))
			err = nil
		}
	}
	return err
}

func lockedBy(sql string) string {
	table, _, _ := strings.Cut(strings.TrimPrefix(sql, "LOCK ONLY "), " IN SHARE")
	return table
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

// outlastDDL makes sure that the stamp shows it if a transaction that is open by now has written past the shutters.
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

// tampered gives a warning for each table that may have been written although the source is shut.
func (s source) tampered(ctx context.Context) ([]string, error) { return s.texts(ctx, tamperedSQL) }

func (s source) reopen(ctx context.Context) error { return s.exec(ctx, reopenSQL) }
