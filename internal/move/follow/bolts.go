package follow

import (
	"context"
	"time"

	"zoneproof/internal/chans"
	"zoneproof/internal/pgsql"
)

// Only a superuser can shut DDL out. For any other role, the source's tables get what DISABLE TRIGGER USER leaves in force,
// and what a new partition inherits. That would disturb an open source, so it comes just after the cut-over.
const (
	// A bolt is an empty table with a shutter. It inherits from its table, whose truncations so reach it, and refers to its key, so that deletes
	// cascade to it. None can inherit from a partition, or refer to a domain over an enum.
	missingBolts = `SELECT format(` + brieflyLocked + ` || CASE WHEN relispartition THEN 'CREATE TABLE %2$s (LIKE %1$s);' ELSE 'CREATE TABLE %2$s () INHERITS (%1$s);' END ||
		'CREATE TRIGGER bolt BEFORE DELETE OR TRUNCATE ON %2$s EXECUTE FUNCTION zoneproof_follow.shutter(); %3$s', oid::regclass, bolt, (
			SELECT 'DO ' || quote_literal(format(
				'BEGIN ALTER TABLE %2$s ADD FOREIGN KEY (%3$s) REFERENCES %1$s (%3$s) ON DELETE CASCADE NOT VALID; EXCEPTION WHEN datatype_mismatch THEN END', oid::regclass, bolt,
				(SELECT string_agg(quote_ident(attname), ', ') FROM pg_attribute WHERE attrelid = oid AND attnum = ANY (indkey[0:indnkeyatts - 1]))))
			FROM pg_index WHERE indrelid = oid AND indisunique AND indimmediate AND indisvalid AND num_nonnulls(indexprs, indpred) = 0
				AND has_table_privilege(oid, 'REFERENCES') LIMIT 1))
		FROM ` + relations + `, concat('zoneproof_follow.bolt_', oid) AS bolt WHERE relkind = 'r' AND to_regclass(bolt) IS NULL`

	// A check refuses new rows, and a rule deletes, even those of a superuser who has disabled the foreign keys.
	// They need a lock that even readers would queue behind, so it is never waited for.
	missingChecks = `SELECT format('LOCK ONLY %1$s IN SHARE UPDATE EXCLUSIVE MODE; LOCK %2$s %1$s NOWAIT;
			ALTER TABLE %1$s ADD CONSTRAINT %3$s CHECK (zoneproof_follow.admits()) %4$s NOT VALID;
			CREATE OR REPLACE RULE zoneproof_follow AS ON DELETE TO %1$s DO ALSO SELECT zoneproof_follow.admits();
			ALTER TABLE ONLY %1$s ENABLE ALWAYS RULE zoneproof_follow',
			oid::regclass, CASE relkind WHEN 'r' THEN 'ONLY' END, name, CASE relkind WHEN 'r' THEN 'NO INHERIT' END)
		FROM ` + relations + `, concat('zoneproof_follow_', oid) AS name
		WHERE relkind IN ('r', 'p') AND oid NOT IN (SELECT conrelid FROM pg_constraint WHERE conname = name::name)`
	checkPatience = 3 * time.Second
)

func (a *attempt) addBolts(ctx context.Context) error {
	if has, err := a.source.text(ctx, hasDDLShutterSQL); has != "" || err != nil {
		return err
	}
	if err := a.alterEach(ctx, missingBolts); err != nil {
		return err
	}
	return a.addChecks(ctx)
}

func (a *attempt) addChecks(ctx context.Context) error {
	for began := time.Now(); ; {
		left, err := a.source.texts(ctx, missingChecks)
		if err != nil || len(left) == 0 {
			return err
		}
		last := time.Since(began) > checkPatience
		for _, sql := range left {
			if err := a.source.exec(ctx, sql); err != nil && pgsql.State(err) != lockNotAvailable {
				return err
			} else if err != nil && last {
				a.say.Printf("%s is in use on the source, where it will refuse new rows only while its triggers are enabled, and not in a new partition.", lockedBy(sql))
			}
		}
		if last || !chans.Sleep(ctx, retryPause) {
			return ctx.Err()
		}
	}
}
