package spanning

import (
	"errors"
	"strconv"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/router/execute/executor"
)

// fickleSQL lists the unique indexes whose condition calls a user's function, and whose rows the role may all read.
const fickleSQL = `SELECT DISTINCT id, i.indrelid::pg_catalog.regclass
	FROM pg_catalog.pg_index i JOIN pg_catalog.pg_class c ON c.oid OPERATOR(pg_catalog.=) i.indexrelid JOIN zoneproof.fickle_uniques() u ON u.index OPERATOR(pg_catalog.=) c.oid
	WHERE pg_catalog.has_table_privilege(i.indrelid, 'SELECT') AND pg_catalog.has_table_privilege(i.indrelid, 'MAINTAIN')
		AND pg_catalog.has_schema_privilege(c.relnamespace, 'USAGE') AND NOT pg_catalog.row_security_active(i.indrelid) AND `

// rebuilding runs a REINDEX of the indexes that meet a condition. Such a function may have been replaced by
// one that takes in more rows, and no shard would notice that another has the same key.
func rebuilding(s *executor.Env, condition string, statement func() error) error {
	s.Out.FlushIfDue()
	mark, held := s.Out.Position(), s.Out.HoldsTag
	s.Out.HoldsTag = true
	err := statement()
	if s.Out.HoldsTag = held; err != nil || s.Isolated() || len(s.AllShards()) == 1 {
		return err
	}
	return holdingAnswer(s, mark, func() error {
		migrated, err := s.QueryCatalogs("SELECT pg_catalog.to_regproc('zoneproof.fickle_uniques')")
		if err != nil || migrated.First() == nil {
			return err
		}
		indexes, err := s.QueryCatalogs(fickleSQL + condition)
		for _, row := range indexes.Rows() {
			if id, _ := strconv.ParseUint(string(row[0]), 10, 31); err == nil { // PostgreSQL has printed it
				err = compareKeys(s, uint32(id), string(row[1]))
			}
		}
		return err
	})
}

// compareKeys holds up writers only to confirm a duplicate, which may be a key that has just changed shards.
func compareKeys(s *executor.Env, id uint32, table string) (err error) {
	for _, mode := range []string{"ACCESS SHARE", "SHARE"} {
		if _, err = s.NestedValues(executor.Query{SQL: "LOCK ONLY " + table + " IN " + mode + " MODE"}); err == nil {
			err = mergeKeys(s, id, func(*scan) error { return nil })
		}
		if e, ok := errors.AsType[*pgconn.PgError](err); !ok || e.Code != uniqueViolation {
			break
		}
	}
	return err
}
