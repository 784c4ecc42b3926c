package audit

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"zoneproof/internal/changes/calls"
)

const (
	connectTimeout = 2 * time.Second
	maxExamples    = 3
)

// tablesSQL lists the tables that the stream names, and how to read each.
const tablesSQL = `SELECT n.nspname || '.' || c.relname,
		format('%s%I.%I', CASE c.relkind WHEN 'r' THEN 'ONLY ' END, n.nspname, c.relname)
	FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace
	WHERE c.relkind IN ('r', 'p') AND NOT c.relispartition
		AND n.nspname NOT IN ('pg_catalog', 'information_schema', 'zoneproof')`

// Check returns nil once the copy equals the stored tables, which nobody should be
// writing. If keep is set, it compares only the rows that keep accepts.
//
// A table whose schema line asked for a new snapshot is compared after one. The
// others are compared first too, so that the snapshot hides no fault of theirs.
func (a *Audit) Check(ctx context.Context, patience time.Duration, keep func(Row) bool) error {
	var stale bool
	turn := 0
	compare := func(ctx context.Context) (err error) {
		turn++
		stale, err = a.compare(ctx, a.urls[turn%len(a.urls)], keep)
		return err
	}
	for {
		if err := a.eventually(ctx, patience, compare); err != nil || !stale {
			return err
		}
		_ = a.each(func(s *shard) error {
			s.saved = calls.Snapshot
			s.kill()
			return nil
		})
	}
}

// tally counts each row of each table: up where it is stored, and down in the copy.
type tally map[string]map[string]int

func (a *Audit) compare(ctx context.Context, url string, keep func(Row) bool) (anyStale bool, err error) {
	counts, err := a.readStored(ctx, url)
	if err != nil {
		return false, fmt.Errorf("read the stored tables: %w", err)
	}
	stale := map[string]bool{}
	if err := a.each(func(s *shard) error { return s.subtractFrom(counts, stale) }); err != nil {
		return false, err
	}
	var examples []string
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		if !stale[name] {
			examples = append(examples, differences(name, counts[name], keep)...)
		}
	}
	if n := len(examples); n > 0 {
		return false, fmt.Errorf("its replay differs from the tables in %d rows: %s", n, strings.Join(examples[:min(n, maxExamples)], "; "))
	}
	return len(stale) > 0, nil
}

func (s *shard) subtractFrom(counts tally, stale map[string]bool) error {
	if err := s.hasSnapshot(); err != nil {
		return err
	}
	replica := s.judge.copy.(*replica)
	if s.judge.midway {
		return fmt.Errorf("shard %d has not ended the transaction at %s", s.judge.shard, s.judge.previous)
	}
	for name := range counts {
		if replica.tables[name] == nil {
			return fmt.Errorf("shard %d has not defined the table %s", s.judge.shard, name)
		}
	}
	for name, t := range replica.tables {
		switch {
		case !replica.rules.covers(name):
			continue
		case counts[name] == nil:
			return fmt.Errorf("shard %d has not dropped the table %s", s.judge.shard, name)
		case t.stale:
			stale[name] = true
		}
		for _, rows := range t.rows {
			for _, row := range rows {
				counts[name][row]--
			}
		}
	}
	return nil
}

func differences(table string, counts map[string]int, keep func(Row) bool) (examples []string) {
	for text, count := range counts {
		if count == 0 {
			continue
		}
		if row, _ := decode[Row]([]byte(text)); keep != nil && !keep(row) { // Row.String wrote it
			continue
		}
		where := "is stored, but missing from the replay"
		if count < 0 {
			where = "is in the replay, but not stored"
		}
		examples = append(examples, fmt.Sprintf("%s %.200s %s", table, text, where))
	}
	slices.Sort(examples)
	return examples
}

func (a *Audit) readStored(ctx context.Context, url string) (tally, error) {
	connecting, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	conn, err := pgx.Connect(connecting, url)
	if err != nil {
		return nil, err
	}
	defer func() { _ = conn.Close(ctx) }() // the rows are in hand by then
	// The stream gives times in UTC.
	if _, err := conn.Exec(ctx, "SET TimeZone = 'UTC'"); err != nil {
		return nil, err
	}
	rows, _ := conn.Query(ctx, tablesSQL) // the rows carry the error
	tables, err := pgx.CollectRows(rows, pgx.RowToStructByPos[struct{ Name, From string }])
	counts := tally{}
	for _, t := range tables {
		if err == nil && a.rules.covers(t.Name) {
			counts[t.Name], err = readTable(ctx, conn, t.From)
		}
	}
	return counts, err
}

func readTable(ctx context.Context, conn *pgx.Conn, from string) (map[string]int, error) {
	counts := map[string]int{}
	var text []byte
	rows, _ := conn.Query(ctx, "SELECT to_jsonb(stored.*) FROM "+from+" stored") // the rows carry the error
	_, err := pgx.ForEachRow(rows, []any{&text}, func() error {
		row, err := decode[Row](text)
		counts[row.String()]++
		return err
	})
	return counts, err
}
