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

// tablesSQL lists the tables that hold users' rows, with the columns that COPY takes.
const tablesSQL = `
	SELECT format('%I.%I', nspname, relname), (
		SELECT ' (' || string_agg(quote_ident(attname), ', ' ORDER BY attnum) || ')' FROM pg_attribute
		WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped AND attgenerated = '')
	FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
	WHERE relkind = 'r' AND c.oid >= 16384 AND nspname NOT IN ('zoneproof', 'zoneproof_load')
		AND NOT EXISTS (SELECT FROM pg_depend WHERE classid = 'pg_class'::regclass AND objid = c.oid AND deptype = 'e')
	ORDER BY 1`

// Dump describes the dumping of a cluster.
type Dump struct {
	URL string
	// Live lets writes go on meanwhile.
	Live bool
	// Progress gets a line for each table.
	Progress io.Writer
}

// dumper is a Dump at work.
type dumper struct {
	Dump
	*client
	out    *bufio.Writer
	tables [][]string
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
		return fmt.Errorf("begin the dump: %w", err)
	}
	for _, part := range []func(context.Context) error{w.section("pre-data"), w.copyRows, w.setSequences, w.section("post-data")} {
		if err := part(ctx); err != nil {
			return fmt.Errorf("%w\nThe dump is incomplete", err)
		}
	}
	// This fails if a failover has let go of any lock.
	if err := c.exec(ctx, "COMMIT"); err != nil {
		return fmt.Errorf("%w\nThe dump may not be of one moment", err)
	}
	fmt.Fprintln(w.out, endOfDump)
	return w.out.Flush()
}

func (w *dumper) begin(ctx context.Context) (err error) {
	if w.tables, err = w.rows(ctx, tablesSQL); err != nil {
		return err
	}
	if err := w.listSequences(ctx); err != nil || w.Live {
		return err
	}
	var locks strings.Builder
	for _, table := range w.tables {
		locks.WriteString("; LOCK ONLY " + table[0] + " IN SHARE MODE")
	}
	return w.exec(ctx, "BEGIN"+locks.String())
}

func (w *dumper) copyRows(ctx context.Context) error {
	for _, table := range w.tables {
		target := "COPY " + table[0] + table[1]
		fmt.Fprintf(w.out, "%s FROM stdin;\n", target)
		tag, err := w.conn.CopyTo(ctx, w.out, target+" TO STDOUT")
		if err != nil {
			return fmt.Errorf("copy %s: %w", table[0], err)
		}
		fmt.Fprintf(w.out, "%s\n\n", endOfRows)
		fmt.Fprintf(w.Progress, "%s: %d rows\n", table[0], tag.RowsAffected())
	}
	return nil
}

// section has pg_dump read a part of the schema from shard 0's catalogs.
func (w *dumper) section(name string) func(context.Context) error {
	return func(ctx context.Context) error {
		text, err := w.pgDump(ctx, "--section="+name, "--no-owner", "--no-privileges", "--no-publications",
			"--exclude-schema=zoneproof", "--exclude-schema=zoneproof_load")
		for schema := newScript(bytes.NewReader(text), 0); err == nil; {
			var st *statement
			if st, err = schema.next(); err == nil && !st.isClusters() {
				fmt.Fprintf(w.out, "%s\n\n", w.undeal(st.withoutGuards()))
			} else if errors.Is(err, io.EOF) {
				return nil
			}
		}
		return err
	}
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
	return st.tree.GetCreateEventTrigStmt() != nil || st.tree.GetCreateTrigStmt().GetTrigname() == "zoneproof_row_size" ||
		st.tree.GetAlterTableStmt() != nil && strings.HasSuffix(st.sql, " REPLICA IDENTITY FULL;")
}

var (
	guard     = regexp.MustCompile(`(?m)\n    CONSTRAINT zoneproof_(guard|awaits_key) CHECK \(.*\)(,?)$`)
	lastComma = regexp.MustCompile(`(?m),\n\)(;|$)`)
	keeps     = regexp.MustCompile(`\n    SET "?zoneproof\.keeps_to_shard"? TO '\w+'`)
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
