package move

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"strings"
)

const dumpSettings = `SET search_path = ''; SET DateStyle = ISO; SET IntervalStyle = postgres; SET extra_float_digits = 3;
	SET bytea_output = hex; SET client_encoding = 'UTF8'; SET statement_timeout = 0; SET lock_timeout = 0;
	SET transaction_timeout = 0; SET idle_in_transaction_session_timeout = 0; SET idle_session_timeout = 0;
	SET default_transaction_read_only = off; SET default_transaction_isolation = 'read committed'; SET quote_all_identifiers = off;
	SET row_security = off; SET zoneproof.read_from = 'primary'; SET zoneproof.idle_lock_timeout = 0;`

// declarationsSQL restores what withoutGuards takes from a function.
const declarationsSQL = `
	SELECT format('ALTER ROUTINE %s SET zoneproof.keeps_to_shard TO %L;', oid::regprocedure, split_part(setting, '=', 2))
	FROM pg_proc, unnest(proconfig) AS setting WHERE starts_with(setting, 'zoneproof.keeps_to_shard=') ORDER BY 1`

// indexesSQL makes the global indexes. That comes before the rows, since each step of a load is a transaction.
// Release 0.3.1 has no column async.
const indexesSQL = `
	SELECT format('SELECT zoneproof.global_index(%L, %L%s);', "table", "column", CASE WHEN to_jsonb(i) ->> 'async' = 'true' THEN ', true' END)
	FROM zoneproof.indexes i`

// Dump describes the dumping of a cluster.
type Dump struct {
	URL string
	// Live lets writes go on meanwhile.
	Live bool
	// NoRoles leaves out roles, owners and grants.
	NoRoles bool
	// Progress gets a line for each table.
	Progress io.Writer
}

// dumper is a Dump at work.
type dumper struct {
	Dump
	*client
	// out is where the part at hand goes. Its errors are left to the last Flush.
	out io.Writer
	// start and head come before the data, and tail after it. end closes the transaction that reads that.
	start, head, tail bytes.Buffer
	end               string
	// defined has the text of all that pg_dump gave.
	defined strings.Builder
	path    Path
	// bodies has the rows of bodiesSQL.
	bodies [][]string
	// constants has the stored text of each constant of XML, or nothing if two that differ are printed alike.
	constants map[printedConstant]string
	// values sets the sequences.
	values bytes.Buffer
	// facts and stamps are those of factsSQL and stampsSQL when the dump began.
	facts  []string
	stamps [][]string
	// upgraded says that the cluster has the SQL of release 0.3.1.
	upgraded bool
	// files are those of filesSQL just before a snapshot was taken.
	files [][]string
	// namesIndexes says that a stored value may name an index.
	namesIndexes bool
	tables       []table
	handover     handover
	early        early
	// increments has every sequence, by its quoted name.
	increments map[string]string
}

// Run writes the dump. Only one that is whole ends as pg_dump's do.
func (d Dump) Run(ctx context.Context, out io.Writer) error {
	c, err := connect(ctx, d.URL, dumpSettings)
	if err != nil {
		return err
	}
	defer c.close()
	w := &dumper{Dump: d, client: c}
	if err := c.insist(ctx, func() error { return w.begin(ctx) }); err != nil {
		return fmt.Errorf("begin the dump: %w%s", err, accessAdvice(err))
	}
	buffered := bufio.NewWriterSize(out, 1<<20)
	_, _ = w.start.WriteTo(buffered)
	_, _ = w.head.WriteTo(buffered)
	if err := w.writeTo(ctx, buffered, w.copyRows, w.finish); err != nil {
		return fmt.Errorf("%w%s\nThe dump is incomplete", err, accessAdvice(err))
	}
	_, _ = w.values.WriteTo(buffered)
	_, _ = w.tail.WriteTo(buffered)
	fmt.Fprintln(buffered, endOfDump)
	return buffered.Flush()
}

func (w *dumper) writeTo(ctx context.Context, out io.Writer, parts ...func(context.Context) error) error {
	w.out = out
	for _, part := range parts {
		if err := part(ctx); err != nil {
			return err
		}
	}
	return nil
}

func accessAdvice(err error) string {
	if !strings.Contains(err.Error(), "permission denied") { // pg_dump gives no code
		return ""
	}
	return "\nConnect as the database's owner. If another role owns the object, first run GRANT that_role TO CURRENT_USER."
}

// begin reads the whole schema before it takes any lock. Later, pg_dump could wait
// behind DDL that waits for the dump, and no search for deadlocks would see that.
func (w *dumper) begin(ctx context.Context) error {
	err := w.noteSchema(ctx)
	if err != nil {
		return err
	}
	w.handover = handover{owner: w.facts[0], others: map[string]bool{}}
	if w.path, err = ReadPath(ctx, w.conn); err != nil {
		return err
	}
	w.head.Reset()
	w.values.Reset()
	w.tail.Reset()
	w.start.Reset()
	w.defined.Reset()
	err = w.writeTo(ctx, &w.head, w.listBodies, w.listTables, w.listConstants, w.listSequences, w.listOwners, w.listWithheld,
		w.createRoles, w.section("pre-data"), w.setComputing, w.lendRights, w.keepDefaults, w.shardTables, w.keepDealt, w.makeIndexes)
	if err == nil {
		err = w.writeTo(ctx, &w.tail, w.section("post-data"), w.recallRights, w.handOver, w.storeSettings)
	}
	if err == nil {
		err = w.writeTo(ctx, &w.start, w.nameCollation, w.nameCurrency)
		w.write(standIns(w.defined.String())...)
	}
	if err == nil {
		w.end, err = w.holdStill(ctx)
	}
	if err == nil {
		err = w.writeTo(ctx, &w.values, w.setSequences, w.requireSameSchema)
	}
	return err
}

// finish checks that the parts belong together. The transaction ends last, since DDL may be waiting for its locks.
func (w *dumper) finish(ctx context.Context) error {
	end := func(ctx context.Context) error { return w.exec(ctx, w.end) }
	if w.end == endSnapshot {
		return w.writeTo(ctx, w.out, w.requireSameFiles, w.requireSameObjects, end)
	}
	return w.writeTo(ctx, w.out, w.requireSameObjects, end)
}

func (w *dumper) write(statements ...string) {
	for _, sql := range statements {
		fmt.Fprintf(w.out, "%s\n\n", sql)
	}
}

func (w *dumper) shardTables(ctx context.Context) error {
	for _, t := range w.tables {
		if t.key != "" && !t.isChild || t.isReference {
			w.write(forClusters(Key{Table: t.name, Column: t.key}.statement().sql + ";"))
		}
	}
	return w.writeForClusters(ctx, declarationsSQL)
}

func (w *dumper) makeIndexes(ctx context.Context) error {
	if views, err := w.rows(ctx, "SELECT FROM pg_views WHERE (schemaname, viewname) = ('zoneproof', 'indexes')"); len(views) == 0 {
		return err // release 0.1.0 has none
	}
	return w.writeForClusters(ctx, indexesSQL)
}

// writeForClusters writes the statements that a query gives.
func (w *dumper) writeForClusters(ctx context.Context, query string) error {
	statements, err := w.rows(ctx, query)
	for _, statement := range statements {
		w.write(forClusters(statement[0]))
	}
	return err
}
