package move

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math/bits"
	"slices"
	"strconv"
	"strings"
	"time"

	pg "github.com/pganalyze/pg_query_go/v6"

	"zoneproof/internal/pgsql"
	"zoneproof/internal/terse"
)

// A load records a mark of each table that it fills, by which a later run knows that the table has not been emptied.
// Its heart is the versions of some rows, which no row that is stored later can have.

const (
	// mostMarkedRows is how many rows are read for their versions.
	mostMarkedRows = 10_000
	// renewalBudget is the time that a load spends on following its script's own changes. Past that, it does so only when it stops.
	renewalBudget = 3 * time.Second

	// nextSample parts the conditions of a sample's rows, whose values have no line break.
	nextSample = "\nOR "

	// identitySQL lists a table's columns, or only those of its primary key if a trigger may change the others.
	identitySQL = `
		SELECT pg_catalog.string_agg(pg_catalog.quote_ident(attname), ', ' ORDER BY attnum) FROM pg_catalog.pg_attribute
		LEFT JOIN pg_catalog.pg_constraint ON conrelid = attrelid AND contype = 'p' AND ` + anyTrigger + `
		WHERE attrelid = pg_catalog.to_regclass(%[1]s) AND attnum > 0 AND NOT attisdropped AND coalesce(attnum = ANY (conkey), true)`

	// storageSQL gives a table and its partitions, each with its name, its OID and file on shard 0, and the table's types.
	storageSQL = `
		SELECT c.oid::pg_catalog.regclass::pg_catalog.text, CASE WHEN relfilenode <> 0 THEN pg_catalog.concat(c.oid, ':', relfilenode) END,
			ARRAY(SELECT pg_catalog.format_type(atttypid, atttypmod) FROM pg_catalog.pg_attribute WHERE attrelid = named AND attnum > 0 ORDER BY attnum)::pg_catalog.text
		FROM pg_catalog.to_regclass(%s) AS named, pg_catalog.pg_class c
		WHERE c.oid = ANY (named::pg_catalog.oid || ARRAY(SELECT relid::pg_catalog.oid FROM pg_catalog.pg_partition_tree(named)))`
)

type mark struct {
	// change is the number of the last step before it that may have changed rows, or zero.
	change int
	// before counts the table's rows before the load's, and rows those at the time of the mark. With own, either may be too low.
	before, rows int
	// versions is a condition that some of those rows met.
	versions string
	// values has a condition for each of a sample of them. With own, those are the dump's, and so none of an older row.
	values string
	own    bool
	// files and types are those of storageSQL.
	files, types string
}

// filling is a table for which the dump has had rows.
type filling struct {
	// name has the schema.
	name string
	// steps counts its steps, and unseen those before which it seemed to be empty.
	steps, unseen uint
	// mark is nil if the ledger has none.
	mark *mark
	// deputed says that the loader must not query it.
	deputed bool
	// checked says that it has been searched for an earlier load's rows.
	checked bool
}

// fillingOf is nil unless a statement lists rows for a table.
func (s *steps) fillingOf(ctx context.Context, st *statement) (*filling, error) {
	if st.isSetting() {
		clear(s.named) // it may be search_path
	}
	written := st.filledTable()
	if written == "" || s.named[written] != nil {
		return s.named[written], nil
	}
	name := written
	if st.filledRelation().GetSchemaname() == "" {
		schema, err := s.worker.value(ctx, "SELECT nspname FROM pg_catalog.pg_class c JOIN pg_catalog.pg_namespace n ON n.oid = relnamespace "+
			"WHERE c.oid = pg_catalog.to_regclass("+pgsql.Literal(written)+")")
		if err != nil {
			return nil, err
		} else if schema != "" {
			name = pgsql.Identifier(schema) + "." + written
		}
	}
	if s.filled[name] == nil {
		m, err := s.readMark(ctx, name)
		if err != nil {
			return nil, err
		}
		s.filled[name] = &filling{name: name, mark: m}
	}
	s.named[written] = s.filled[name]
	return s.named[written], nil
}

// markAhead comes before a table's first step, in case the load is killed just after that.
func (s *steps) markAhead(ctx context.Context, t *filling, st *statement) error {
	values, err := s.listedRows(ctx, t, st)
	if st.entered { // they may belong in another partition
		values = ""
	}
	m := mark{change: s.lastChange, values: values, own: values != ""}
	if err == nil {
		err = s.measure(ctx, s.worker, t, &m)
	}
	if err != nil {
		return unlessRefused(err)
	}
	m.before, m.rows, m.versions = m.rows, terse.Choose(st.entered, m.rows, m.rows+1), ""
	return s.writeMark(ctx, t, m)
}

// markFilled follows each new step of a table. It acts on the first, the second, the fourth and so on, until those have stored enough.
func (s *steps) markFilled(ctx context.Context, t *filling, st *statement) error {
	if t.mark == nil {
		return nil
	}
	empty := t.mark.rows == 0 && t.unseen < samples // the script has emptied it, or its steps store nothing
	if !empty && (t.mark.change != s.lastChange || t.steps > samples || bits.OnesCount(t.steps) > 1 || t.mark.rows-t.mark.before >= mostMarkedRows) {
		return nil
	}
	if err := s.finishBatches(); err != nil {
		return err
	}
	if empty {
		t.unseen++
		return s.renewMark(ctx, s.worker, t)
	}
	m := *t.mark
	if m.own && t.steps > 1 {
		values, err := s.listedRows(ctx, t, st)
		if err != nil {
			return unlessRefused(err)
		}
		m.values = strings.TrimSuffix(m.values+nextSample+values, nextSample)
	}
	return s.takeMark(ctx, s.worker, t, m)
}

// noteChange follows each step that may have changed rows.
func (s *steps) noteChange(ctx context.Context) error {
	if s.lastChange = s.count; s.count < s.earlier.lastStep || s.renewing > renewalBudget {
		return nil
	}
	began := time.Now()
	defer func() { s.renewing += time.Since(began) }()
	return s.renewMarks(ctx)
}

// renewMarks takes the tables as the script's own changes have left them, unless an earlier load's rows may yet prove to be gone.
func (s *steps) renewMarks(ctx context.Context) error {
	if s.count < s.earlier.lastStep || s.earlier.emptied() != nil {
		return nil
	}
	for _, t := range s.filled {
		if t.mark != nil && t.mark.change < s.lastChange && !t.deputed {
			if err := s.renewMark(ctx, s.client, t); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *steps) renewMark(ctx context.Context, reader *client, t *filling) error {
	return s.takeMark(ctx, reader, t, mark{change: s.lastChange})
}

func (s *steps) takeMark(ctx context.Context, reader *client, t *filling, m mark) error {
	err := s.measure(ctx, reader, t, &m)
	if err == nil && !m.own {
		m.values, err = s.storedValues(ctx, reader, t)
	}
	if err != nil {
		return unlessRefused(err)
	}
	return s.writeMark(ctx, t, m)
}

// measure sets a mark's rows, versions, files and types.
func (s *steps) measure(ctx context.Context, reader *client, t *filling, m *mark) error {
	read, err := reader.table(ctx, fmt.Sprintf("SELECT xmin, zoneproof.this_shard() FROM %s LIMIT %d", t.name, mostMarkedRows))
	versions := map[string]bool{}
	for _, row := range read {
		versions[fmt.Sprintf("xmin = '%s' AND zoneproof.this_shard() = %s", row[0], row[1])] = true
	}
	m.rows, m.versions = len(read), strings.Join(spread(slices.Sorted(maps.Keys(versions))), " OR ")
	if pgsql.State(err) != "" || m.rows == mostMarkedRows && !m.own { // a view has no versions
		m.rows, err = reader.count(ctx, t.name)
	}
	if err != nil {
		return err
	}
	stored, err := reader.table(ctx, fmt.Sprintf(storageSQL, pgsql.Literal(t.name)))
	m.files = ""
	for _, row := range stored {
		m.files, m.types = m.files+" "+row[1], row[2]
	}
	return err
}

// storedValues gives a condition that some of a table's rows meet, for when no statement's text tells what it has.
func (s *steps) storedValues(ctx context.Context, reader *client, t *filling) (string, error) {
	columns, err := reader.value(ctx, fmt.Sprintf(identitySQL, pgsql.Literal(t.name), s.bare && !s.triggered))
	if err != nil {
		return "", err
	}
	digest := "pg_catalog.md5(ROW(" + columns + ")::pg_catalog.text)"
	rows, err := reader.table(ctx, fmt.Sprintf("SELECT %s FROM %s LIMIT %d", digest, t.name, samples))
	if len(rows) == 0 || err != nil {
		return "", unlessRefused(err)
	}
	conditions := make([]string, len(rows))
	for i, row := range rows {
		conditions[i] = digest + " = " + pgsql.Literal(row[0])
	}
	return strings.Join(conditions, nextSample), nil
}

// holds reports whether a table still has rows that the load stored.
func (m *mark) holds(ctx context.Context, reader *client, table string) (bool, error) {
	if m.rows == 0 {
		return true, nil
	}
	renewed, all, err := m.newFiles(ctx, reader, table)
	for i := 0; i < len(renewed) && !all && err == nil; i++ { // it may be a TRUNCATE of a partition whose versions were not read
		var filled bool
		if filled, err = reader.hasRow(ctx, renewed[i], "true"); !filled {
			return false, err
		}
	}
	if err != nil {
		return false, err
	}
	kept, err := reader.hasRow(ctx, table, cmp.Or(m.versions, "false"))
	switch {
	case err != nil || kept && m.before == 0:
		return kept, err
	case kept && m.own:
		return reader.hasValues(ctx, table, m.values, 1)
	}
	if !kept && m.versions != "" && !m.own && m.before > 0 { // its values may be those of rows that were seeded again
		return false, nil
	}
	rows, err := reader.count(ctx, table)
	if kept || rows < m.rows || err != nil {
		return kept && (rows > m.before || rows >= m.rows), err
	}
	// No version is left, as after an UPDATE of every row, or a change of a column's type. Neither loses a row, or has newFiles.
	if all {
		return false, nil
	}
	if m.versions == "" { // its first step may be in only in part
		return reader.hasValues(ctx, table, m.values, 1)
	}
	return reader.hasValues(ctx, table, m.values, 1+strings.Count(m.values, nextSample))
}

// newFiles lists the table, or those of its partitions, that have had another file since the mark, unless a column's type has changed.
func (m *mark) newFiles(ctx context.Context, reader *client, table string) (names []string, all bool, _ error) {
	stored, err := reader.table(ctx, fmt.Sprintf(storageSQL, pgsql.Literal(table)))
	marked := map[string]string{}
	for pair := range strings.FieldsSeq(m.files) {
		id, file, _ := strings.Cut(pair, ":")
		marked[id] = file
	}
	for _, row := range stored {
		if id, file, _ := strings.Cut(row[1], ":"); marked[id] != "" && marked[id] != file && row[2] == m.types {
			names = append(names, row[0])
		}
	}
	return names, len(names) > 0 && len(names) == len(marked), err
}

func (c *client) hasRow(ctx context.Context, table, condition string) (bool, error) {
	found, err := c.value(ctx, "SELECT 1 FROM "+table+" WHERE "+condition+" LIMIT 1")
	return found != "", err
}

// hasValues reports whether so many rows meet a condition. It takes any row if that can't be tested.
func (c *client) hasValues(ctx context.Context, table, condition string, least int) (bool, error) {
	found, err := c.table(ctx, fmt.Sprintf("SELECT 1 FROM %s WHERE %s LIMIT %d", table, cmp.Or(condition, "true"), least))
	if pgsql.State(err) != "" { // an INSERT may have rounded a value
		return c.hasRow(ctx, table, "true")
	}
	return len(found) == least, err
}

func (c *client) count(ctx context.Context, table string) (int, error) {
	count, err := c.value(ctx, "SELECT pg_catalog.count(*) FROM "+table)
	if err != nil {
		return 0, err
	}
	return strconv.Atoi(count)
}

func (s *steps) writeMark(ctx context.Context, t *filling, m mark) error {
	t.mark = &m
	name := pgsql.Literal(t.name)
	return s.insist(ctx, func() error {
		return s.exec(ctx, fmt.Sprintf("DELETE FROM zoneproof_load.marks WHERE name = %s; INSERT INTO zoneproof_load.marks VALUES (%[1]s, %d, %d, %d, %t, %s)",
			name, m.change, m.before, m.rows, m.own, listed([]string{m.versions, m.values, m.files, m.types}, pgsql.Literal)))
	})
}

func (s *steps) readMark(ctx context.Context, name string) (*mark, error) {
	if s.count >= s.earlier.lastStep { // any would be that of a step which failed
		return nil, nil
	}
	rows, err := s.table(ctx, `SELECT pg_catalog.concat_ws(' ', change, before, "rows", own), versions, "values", files, types
		FROM zoneproof_load.marks WHERE name = `+pgsql.Literal(name))
	if len(rows) == 0 || err != nil {
		return nil, err
	}
	m := &mark{versions: rows[0][1], values: rows[0][2], files: rows[0][3], types: rows[0][4]}
	_, err = fmt.Sscan(rows[0][0], &m.change, &m.before, &m.rows, &m.own)
	return m, err
}

// unlessRefused drops an error of the server's. A role may load what it can't read, and a view may fail to give its rows.
func unlessRefused(err error) error {
	if code := pgsql.State(err); code != "" && !slices.Contains(retryable, code) {
		return nil
	}
	return err
}

// mayChangeRows is true of a statement after which a table's rows may be gone, or have other versions.
func (st *statement) mayChangeRows() bool {
	if block := st.tree.GetDoStmt(); block != nil && len(st.others) == 0 && onlyDefines(block) {
		return false
	}
	if len(st.others) == 0 && slices.ContainsFunc([]string{"relation", "attribute"}, func(kind string) bool {
		return st.tokens.begin("SELECT", "*", "FROM", "pg_catalog", ".", "pg_restore_"+kind+"_stats")
	}) {
		return false
	}
	rewrites := []pg.AlterTableType{pg.AlterTableType_AT_AddColumn, pg.AlterTableType_AT_SetExpression}
	return st.mayRemoveRows() || strings.HasPrefix(st.sql, "SELECT zoneproof.") || slices.ContainsFunc(rewrites, st.altersTable)
}
