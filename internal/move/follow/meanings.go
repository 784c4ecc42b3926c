package follow

import (
	"cmp"
	"context"
	"fmt"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/move"
)

// meaningsSQL gives what a definition's text may not carry: which operators of users and extensions it is bound to, how often a function
// that is named like one of its tables means a parameter rather than a column, whether a domain has dropped its base's default, and XML declarations.
// Stored trees can't be compared, since they differ between PostgreSQL's releases.
const meaningsSQL = `
	WITH foreign_objects AS (SELECT classid, objid FROM pg_catalog.pg_depend WHERE deptype = 'e')
	SELECT DISTINCT format('%s uses the operator %s', regexp_replace((pg_identify_object(classid, objid, objsubid)).identity, '^(for|"_RETURN" on) ', ''), refobjid::regoperator)
	FROM pg_catalog.pg_depend
	WHERE refclassid = 'pg_operator'::regclass AND refobjid IN (SELECT oid FROM pg_catalog.pg_operator WHERE oprnamespace IN ` + schemas + `)
		AND classid = ANY ('{pg_attrdef,pg_class,pg_constraint,pg_policy,pg_proc,pg_rewrite,pg_trigger,pg_type}'::regclass[])
		AND (classid, objid) NOT IN (TABLE foreign_objects
			UNION ALL SELECT tableoid, oid FROM pg_catalog.pg_constraint WHERE contype <> 'c'
			UNION ALL SELECT tableoid, oid FROM pg_catalog.pg_rewrite WHERE ('pg_class'::regclass, ev_class) IN (TABLE foreign_objects))
	UNION ALL SELECT format('%s reads its parameters %s times', oid::regprocedure, (SELECT count(*) FROM regexp_matches(prosqlbody::text, '[{]PARAM :paramkind 0 ', 'g')))
	FROM pg_catalog.pg_proc WHERE strpos(replace(prosqlbody::text, '\', ''), format(':aliasname %s ', proname)) > 0
		AND pronamespace IN ` + schemas + ` AND (tableoid, oid) NOT IN (TABLE foreign_objects)
	UNION ALL SELECT format('the domain %s has no default', oid::regtype)
	FROM pg_catalog.pg_type WHERE typtype = 'd' AND typdefaultbin IS NULL AND typnamespace IN ` + schemas + ` AND (tableoid, oid) NOT IN (TABLE foreign_objects)
	UNION ALL` + move.XMLConstantsSQL

// clusterMeanings are those of what a cluster has already.
func (f Follow) clusterMeanings(ctx context.Context) ([]string, error) {
	c, err := connectCluster(ctx, f.URL)
	if err != nil {
		return nil, err
	}
	defer c.close()
	return c.texts(ctx, meaningsSQL)
}

// requireSameMeanings takes a session of the cluster that has tried the whole plan, and what clusterMeanings gave.
func (s source) requireSameMeanings(ctx context.Context, cluster *pgconn.PgConn, earlier []string) error {
	there, err := s.texts(ctx, meaningsSQL)
	if err != nil {
		return err
	}
	here, err := readTexts(ctx, cluster, meaningsSQL)
	if err != nil {
		return err
	}
	lacking := func(side, meaning string) error {
		if meaning == "" {
			return nil
		}
		return fmt.Errorf("a definition would mean something else, as pg_dump writes it: only on the %s, %s. "+
			"Define it again on the source, with its operators, parameters or default spelled out so that they can be taken for no others, and any XML as '...'::text::xml", side, meaning)
	}
	return cmp.Or(lacking("source", firstBeyond(there, here)), lacking("cluster", firstBeyond(here, append(there, earlier...))))
}
