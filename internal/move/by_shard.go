package move

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"zoneproof/internal/pgsql"
	"zoneproof/internal/router/copyrows"
)

// A router refuses some rows in a COPY into several shards that it takes for one, as when a check calls
// a function that reads the time. Such a batch is loaded in parts, with a step for each shard.

const (
	notSupported = "0A000"
	noPrivilege  = "42501"
	// inParts stands in the ledger for the checksum of such a batch.
	inParts = "-1"
	// partBits is the room for a shard in the number of a part, which is negative.
	partBits   = 20
	keysAtOnce = 1000
)

// errInParts says that an earlier attempt has begun to load a step in parts.
var errInParts = fmt.Errorf("%w", errOtherDump)

// keySQL gives the name and the type of a table's key, or no row.
const keySQL = `
	SELECT attname, atttypid::pg_catalog.regtype
	FROM pg_catalog.jsonb_array_elements(zoneproof.layout()::jsonb -> 'relations') r, pg_catalog.pg_attribute
	JOIN pg_catalog.pg_class c ON c.oid = attrelid JOIN pg_catalog.pg_namespace n ON n.oid = relnamespace
	WHERE attrelid = pg_catalog.to_regclass(%s) AND (r ->> 'schema', r ->> 'name', r ->> 'key') = (nspname, relname, attname)`

// statementTriggersSQL lists those of a user that an INSERT fires.
const statementTriggersSQL = `SELECT tgname FROM pg_catalog.pg_trigger JOIN pg_catalog.pg_proc p ON p.oid = tgfoid
	WHERE tgrelid = pg_catalog.to_regclass(%s) AND tgtype & 5 = 4 AND pronamespace <> 'zoneproof'::pg_catalog.regnamespace`

func partNumber(step, shard int) int { return -(step<<partBits + shard) }

func shardIn(row []string) int {
	shard, _ := strconv.Atoi(row[0]) // PostgreSQL printed it
	return shard
}

// loadInParts returns the refusal if the rows can't be parted.
func (c *client) loadInParts(ctx context.Context, st *statement, number int, awaitTurn func() error, refusal error) error {
	rows := slices.Collect(bytes.Lines(st.rows))
	if len(rows) == 0 {
		return c.loadNothing(ctx, st, number, awaitTurn, refusal)
	}
	var parts map[int]*part
	var loaded [][]string
	c.close()
	err := c.insist(ctx, func() (err error) {
		if parts, err = c.rowsByShard(ctx, st, len(rows)); err == nil {
			loaded, err = c.rows(ctx, fmt.Sprintf("SELECT %d - number FROM zoneproof_load.steps WHERE number <= %[1]d AND number > %d", partNumber(number, 0), partNumber(number+1, 0)))
		}
		return err
	})
	if err != nil || len(parts) == 0 {
		return errors.Join(refusal, err)
	}
	if slices.ContainsFunc(loaded, func(row []string) bool { return parts[shardIn(row)] == nil }) {
		return errOtherDump
	}
	if err := c.markInParts(ctx, number, awaitTurn); err != nil {
		return err
	}
	for _, shard := range slices.Sorted(maps.Keys(parts)) {
		places, some := parts[shard].places, &statement{sql: st.sql, prelude: parts[shard].takeClock}
		for _, i := range places {
			some.rows = append(some.rows, rows[i]...)
		}
		if err := c.commit(ctx, some, partNumber(number, shard), awaitTurn); err != nil {
			skipped, row := failedRow(err)
			return laterRowsError{err, places[min(skipped+row, len(places)-1)] - row}
		}
	}
	return nil
}

// markInParts keeps the whole batch from being tried again once a part may be in.
func (c *client) markInParts(ctx context.Context, number int, awaitTurn func() error) error {
	return c.insist(ctx, func() error { return c.step(ctx, &statement{sql: "SELECT"}, number, inParts, 0, awaitTurn) })
}

// loadNothing passes over a refused COPY of no rows, unless it would fire a trigger.
func (c *client) loadNothing(ctx context.Context, st *statement, number int, awaitTurn func() error, refusal error) error {
	var triggers [][]string
	c.close()
	err := c.insist(ctx, func() (err error) {
		triggers, err = c.rows(ctx, fmt.Sprintf(statementTriggersSQL, pgsql.Literal(st.tokens[1:].name().String())))
		return err
	})
	if err != nil || len(triggers) > 0 {
		return errors.Join(refusal, err)
	}
	return c.markInParts(ctx, number, awaitTurn)
}

// part is one shard's share of a batch.
type part struct {
	places []int
	// takeClock makes that shard's time the transaction's, so that its checks and a text such as "now" agree on it.
	takeClock string
}

// rowsByShard gives each shard's part, or nil unless the COPY gives keys as pg_dump does.
func (c *client) rowsByShard(ctx context.Context, st *statement, count int) (map[int]*part, error) {
	table := st.tokens[1:].name().String()
	key, err := c.rows(ctx, fmt.Sprintf(keySQL, pgsql.Literal(table)))
	if len(key) == 0 {
		return nil, err
	}
	keys := st.values(key[0][0])
	if len(keys) != count {
		return nil, nil
	}
	parts := map[int]*part{}
	for first := 0; first < count; first += keysAtOnce {
		shards, err := c.rows(ctx, fmt.Sprintf("SELECT zoneproof.shard_of(key::%s) FROM pg_catalog.unnest(ARRAY[%s]) WITH ORDINALITY AS keys (key, place) ORDER BY place",
			key[0][1], strings.Join(keys[first:min(first+keysAtOnce, count)], ", ")))
		if err != nil {
			return nil, err
		}
		for i, row := range shards {
			shard := shardIn(row)
			if parts[shard] == nil {
				parts[shard] = &part{takeClock: fmt.Sprintf("SELECT pg_catalog.now() FROM %s WHERE %s = %s LIMIT 0", table, pgsql.Identifier(key[0][0]), keys[first+i])}
			}
			parts[shard].places = append(parts[shard].places, first+i)
		}
	}
	return parts, nil
}

func (st *statement) copiedColumns() (columns []string) {
	for _, name := range st.tree.GetCopyStmt().GetAttlist() {
		columns = append(columns, name.GetString_().GetSval())
	}
	return columns
}

// values returns a column of a COPY's rows as literals, or nothing if it can't read them.
func (st *statement) values(column string) (literals []string) {
	columns := st.copiedColumns()
	key := copyrows.Key{Column: slices.Index(columns, column), Columns: len(columns), Shard: func(value []byte) (int, bool) {
		literals = append(literals, pgsql.Literal(string(value)))
		return 0, true
	}}
	if key.Column < 0 || len(st.tree.GetCopyStmt().GetOptions()) > 0 {
		return nil
	}
	dealer := copyrows.NewDealer(copyrows.Format{Delimiter: '\t', Null: `\N`}, key, 1, 0)
	defer dealer.Release()
	if dealer.Deal(st.rows) != nil || dealer.Close() != nil {
		return nil
	}
	return literals
}
