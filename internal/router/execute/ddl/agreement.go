package ddl

import (
	"cmp"
	"errors"
	"slices"
	"strings"

	"zoneproof/internal/router/execute/executor"
	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/router/txn"
	"zoneproof/internal/sql/effect"
	"zoneproof/internal/sql/timeword"
)

// agreement compares the shards that have just run some DDL.
type agreement struct {
	*executor.Env
	// ahead has the answers that askAhead has got, until askEach takes them.
	ahead map[string][]string
}

func (a agreement) check(ddl *plan.Plan, sql string) error {
	if err := a.askAhead(sql); err != nil {
		return err
	}
	return a.checkWith(func() error {
		return cmp.Or(a.compareBranches(ddl), a.compareStoredTimes(sql), a.compareBounds(sql), a.compareAddedColumns(sql),
			a.compareStoredObjects(), a.compareCopies(ddl), a.compareRebuilt(sql))
	})
}

// checkOwn follows DDL that the router has written.
func (a agreement) checkOwn() error { return a.checkWith(func() error { return nil }) }

func (a agreement) checkWith(comparisons func() error) error {
	if err := cmp.Or(a.agree(revisionSQL, errMigrating), comparisons()); err != nil {
		return err
	}
	return a.alignIDs()
}

var errBranches = pgmsg.Unsupported("a DO block that runs other DDL on one shard than on another is not supported",
	"Let its conditions depend only on which objects exist, or send the DDL as statements of their own.")

// compareBranches follows DDL that every shard has run, in case it was a DO block.
func (a agreement) compareBranches(ddl *plan.Plan) error {
	if !ddl.IsBlock() {
		return nil
	}
	return a.agree("SELECT zoneproof.branches_taken()", errBranches)
}

var errMigrating = pgmsg.NewError(pgmsg.CodeRetry, "the schema cannot be changed while an upgrade has migrated only some shards")

// revisionSQL gives the revision of a shard's SQL, as in "revision 3". Each shard runs DDL by its own revision's
// rules, and that holds a lock which keeps migrations out until it has committed.
const revisionSQL = "SELECT pg_catalog.obj_description('zoneproof'::pg_catalog.regnamespace, 'pg_namespace')"

// agree returns a refusal unless a query gives one value on all the transaction's shards.
func (a agreement) agree(sql string, refusal error) error {
	if len(a.Tx.Shards()) < 2 {
		return nil
	}
	values, err := a.askEach(sql)
	if err == nil && len(slices.Compact(values)) > 1 {
		return refusal
	}
	return err
}

// askEach returns the value of a query on each of the transaction's shards.
func (a agreement) askEach(sql string) ([]string, error) {
	if values, asked := a.ahead[sql]; asked {
		delete(a.ahead, sql)
		return values, nil
	}
	taken, err := a.Co.AskEach(sql)
	values := make([]string, len(taken))
	for i, answers := range taken {
		values[i] = string(answers.First())
	}
	return values, err
}

// storedTimesSQL digests the constants of time types, and of their arrays and ranges, in the whole schema.
const storedTimesSQL = `SELECT pg_catalog.md5(pg_catalog.string_agg(found[1], '' ORDER BY found[1])) FROM (
	SELECT xmin, conbin::pg_catalog.text FROM pg_catalog.pg_constraint
	UNION ALL SELECT xmin, adbin::pg_catalog.text FROM pg_catalog.pg_attrdef
	UNION ALL SELECT xmin, ev_action::pg_catalog.text FROM pg_catalog.pg_rewrite
	UNION ALL SELECT xmin, pg_catalog.concat(polqual, polwithcheck) FROM pg_catalog.pg_policy
	UNION ALL SELECT xmin, pg_catalog.concat(indexprs, indpred) FROM pg_catalog.pg_index
	UNION ALL SELECT xmin, tgqual::pg_catalog.text FROM pg_catalog.pg_trigger
	UNION ALL SELECT xmin, pg_catalog.concat(prosqlbody, proargdefaults) FROM pg_catalog.pg_proc
	UNION ALL SELECT xmin, relpartbound::pg_catalog.text FROM pg_catalog.pg_class
	UNION ALL SELECT xmin, partexprs::pg_catalog.text FROM pg_catalog.pg_partitioned_table
	UNION ALL SELECT xmin, typdefaultbin::pg_catalog.text FROM pg_catalog.pg_type
) AS defined (author, tree), pg_catalog.regexp_matches(tree,
	':consttype (?:108[23]|111[45]|118[2-5]|1266|1270|390[89]|391[0-3]|453[345]|615[235]) [^[{}]*(\[[^]]*\])', 'g') AS found`

// compareStoredTimes follows DDL that every shard has run. A literal such as 'now' becomes a
// constant in the schema, and only PostgreSQL knows whether it was read as a time.
func (a agreement) compareStoredTimes(sql string) error {
	if len(a.Tx.Shards()) < 2 || !timeword.InCode(sql) {
		return nil
	}
	return a.agreeOnNew(storedTimesSQL, plan.ErrTimeWord)
}

// agreeOnNew is agree for a digest of catalogs' rows, of which only this transaction's matter. Both queries cover all that is new, so
// it is enough that one agrees. The first may have old rows on only some shards, and the second may have what an earlier release let differ.
func (a agreement) agreeOnNew(sql string, refusal error) error {
	if err := a.agree(sql+txn.RecentlyDefined, refusal); !errors.Is(err, refusal) {
		return err
	}
	return a.agree(sql, refusal)
}

// boundsSQL digests the partitions' bounds. It names no table to pg_get_expr, which would lock it.
const boundsSQL = `SELECT pg_catalog.md5(pg_catalog.string_agg(bound, '' ORDER BY bound)) FROM (
	SELECT xmin, pg_catalog.concat_ws(' ', relname, pg_catalog.pg_get_expr(relpartbound, 0)) FROM pg_catalog.pg_class WHERE relpartbound IS NOT NULL
) AS defined (author, bound)`

var errBounds = pgmsg.Unsupported("a partition's bound that has another value on each shard is not supported",
	"Compute it first, and write it as a literal.")

// compareBounds follows DDL that every shard has run. Each has evaluated the bounds itself, and they may read the clock or a table.
func (a agreement) compareBounds(sql string) error {
	if sql = strings.ToLower(sql); len(a.Tx.Shards()) < 2 || !strings.Contains(sql, "partition") || !strings.Contains(sql, "values") {
		return nil
	}
	return a.agreeOnNew(boundsSQL, errBounds)
}

var errUnequalCopies = pgmsg.Unsupported("the copies of this reference table differ between shards",
	"Make them equal, as docs/operations.md says, and call zoneproof.reference_table again.")

// compareCopies follows DDL that every shard has run, in case it was zoneproof.reference_table of a table that was one already.
func (a agreement) compareCopies(ddl *plan.Plan) error {
	if !ddl.Has(effect.RepeatsEdits) {
		return nil
	}
	switch digests, err := a.askEach("SELECT pg_catalog.current_setting('zoneproof.copy_digest', true)"); {
	case err != nil:
		return err
	case len(slices.Compact(digests)) > 1:
		return errUnequalCopies
	case digests[0] == "":
		return nil
	}
	_, err := a.askEach("SELECT zoneproof.note_equal_copies()")
	return err
}
