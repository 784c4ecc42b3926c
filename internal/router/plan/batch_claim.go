package plan

import (
	"github.com/jackc/pgx/v5"
	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"
)

// Claim has the queries that lock the batch of a SELECT. Each takes the client's parameters first.
type Claim struct {
	// Limit gives the size of the batch.
	Limit string
	// Find takes a count, and gives so many candidates. Its last three columns are the version, the identity and the key.
	Find string
	// These take arrays of keys, which narrow the route, of versions and of addresses. Lock gives the
	// versions that it has locked, Check those that are current, and Read the statement's result.
	Lock, Check, Read string
	// Hold takes arrays of keys and of identities, and locks those rows, whichever their version.
	Hold string
	// Skips is for SKIP LOCKED.
	Skips bool
}

var errBatchKeyShare = unsupported("FOR KEY SHARE of the rows that a LIMIT picks from several shards",
	"They could change before they are read. Use FOR SHARE.")

func (b *batcher) claim(stmt *pg.SelectStmt, params int) *Claim {
	from := b.batchTable(stmt)
	strength, skips := locking(stmt)
	if from == nil || len(stmt.GetLockingClause()) == 0 {
		return nil
	}
	if strength == pg.LockClauseStrength_LCS_FORKEYSHARE {
		b.err = errBatchKeyShare
	}
	b.checkBeside(stmt, stmt, from, stmt.GetWhereClause())
	b.learn(from)
	table, _ := b.names.relation(from)
	row := rowOf(from)
	key := row + "." + pgx.Identifier{table.Key}.Sanitize()
	search := b.fragment("SELECT %s AS zoneproof_key LIMIT $%d", key, params+1)
	check := b.fragment("SELECT %s WHERE %s = ANY ($%d) AND %s", versionOf(row), key, params+1, isVersion(row, params+2))
	hold := b.fragment("SELECT NULL WHERE %s = ANY ($%d) AND %s", key, params+1, among(b.identityOf(row), params+2))
	limit := b.fragment("SELECT NULL::pg_catalog.int8")
	if b.err != nil {
		return nil
	}
	limit.GetTargetList()[0].GetResTarget().GetVal().GetTypeCast().Arg = stmt.GetLimitCount()
	check.FromClause, hold.FromClause = stmt.GetFromClause(), stmt.GetFromClause()
	find, lock, read := proto.CloneOf(stmt), proto.CloneOf(check), proto.CloneOf(stmt)
	find.TargetList = append(append(find.TargetList, b.naming(row)...), search.GetTargetList()...)
	find.LimitCount, find.LockingClause = search.GetLimitCount(), nil
	lock.LockingClause, hold.LockingClause = stmt.GetLockingClause(), stmt.GetLockingClause()
	read.WhereClause, read.LockingClause, read.LimitCount, read.LimitOption = check.GetWhereClause(), nil, nil, check.GetLimitOption()
	return &Claim{
		Limit: b.deparse(limit), Find: b.deparse(find), Lock: b.deparse(lock), Check: b.deparse(check), Read: b.deparse(read),
		Hold: b.deparse(hold), Skips: skips,
	}
}
