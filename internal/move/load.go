package move

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sync/errgroup"

	"zoneproof/internal/collation"
	"zoneproof/internal/pgsql"
)

// defaultBatchBytes is how much of a table one transaction loads.
const defaultBatchBytes = 16 << 20

// lastPatience is how long a load that is interrupted may take to settle its loans, and renew its marks.
const lastPatience = 5 * time.Second

// Key names the column by which a table is to be sharded. With no column, it is to be a reference table.
type Key struct{ Table, Column string }

// ParseKey reads TABLE=COLUMN. A table with no schema is in public.
func ParseKey(text string) (Key, error) {
	table, column, _ := strings.Cut(text, "=")
	if table == "" || column == "" {
		return Key{}, fmt.Errorf("--shard is %q: write TABLE=COLUMN, such as seats=event_id", text)
	}
	return NewKey(table, column), nil
}

// NewKey puts a table with no schema in public.
func NewKey(table, column string) Key {
	if !strings.Contains(table, ".") {
		table = "public." + table
	}
	return Key{table, column}
}

func (k Key) statement() *statement {
	if k.Column == "" {
		return &statement{sql: "SELECT zoneproof.reference_table(" + pgsql.Literal(k.Table) + ")"}
	}
	return &statement{sql: k.call() + pgsql.Literal(k.Column) + ")"}
}

// call is how a statement that shards this table begins, by any column.
func (k Key) call() string { return shardTable + pgsql.Literal(k.Table) + ", " }

// replaces reports whether a dump's statement places the same table.
func (k Key) replaces(st *statement) bool {
	return strings.HasPrefix(st.sql, k.call()) || strings.HasPrefix(st.sql, Key{Table: k.Table}.statement().sql)
}

// Load describes the loading of one dump.
type Load struct {
	URL string
	// Dump is in the plain format, and Size is its length if that is known.
	Dump io.Reader
	Size int64
	// Keys take the place of any that the dump has for the same tables.
	Keys []Key
	// Source is the collation of the database that was dumped, if the caller knows it. The dump may name it too.
	Source *collation.Collation
	// AcceptCollation goes on although that sorts otherwise than the cluster's.
	AcceptCollation bool
	// AcceptSettings goes on although the source's sessions begin with other settings than the cluster's.
	AcceptSettings bool
	// AcceptCode runs every role's code as the loader, with no deputies.
	AcceptCode bool
	// Progress gets a line each second, and a summary.
	Progress io.Writer
	// BatchBytes is zero for the default.
	BatchBytes int
	// WithTable, if set, takes a quoted name, and gives SQL that is to commit together with that table's CREATE TABLE.
	WithTable func(name string) string
	// BeforeKey, if set, gives SQL that is to begin the transaction in which one of Keys places its table.
	BeforeKey func(Key) string
	// Filled tells a Check of tables that are to get rows, although the dump has none.
	Filled []string
	// Checked, if set, may look at the schema that a Check has made, before that is rolled back.
	Checked func(context.Context, *pgconn.PgConn) error
}

// loader is a Load at work.
type loader struct {
	Load
	*client
	progress *progress
	upcoming *upcoming
	// order is the cluster's collation.
	order collation.Collation
}

// Run loads the dump, or what an earlier Run has left of it.
func (l Load) Run(ctx context.Context) error {
	return l.with(ctx, func(w *loader) error {
		steps := newSteps(w)
		if err := steps.takeAll(ctx); err != nil {
			return err
		}
		// A sample of the rows takes little time, and the first queries need it.
		if err := w.insist(ctx, func() error { return errors.Join(w.exec(ctx, "ANALYZE"), w.exec(ctx, dropLedger)) }); err != nil {
			return fmt.Errorf("all is loaded, but ANALYZE and %s are still to be run: %w", dropLedger, err)
		}
		fmt.Fprintln(l.Progress, w.progress.summary())
		if !steps.sharded {
			fmt.Fprintln(l.Progress, "No table was sharded, so all rows are on shard 0: the dump has no shard keys, and no --shard gave any.")
		}
		return nil
	})
}

func (s *steps) takeAll(ctx context.Context) error {
	if err := s.openLedger(ctx); err != nil {
		return explain(&statement{sql: "record the load's progress"}, err)
	}
	if err := s.settleEarlier(ctx); err != nil {
		return err
	}
	stop := s.progress.report(s.Progress)
	err := s.each(ctx, s.apply)
	err = cmp.Or(s.finishBatches(), err, s.earlier.emptied()) // a batch's error is the earlier
	if err != nil || s.loans > 0 {
		s.close() // its transaction may have failed
		lasting, cancel := context.WithCancel(context.WithoutCancel(ctx))
		defer cancel()
		defer context.AfterFunc(ctx, func() { time.AfterFunc(lastPatience, cancel) })()
		if err = errors.Join(err, s.settle(lasting)); err != nil {
			_ = s.renewMarks(lasting) // the next run can do without
		}
	}
	if stop(); err == nil || errors.Is(err, errEmptied) || errors.Is(err, errUncarried) || errors.Is(err, errOtherCollation) || errors.Is(err, errOtherDefaults) {
		return err
	}
	return fmt.Errorf("%w\nWhat came before is loaded. The same command goes on from there", err)
}

// with first says how text will sort.
func (l Load) with(ctx context.Context, work func(*loader) error) error {
	return l.connected(ctx, func(w *loader) error {
		if err := w.announceOrder(ctx); err != nil {
			return err
		}
		return work(w)
	})
}

func (l Load) connected(ctx context.Context, work func(*loader) error) error {
	c, err := connect(ctx, l.URL, loadSettings)
	if err != nil {
		return err
	}
	defer c.close()
	if l.BatchBytes == 0 {
		l.BatchBytes = defaultBatchBytes
	}
	return work(&loader{Load: l, client: c, progress: newProgress(l.Size)})
}

// each visits the dump's statements while it reads the next, with the calls of shard_table among them.
func (w *loader) each(ctx context.Context, visit func(context.Context, *statement) error) error {
	wanted, cancel := context.WithCancel(ctx)
	defer cancel()
	statements := make(chan *statement)
	var reading errgroup.Group
	reading.Go(func() error { // it may be left waiting for its pipe
		defer close(statements)
		return w.read(wanted, func(st *statement) bool {
			select {
			case statements <- st:
			case <-wanted.Done():
			}
			return wanted.Err() == nil
		})
	})
	w.upcoming = &upcoming{read: statements, ended: reading.Wait}
	defer w.upcoming.close()
	for {
		st, err := w.upcoming.next(ctx)
		if st == nil || err != nil {
			return err
		}
		if err := visit(ctx, st); err != nil {
			return err
		}
	}
}

func (w *loader) read(ctx context.Context, yield func(*statement) bool) error {
	dump, keys := newScript(io.TeeReader(w.Dump, w.progress), w.BatchBytes), w.Keys
	dump.collated = w.compareOrder
	dump.defaulted = func(defaults []Default) error { return w.compareDefaults(ctx, defaults) }
	parents := &parentsFirst{yield: yield, parents: map[relation][]relation{}}
	ordered := &ownersFirst{yield: parents.take}
	for {
		st, err := dump.next()
		if err != nil && !errors.Is(err, io.EOF) {
			return err
		}
		if err != nil && !dump.complete {
			return dump.cutShort()
		}
		for ; len(keys) > 0 && (st == nil || st.followsTables()); keys = keys[1:] {
			placing := keys[0].statement()
			if w.BeforeKey != nil {
				placing.first = w.BeforeKey(keys[0])
			}
			ordered.take(placing)
		}
		if st == nil {
			_ = ordered.flush() && parents.flush()
			return nil
		}
		if st.isStatistics() || st.isClustersTrigger() || st.isBracket() ||
			slices.ContainsFunc(w.Keys, func(k Key) bool { return k.replaces(st) }) {
			continue
		}
		if st.controlsTransaction() { // it could end a step's, or a check's
			return fmt.Errorf("line %d controls a transaction, which a load does itself: take that statement out", st.line)
		}
		if !ordered.take(st) {
			return nil
		}
	}
}

var copyLine = regexp.MustCompile(`(?m)^COPY .*?, line (\d+)`)

// failedRow counts the rows that precede an error's COPY, and those within it that precede the one that it names.
func failedRow(err error) (skipped, row int) {
	later, _ := errors.AsType[laterRowsError](err)
	if e, ok := errors.AsType[*pgconn.PgError](err); ok {
		if found := copyLine.FindStringSubmatch(e.Where); found != nil {
			line, _ := strconv.Atoi(found[1])
			row = line - 1
		}
	}
	return later.skipped, row
}

// explain says where in the dump a statement failed, and all that the server said.
func explain(st *statement, err error) error {
	if err == nil {
		return nil
	}
	skipped, row := failedRow(err)
	line, text := st.line+skipped+row, err.Error()
	if e, ok := errors.AsType[*pgconn.PgError](err); ok {
		text = strings.Join(strings.FieldsFunc(text+"\n"+e.Detail+"\n"+e.Hint+"\n"+advice(st, e), func(r rune) bool { return r == '\n' }), "\n  ")
	}
	if line == 0 {
		return fmt.Errorf("%s\n  %s", st.title(), text)
	}
	return fmt.Errorf("line %d: %s\n  %s", line, st.title(), text)
}

func advice(st *statement, e *pgconn.PgError) string {
	const undefinedObject = "42704"
	if e.Code == noPrivilege && st.loader != "" {
		return deputyAdvice
	}
	if (e.Code == undefinedObject || e.Code == noPrivilege) && strings.Contains(e.Message, "role") && st.rows == nil {
		return "Create the role first, or give pg_dump --no-owner and --no-privileges, or zoneproof dump --no-roles."
	}
	return ""
}
