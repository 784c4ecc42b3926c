package schema

import (
	"context"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"zoneproof/internal/chans"
	"zoneproof/internal/owners"
	"zoneproof/internal/pgsql"
	"zoneproof/internal/wire"
)

const (
	// NeedsEntry is the SQLSTATE of the notice by which a write reports an entry (rule 21).
	NeedsEntry = "ZP021"
	// WillAwaitEntries is that of the notice of PlanWaitForEntries.
	WillAwaitEntries = "ZP022"
	// TakesEntries must be on in a client's backend, or no indexed value can be written.
	TakesEntries = "zoneproof.takes_entries"
)

// ParseEntry reads the message of such a notice.
func ParseEntry(message string) (e wire.Entry, ok bool) {
	index, rest, _ := strings.Cut(message, " ")
	hash, floor, _ := strings.Cut(rest, " ")
	id, idErr := strconv.ParseUint(index, 10, 31)
	sum, hashErr := strconv.ParseUint(hash, 16, 64)
	date, dateErr := strconv.ParseInt(floor, 10, 64)
	e.Value.Index, e.Value.Hash, e.Date = wire.IndexID(id), sum, wire.Date(date)
	return e, idErr == nil && hashErr == nil && dateErr == nil
}

// PlanWaitForEntries comes before Seal. If a user's trigger may run at the commit, it sends the notice
// WillAwaitEntries. The commit then stops after its last trigger, at the pause lock that CommitPause names.
func PlanWaitForEntries() Call { return Call{SQL: "SELECT zoneproof.plan_wait_for_entries()"} }

// CommitPause is what stands for a backend's process id in the steps of that PauseLock.
func CommitPause(pid int) int { return -pid }

// AwaitsEntries reports whether a notice says that a commit has got there. Users' code can
// raise any SQLSTATE, but not with that function as the whole context.
func AwaitsEntries(notice *pgproto3.ErrorResponse) bool {
	return notice.Code == "ZP023" && !strings.Contains(notice.Where, "\n") &&
		strings.HasPrefix(notice.Where, "PL/pgSQL function zoneproof.check_after_triggers() line ")
}

// Indexing is what a node must know of indexes before it commits.
type Indexing struct {
	// Exists says that there is a global one, or a foreign key that spans shards (rule 37), and Deferred that a user's trigger can also run at a commit.
	Exists, Deferred bool
	// RunsCode is what HasCodeIndex says of the shard's own indexes.
	RunsCode bool
}

// ReadIndexing works on a standby too, and on release 0.2.0's data.
func ReadIndexing(ctx context.Context, conn *pgconn.PgConn) (Indexing, error) {
	rows, err := queryOften(ctx, conn, `SELECT found, found AND EXISTS (TABLE zoneproof.deferring_tables) FROM (
		SELECT EXISTS (TABLE zoneproof.global_indexes) AND EXISTS (TABLE zoneproof.indexed_columns)
			OR EXISTS (SELECT FROM pg_trigger WHERE tgfoid = 'zoneproof.never_called'::regproc) OFFSET 0) AS indexed (found)`)
	if err != nil {
		return Indexing{}, fmt.Errorf("look for global indexes: %w", err)
	}
	runsCode, err := HasCodeIndex(ctx, conn)
	return Indexing{Exists: string(rows[0][0]) == "t", Deferred: string(rows[0][1]) == "t", RunsCode: runsCode}, err
}

// array is the text of one.
type array []byte

func (a *array) add(element []byte) { *a = append(append(*a, ','), element...) }
func (a *array) addInt(n int64)     { *a = strconv.AppendInt(append(*a, ','), n, 10) }
func (a *array) addHash(h uint64)   { a.add(fmt.Appendf(nil, `"\\x%016x"`, h)) }
func (a *array) text() string       { return "{" + strings.TrimPrefix(string(*a), ",") + "}" }

// queryOften is query for a statement that is worth preparing on each connection.
func queryOften(ctx context.Context, conn *pgconn.PgConn, sql string, args ...string) ([][][]byte, error) {
	if err := pgsql.PrepareOnce(ctx, conn, sql); err != nil {
		return nil, err
	}
	result := conn.ExecPrepared(ctx, sql, textParams(args), nil, nil).Read()
	return result.Rows, result.Err
}

// addEntrySQL is for the lone entries of a quiet shard, and takes a quarter less CPU than zoneproof.add_entries.
const addEntrySQL = `INSERT INTO zoneproof.entries AS e VALUES ($1, $2, $3, $4)
	ON CONFLICT (index, hash, shard) DO UPDATE SET date = excluded.date WHERE e.date < excluded.date`

// AddEntries commits them all. Two calls at once could deadlock.
func AddEntries(ctx context.Context, conn *pgconn.PgConn, additions []*wire.AddEntries) error {
	sql, args := additionOf(additions)
	if _, err := queryOften(ctx, conn, sql, args...); err != nil {
		return fmt.Errorf("add entries: %w", err)
	}
	return nil
}

func additionOf(additions []*wire.AddEntries) (sql string, args []string) {
	if len(additions) == 1 && len(additions[0].Entries) == 1 {
		e := additions[0].Entries[0]
		return addEntrySQL, []string{fmt.Sprint(e.Value.Index), fmt.Sprintf(`\x%016x`, e.Value.Hash), fmt.Sprint(additions[0].Shard), fmt.Sprint(e.Date)}
	}
	var indexes, hashes, shards, dates array
	for _, addition := range additions {
		for _, e := range addition.Entries {
			indexes.addInt(int64(e.Value.Index))
			hashes.addHash(e.Value.Hash)
			shards.addInt(int64(addition.Shard))
			dates.addInt(int64(e.Date))
		}
	}
	return "SELECT zoneproof.add_entries($1, $2, $3, $4)", []string{indexes.text(), hashes.text(), shards.text(), dates.text()}
}

// FindEntries answers each search, on a standby too. An answer may name a shard twice.
// Either all are for asynchronous indexes, or none.
func FindEntries(ctx context.Context, conn *pgconn.PgConn, searches []*wire.FindEntries) ([]wire.Found, error) {
	var indexes, hashes array
	var askers []*wire.Found
	answers := make([]wire.Found, len(searches))
	for i, search := range searches {
		for _, value := range search.Values {
			indexes.addInt(int64(value.Index))
			hashes.addHash(value.Hash)
			askers = append(askers, &answers[i])
		}
	}
	rows, err := queryOften(ctx, conn, "SELECT * FROM zoneproof.find_entries($1, $2, $3) UNION ALL SELECT NULL, zoneproof.read_bound('zoneproof.tenure_bound')",
		indexes.text(), hashes.text(), strconv.FormatBool(searches[0].Async != nil))
	if err != nil {
		return nil, fmt.Errorf("find entries: %w", err)
	}
	last := len(rows) - 1
	bound, _ := strconv.ParseUint(string(rows[last][1]), 10, 64) // it is an integer
	for i := range answers {
		answers[i].Shown = owners.Tenure(bound)
	}
	for _, row := range rows[:last] {
		place, _ := strconv.Atoi(string(row[0])) // it is an integer
		if shard, err := strconv.Atoi(string(row[1])); err == nil {
			askers[place].Shards = append(askers[place].Shards, shard)
		} else {
			askers[place].Unknown = true
		}
	}
	return answers, nil
}

// RaiseFloor returns the new floor, once every transaction that read an older one is over.
func RaiseFloor(ctx context.Context, conn *pgconn.PgConn, to wire.Date) (wire.Date, error) {
	const poll = 20 * time.Millisecond
	raised, err := queryRow(ctx, conn, "SELECT * FROM zoneproof.raise_entry_floor($1)", fmt.Sprint(to))
	for err == nil {
		var over [][][]byte
		if over, err = query(ctx, conn, "SELECT WHERE pg_snapshot_xmin(pg_current_snapshot()) > $1", string(raised[1])); len(over) > 0 {
			floor, err := strconv.ParseInt(string(raised[0]), 10, 64)
			return wire.Date(floor), err
		}
		if !chans.Sleep(ctx, poll) {
			err = ctx.Err()
		}
	}
	return 0, fmt.Errorf("wait for the transactions that are older than a sweep: %w", err)
}

// PruneEntries carries out the call of that name.
func PruneEntries(ctx context.Context, conn *pgconn.PgConn, p *wire.PruneEntries) error {
	var live array
	for _, hash := range p.Live {
		live.addHash(hash)
	}
	return removeFrom(ctx, conn, "entries", "shard = $1 AND index = $2 AND hash BETWEEN $3 AND $4 AND date < $5 AND hash <> ALL ($6)",
		fmt.Sprint(p.Shard), fmt.Sprint(p.Index), fmt.Sprintf(`\x%016x`, p.Range.First), fmt.Sprintf(`\x%016x`, p.Range.Last), fmt.Sprint(p.Floor), live.text())
}

// PruneDropped removes the entries of the indexes that were dropped, and what the outbox has for those that no longer use it.
func PruneDropped(ctx context.Context, conn *pgconn.PgConn) error {
	if err := removeFrom(ctx, conn, "outbox", "index = ANY (ARRAY(SELECT id FROM zoneproof.global_indexes WHERE relid IS NULL OR ready))"); err != nil {
		return err
	}
	return removeFrom(ctx, conn, "entries", "index = ANY (ARRAY(SELECT id FROM zoneproof.global_indexes WHERE relid IS NULL))")
}

// MarkEntriesLost has this shard answer no more lookups in the indexes that exist. The mark is an entry
// with an empty hash and no real shard, which only the dropping of its index removes.
func MarkEntriesLost(ctx context.Context, conn *pgconn.PgConn) error {
	return markEntries(ctx, conn, -1, 0)
}

func markEntries(ctx context.Context, conn *pgconn.PgConn, shard int, date int64) error {
	err := conn.Exec(ctx, fmt.Sprintf(`DO $$ BEGIN
		IF pg_catalog.to_regclass('zoneproof.entries') IS NOT NULL THEN -- release 0.1.0 has none
			INSERT INTO zoneproof.entries SELECT id, '', %d, %d FROM zoneproof.global_indexes WHERE relid IS NOT NULL ON CONFLICT DO NOTHING;
		END IF;
	END $$`, shard, date)).Close()
	if err != nil {
		return fmt.Errorf("mark the global indexes whose entries a vouch may have lost: %w", err)
	}
	return markConstraints(ctx, conn, shard, date)
}

// IndexesWithLostEntries lists the tables and columns of those with that mark, for people. DoubtedConstraints has the anchors of unique indexes.
func IndexesWithLostEntries(ctx context.Context, conn *pgconn.PgConn) (string, error) {
	row, err := queryRow(ctx, conn, `SELECT string_agg(format('%s.%I (%I)', relnamespace::regnamespace, relname, attname), ', ' ORDER BY id)
		FROM zoneproof.global_indexes i JOIN pg_class c ON c.oid = relid JOIN pg_attribute a ON (attrelid, a.attnum) = (relid, i.attnum)
		WHERE EXISTS (SELECT FROM zoneproof.entries WHERE index = id AND hash = '') AND id NOT IN (SELECT anchor FROM zoneproof.uniques)`)
	if err != nil {
		return "", fmt.Errorf("list the global indexes that may lack entries: %w", err)
	}
	return string(row[0]), nil
}

// removeFrom takes a few entries at a time and waits for none, so it can't hold up AddEntries for long.
func removeFrom(ctx context.Context, conn *pgconn.PgConn, table, condition string, args ...string) error {
	sql := fmt.Sprintf(`DELETE FROM zoneproof.%s WHERE ctid = ANY (ARRAY(
		SELECT ctid FROM zoneproof.%[1]s WHERE %s LIMIT %d FOR UPDATE SKIP LOCKED)) RETURNING 1`, table, condition, wire.MaxEntries)
	for {
		switch removed, err := query(ctx, conn, sql, args...); {
		case err != nil:
			return fmt.Errorf("remove entries: %w", err)
		case len(removed) < wire.MaxEntries:
			return nil
		}
	}
}
