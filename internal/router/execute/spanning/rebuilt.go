package spanning

import (
	"errors"
	"strconv"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/router/execute/executor"
	"zoneproof/internal/router/pgmsg"
)

// fickleSQL lists the unique indexes whose condition calls a user's function. It says whether the role may read all their rows.
const fickleSQL = `SELECT DISTINCT id, i.indrelid::pg_catalog.regclass, pg_catalog.has_table_privilege(i.indrelid, 'SELECT') AND pg_catalog.has_table_privilege(i.indrelid, 'MAINTAIN')
		AND pg_catalog.has_schema_privilege(c.relnamespace, 'USAGE') AND NOT pg_catalog.row_security_active(i.indrelid)
	FROM pg_catalog.pg_index i JOIN pg_catalog.pg_class c ON c.oid OPERATOR(pg_catalog.=) i.indexrelid JOIN zoneproof.fickle_uniques() u ON u.index OPERATOR(pg_catalog.=) c.oid
	WHERE `

var errKeysUncompared = pgmsg.Unsupported("this REINDEX is not supported, since it could not compare the shards' keys of a unique index whose condition calls your function",
	"Run it under READ COMMITTED, as a role that may maintain the table and read all its rows.")

// rebuilding runs a REINDEX of the indexes that meet a condition. Such a function may have been replaced by
// one that takes in more rows, and no shard would notice that another has the same key.
func rebuilding(s *executor.Env, condition string, statement func() error) error {
	if len(s.AllShards()) == 1 {
		return statement()
	}
	if _, err := fickleIndexes(s, condition); err != nil {
		return err
	}
	s.Out.FlushIfDue()
	mark, held := s.Out.Position(), s.Out.HoldsTag
	s.Out.HoldsTag = true
	err := statement()
	if s.Out.HoldsTag = held; err != nil {
		return err
	}
	return holdingAnswer(s, mark, func() error {
		indexes, err := fickleIndexes(s, condition)
		for _, row := range indexes {
			if id, _ := strconv.ParseUint(string(row[0]), 10, 31); err == nil { // PostgreSQL has printed it
				err = compareKeys(s, uint32(id), string(row[1]))
			}
		}
		return err
	})
}

// fickleIndexes returns the rows of fickleSQL, unless the keys of one can't be compared.
func fickleIndexes(s *executor.Env, condition string) (indexes [][][]byte, _ error) {
	migrated, err := s.QueryCatalogs("SELECT pg_catalog.to_regproc('zoneproof.fickle_uniques')")
	if err != nil || migrated.First() == nil {
		return nil, err
	}
	found, err := s.QueryCatalogs(fickleSQL + condition)
	for _, row := range found.Rows() {
		if s.Isolated() || row[2][0] != 't' {
			return nil, errKeysUncompared
		}
		indexes = append(indexes, row)
	}
	return indexes, err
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
