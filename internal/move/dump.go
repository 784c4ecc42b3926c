package move

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/url"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"

	"zoneproof/internal/postgres"
)

const dumpSettings = `SET search_path = ''; SET DateStyle = ISO; SET IntervalStyle = postgres; SET extra_float_digits = 3;
	SET row_security = off; SET zoneproof.read_from = 'primary'; SET zoneproof.idle_lock_timeout = 0;`

const factsSQL = `SELECT zoneproof.layout()::jsonb ->> 'version', pg_get_userbyid(datdba) FROM pg_database WHERE datname = current_database()`

// declarationsSQL restores what withoutGuards takes from a function.
const declarationsSQL = `
	SELECT format('ALTER ROUTINE %s SET zoneproof.keeps_to_shard TO %L;', oid::regprocedure, split_part(setting, '=', 2))
	FROM pg_proc, unnest(proconfig) AS setting WHERE starts_with(setting, 'zoneproof.keeps_to_shard=') ORDER BY 1`

// indexesSQL makes the global indexes. That comes before the rows, since each step of a load is a transaction.
const indexesSQL = `SELECT format('SELECT zoneproof.global_index(%L, %L);', "table", "column") FROM zoneproof.indexes`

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
	out *bufio.Writer
	// version is the catalog's when the dump began.
	version  string
	tables   []table
	handover handover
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
	w := &dumper{Dump: d, client: c, out: bufio.NewWriterSize(out, 1<<20)}
	if err := c.insist(ctx, func() error { return w.begin(ctx) }); err != nil {
		return fmt.Errorf("begin the dump: %w%s", err, accessAdvice(err))
	}
	for _, part := range []func(context.Context) error{
		w.createRoles, w.section("pre-data"), w.shardTables, w.makeIndexes,
		w.copyRows, w.setSequences, w.section("post-data"), w.handOver, w.end,
	} {
		if err := part(ctx); err != nil {
			return fmt.Errorf("%w%s\nThe dump is incomplete", err, accessAdvice(err))
		}
	}
	fmt.Fprintln(w.out, endOfDump)
	return w.out.Flush()
}

func accessAdvice(err error) string {
	if !strings.Contains(err.Error(), "permission denied") { // pg_dump gives no code
		return ""
	}
	return "\nConnect as the database's owner. If another role owns the object, first run GRANT that_role TO CURRENT_USER."
}

func (w *dumper) begin(ctx context.Context) error {
	facts, err := w.rows(ctx, factsSQL)
	if err != nil {
		return err
	}
	w.version, w.handover = facts[0][0], handover{owner: facts[0][1], others: map[string]bool{}}
	if err := w.listTables(ctx); err != nil {
		return err
	}
	if err := w.listSequences(ctx); err != nil || w.Live {
		return err
	}
	var locks strings.Builder
	for _, t := range w.tables {
		if t.holdsRows {
			locks.WriteString("; LOCK ONLY " + t.name + " IN SHARE MODE")
		}
	}
	return w.exec(ctx, "BEGIN"+locks.String())
}

// end checks that the parts belong together.
func (w *dumper) end(ctx context.Context) error {
	facts, err := w.rows(ctx, factsSQL)
	switch {
	case err != nil:
		return err
	case facts[0][0] != w.version:
		return errors.New("the schema changed during the dump")
	case w.Live:
		return nil
	}
	return w.exec(ctx, "COMMIT") // fails if a failover has let go of any lock
}

// write leaves its error to Flush.
func (w *dumper) write(statement string) { fmt.Fprintf(w.out, "%s\n\n", statement) }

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

// section has pg_dump read a part of the schema from shard 0's catalogs.
func (w *dumper) section(name string) func(context.Context) error {
	return func(ctx context.Context) error {
		args := []string{"--section=" + name, "--no-publications", "--exclude-extension=pg_stat_statements",
			"--exclude-schema=zoneproof", "--exclude-schema=zoneproof_load"}
		if w.NoRoles {
			args = append(args, "--no-owner", "--no-privileges")
		}
		text, err := w.pgDump(ctx, args...)
		for schema := newScript(bytes.NewReader(text), 0); err == nil; {
			var st *statement
			if st, err = schema.next(); err == nil && !st.isClusters() {
				err = w.define(st)
			} else if errors.Is(err, io.EOF) {
				return nil
			}
		}
		return err
	}
}

func (w *dumper) define(st *statement) error {
	sql, err := w.handover.take(st)
	if sql != "" {
		w.write(w.undeal(sql))
	}
	return err
}

func (w *dumper) pgDump(ctx context.Context, args ...string) ([]byte, error) {
	bin, err := postgres.FindBin()
	if err != nil {
		return nil, err
	}
	target := w.URL
	if parsed, err := url.Parse(w.URL); err == nil && parsed.User != nil { // other users can read a command line
		parsed.User = url.User(parsed.User.Username())
		target = parsed.String()
	}
	var complaints bytes.Buffer
	cmd := exec.CommandContext(ctx, filepath.Join(bin, "pg_dump"), append(args, "--no-password", "--dbname", target)...)
	cmd.Env, cmd.Stderr = append(cmd.Environ(), "PGPASSWORD="+w.config.Password), &complaints
	text, err := cmd.Output()
	if err != nil {
		return nil, fmt.Errorf("pg_dump: %w: %s", err, bytes.TrimSpace(complaints.Bytes()))
	}
	return text, nil
}

// isClusters is true of the statements for what a shard adds to a database by itself.
func (st *statement) isClusters() bool {
	return st.tree.GetCreateEventTrigStmt() != nil || ownTrigger.MatchString(st.tree.GetCreateTrigStmt().GetTrigname()) ||
		st.tree.GetAlterTableStmt() != nil && strings.HasSuffix(st.sql, " REPLICA IDENTITY FULL;")
}

var (
	guard      = regexp.MustCompile(`(?m)\n    CONSTRAINT zoneproof_(guard|awaits_key) CHECK \(.*\)(,?)$`)
	ownTrigger = regexp.MustCompile(`^(0_)?zoneproof_(copy|row_size|index_\d+_(insert|update))$`)
	lastComma  = regexp.MustCompile(`(?m),\n\)(;|$)`)
	keeps      = regexp.MustCompile(`\n    SET "?zoneproof\.keeps_to_shard"? TO '\w+'`)
)

// withoutGuards relies on pg_dump giving each constraint and each setting a line.
func (st *statement) withoutGuards() string {
	switch {
	case st.tree.GetCreateStmt() != nil:
		return lastComma.ReplaceAllString(guard.ReplaceAllString(st.sql, ""), "\n)$1")
	case st.tree.GetCreateFunctionStmt() != nil:
		return keeps.ReplaceAllString(st.sql, "")
	}
	return st.sql
}
