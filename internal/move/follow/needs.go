package follow

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/move"
	"zoneproof/internal/pgsql"
)

// serverNeedsSQL and needsSQL each give a line for whatever the source lacks. One slot follows, and one gives snapshots.
const serverNeedsSQL = `
	SELECT 'It must run PostgreSQL 14 or later. Upgrade it, or load a dump.' WHERE current_setting('server_version_num')::int < 140000;
	SELECT 'It is a standby. Give the URL of its primary.' WHERE pg_is_in_recovery();
	SELECT 'Its WAL can''t be decoded. Run ALTER SYSTEM SET wal_level = logical, and restart it.' WHERE current_setting('wal_level') <> 'logical';
	SELECT format('It needs two free %s. Run ALTER SYSTEM SET %s = %s, and restart it.', what, name, used + 2)
	FROM (VALUES ('replication slots', 'max_replication_slots', (SELECT count(*) FROM pg_replication_slots)),
		('WAL senders', 'max_wal_senders', (SELECT count(*) FROM pg_stat_replication))) AS limits (what, name, used)
	WHERE current_setting(name)::int < used + 2;
	SELECT format('The role can''t make a publication. Run GRANT CREATE ON DATABASE %I TO %I.', current_database(), current_user)
	WHERE NOT has_database_privilege(current_database(), 'CREATE')`

const needsSQL = `
	SELECT DISTINCT format('The role must own the tables. Run GRANT %s TO %I, or connect as that role.', relowner::regrole, current_user)
	FROM ` + relations + ` WHERE relkind IN ('r', 'p') AND NOT pg_has_role(relowner, 'USAGE');
	SELECT DISTINCT format('The role can''t use a schema. Run GRANT USAGE ON SCHEMA %s TO %I.', relnamespace::regnamespace, current_user)
	FROM ` + relations + ` WHERE NOT has_schema_privilege(relnamespace, 'USAGE');
	SELECT format('The role can''t read %s. Run GRANT SELECT ON %1$s TO %I.', oid::regclass, current_user)
	FROM ` + relations + ` WHERE (relkind = 'S' OR relkind IN ('r', 'p') AND pg_has_role(relowner, 'USAGE')) AND NOT has_table_privilege(oid, 'SELECT');
	SELECT format('Row security hides rows of %s. Run ALTER ROLE %I BYPASSRLS.', oid::regclass, current_user)
	FROM ` + relations + ` WHERE row_security_active(oid);
	SELECT format('%s is unlogged, so its changes are not in the WAL. Run ALTER TABLE %1$s SET LOGGED.', oid::regclass)
	FROM ` + relations + ` WHERE relkind = 'r' AND relpersistence = 'u';
	SELECT format('A subscription writes %s, and a cut-over could not shut it out. Follow its publisher instead.', srrelid::regclass) FROM pg_subscription_rel;
	SELECT format('%s was made again, or its changes are no longer all published. Please ` + startOver + `.', oid::regclass)
	FROM ` + relations + ` WHERE relkind = 'r' AND to_regnamespace('zoneproof_follow') IS NOT NULL AND oid NOT IN (
		SELECT prrelid FROM pg_publication p JOIN pg_publication_rel r ON prpubid = p.oid
		WHERE pubname = 'zoneproof_follow' AND pubinsert AND pubupdate AND pubdelete AND pubtruncate AND to_jsonb(r) ->> 'prqual' IS NULL);
	SELECT 'It has objects in the schema zoneproof, which a cluster keeps for itself. Move them to another.'
	FROM pg_depend WHERE refclassid = 'pg_namespace'::regclass AND refobjid = to_regnamespace('zoneproof')
		AND (pg_identify_object(classid, objid, 0)).identity !~ '^(zoneproof[.](timeless$|shard_of[(]|backend_pid[(])|(zoneproof[.])?pg_stat_statements)' LIMIT 1;
	SELECT 'It has large objects, which a cluster can''t hold. Put them in bytea columns with lo_get, and remove them with lo_unlink.'
	FROM pg_largeobject_metadata LIMIT 1`

// vet comes before either side is changed.
func (f Follow) vet(ctx context.Context, s source) (plan, error) {
	lacks, err := s.texts(ctx, serverNeedsSQL)
	if err != nil {
		return plan{}, err
	}
	switch walsender, err := connectWalsender(ctx, f.Source); {
	case err == nil:
		walsender.close()
	case pgsql.State(err) == noPrivilege:
		lacks = append(lacks, fmt.Sprintf("The role can't replicate. Run ALTER ROLE %s REPLICATION.", pgsql.Identifier(s.Config().User)))
	case len(lacks) == 0:
		return plan{}, err
	}
	tables, err := s.fitTables(ctx, lacks...)
	if err != nil {
		return plan{}, err
	}
	if err := f.requireTrustedCode(ctx, s); err != nil {
		return plan{}, err
	}
	if err := f.announceViews(ctx, s); err != nil {
		return plan{}, err
	}
	p, order, err := readPlan(ctx, s, f.Source)
	if err != nil {
		return plan{}, err
	}
	earlier, err := f.clusterMeanings(ctx)
	if err != nil {
		return plan{}, err
	}
	p.Keys = f.Keys
	trial := move.Load{
		URL: f.URL, Dump: move.Whole(slices.Concat(p.makeRoles(), p.unforced())), Keys: p.Keys, Source: &order,
		AcceptCollation: f.AcceptCollation, AcceptSettings: f.AcceptSettings, Progress: f.Progress,
		AcceptCode: true, // which requireTrustedCode has judged
		Checked: func(ctx context.Context, cluster *pgconn.PgConn) error {
			return errors.Join(s.requireKeys(ctx, p.Keys), s.requireSameMeanings(ctx, cluster, earlier), requireComparable(ctx, cluster, tables))
		},
	}
	if p.Defaults, err = trial.CompareDefaults(ctx, f.Source, nil); err != nil {
		return plan{}, err
	}
	for _, t := range tables {
		filled, err := s.texts(ctx, "SELECT "+pgsql.Literal(t.Name)+" FROM "+t.only()+" LIMIT 1")
		if err != nil {
			return plan{}, err
		}
		trial.Filled = append(trial.Filled, filled...)
	}
	return p, trial.Check(ctx)
}

// nullKeySQL gives a query for a row with no key, if a table may have one.
const nullKeySQL = `SELECT format('SELECT 1 FROM %%s WHERE %%I IS NULL LIMIT 1', attrelid::regclass, attname)
	FROM pg_attribute WHERE attrelid = to_regclass(%s) AND attname = %s AND NOT attnotnull`

func (s source) requireKeys(ctx context.Context, keys []move.Key) error {
	for _, k := range keys {
		found, err := s.text(ctx, fmt.Sprintf(nullKeySQL, pgsql.Literal(k.Table), pgsql.Literal(k.Column)))
		if found != "" {
			found, err = s.text(ctx, found)
		}
		if err != nil {
			return err
		}
		if found != "" {
			return fmt.Errorf("%s has rows whose %s is NULL, which no shard key may be: fill those in, or choose another key", k.Table, k.Column)
		}
	}
	return nil
}

// fitTables lists the tables, or else all that the source lacks.
func (s source) fitTables(ctx context.Context, known ...string) ([]*table, error) {
	lacks, err := s.texts(ctx, needsSQL)
	if err != nil {
		return nil, err
	}
	kept, err := s.extensionsRows(ctx)
	if err != nil {
		return nil, err
	}
	tables, err := s.tables(ctx)
	if err != nil {
		return nil, err
	}
	for _, t := range tables {
		for _, l := range t.Leaves {
			if !l.Full && (len(t.Key) == 0 || !t.isFoundBy(l.Identity)) {
				lacks = append(lacks, fmt.Sprintf("The WAL doesn't say which row of %s has changed. Run ALTER TABLE %[1]s REPLICA IDENTITY FULL.", l.Name))
			}
		}
	}
	if lacks = slices.Concat(known, lacks, kept); len(lacks) > 0 {
		return nil, errors.New("the source can't be followed as it is:\n  " + strings.Join(lacks, "\n  "))
	}
	return tables, nil
}

// keptRowsSQL gives a query for each table in which an extension keeps its users' rows. That gives a complaint if there is one.
const keptRowsSQL = `SELECT format('SELECT %L FROM ONLY %s %s LIMIT 1;',
	format('An extension keeps rows in %s, and a move carries none of those. Empty it, or load a dump.', relid::regclass), relid::regclass, condition)
	FROM ` + move.ExtensionsTables + ` JOIN pg_class c ON c.oid = relid WHERE relkind = 'r' ORDER BY 1`

func (s source) extensionsRows(ctx context.Context) (complaints []string, _ error) {
	queries, err := s.texts(ctx, keptRowsSQL)
	if len(queries) == 0 {
		return nil, err
	}
	return s.texts(ctx, strings.Join(queries, ""))
}
