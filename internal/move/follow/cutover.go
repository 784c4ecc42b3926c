package follow

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pglogrepl"

	"zoneproof/internal/move"
)

// sequencesSQL gives a query for each sequence, which in turn gives the statement that sets it.
const sequencesSQL = `SELECT format('SELECT format(%L, %L, last_value, is_called::text) FROM %2$s;', 'SELECT pg_catalog.setval(%L, %s, %s);', oid::regclass)
	FROM ` + relations + ` WHERE relkind = 'S'`

// rehearsals is how often a cut-over's work may prove too slow before it is given up.
const rehearsals = 3

var errLateDDL = errors.New("DDL ran on the source during the cut-over")

func (a *attempt) cutOver(ctx context.Context) error {
	if a.cluster.stage != open {
		err := a.watched(ctx, nil, func(ctx context.Context) error {
			if err := inTurn(ctx, a.requireKnownDefaults, a.addShutters, a.restamp, a.compare); err != nil {
				return err
			}
			return a.applying(ctx, func(changes *applier) error {
				changes.compared = true
				c := &cutOver{applier: changes}
				return inTurn(ctx, c.rehearse, c.closeIn, c.fillViews, c.pause)
			})
		})
		if err != nil && !a.undecided && !errors.Is(err, errTakenOver) {
			return fmt.Errorf("%w\nNothing was cut over: the source takes writes", err)
		} else if err != nil {
			return err
		}
	}
	return a.finish(ctx)
}

func (a *attempt) requireKnownDefaults(ctx context.Context) error {
	_, err := move.Load{URL: a.URL, AcceptSettings: a.AcceptSettings}.CompareDefaults(ctx, a.Source, a.cluster.plan.Defaults)
	return err
}

// restamp begins the time in which no DDL may run at all, since it could change rows behind the comparison's back.
func (a *attempt) restamp(ctx context.Context) error {
	stamp, tables, err := a.inspect(ctx, a.source)
	if err != nil {
		return err
	}
	if err := a.source.exec(ctx, sealSQL); err != nil {
		return err
	}
	missing, err := a.source.texts(ctx, missingShutters)
	if err != nil {
		return err
	}
	uncopied, err := a.cluster.uncopied(ctx, tables)
	if err == nil && len(missing)+len(uncopied) > 0 {
		return errLateDDL
	}
	a.stamp, a.tables = stamp, tables
	return err
}

// cutOver is the end of a move, once both sides have been compared.
type cutOver struct {
	*applier
	// readSequences gives statements, and set has the last ones that it gave.
	readSequences string
	set           []string
	// withheld are the statements that open the cluster, under path.
	withheld []string
	path     move.Path
	// opening is how long the rehearsal took.
	opening time.Duration
}

// rehearse does the work of the pause and rolls it back, to see that it succeeds in time.
func (c *cutOver) rehearse(ctx context.Context) error {
	queries, err := c.source.texts(ctx, sequencesSQL)
	if err != nil {
		return err
	}
	if c.path, err = move.ReadPath(ctx, c.cluster.PgConn()); err != nil {
		return err
	}
	for _, sql := range slices.Concat(c.cluster.plan.Opening, c.cluster.plan.Forcing) {
		c.withheld = append(c.withheld, c.path.Pin(sql))
	}
	c.readSequences, c.set = strings.Join(queries, "\n"), make([]string, len(queries))
	if err := c.setSequences(ctx); err != nil {
		return err
	}
	for range rehearsals {
		began := time.Now()
		if err := inTurn(ctx, c.setSequences, c.beginOpening); err != nil {
			return err
		}
		c.opening = time.Since(began)
		if err := c.cluster.exec(ctx, "ROLLBACK"); err != nil || c.opening < c.MaxPause*3/4 {
			return err
		}
	}
	return fmt.Errorf("setting the sequences and adding the triggers and foreign keys takes %.1f s: allow a --max-pause of twice that", c.opening.Seconds())
}

// closeIn applies changes until those that came meanwhile would fit in the pause.
func (c *cutOver) closeIn(ctx context.Context) error {
	for {
		began := time.Now()
		end, err := c.source.mark(ctx)
		if err == nil {
			err = c.applyUntil(ctx, end)
		}
		if err == nil {
			err = c.setSequences(ctx)
		}
		if err != nil || time.Since(began) < c.MaxPause/2 {
			return err
		}
	}
}

// setSequences leaves out those that have not moved since it was last called.
func (c *cutOver) setSequences(ctx context.Context) error {
	statements, err := c.source.texts(ctx, c.readSequences)
	if err != nil {
		return err
	}
	var due strings.Builder
	for i, sql := range statements {
		if sql != c.set[i] {
			due.WriteString(sql)
		}
	}
	c.set = statements
	return c.cluster.exec(ctx, due.String())
}

func (c *cutOver) beginOpening(ctx context.Context) error {
	if err := c.cluster.exec(ctx, "BEGIN; "+openClusterSQL+c.path.Local()); err != nil {
		return err
	}
	for _, block := range inBlocks(c.withheld) {
		if err := c.cluster.exec(ctx, block); err != nil {
			return fmt.Errorf("add the triggers and foreign keys: %w", err)
		}
	}
	return c.cluster.store(ctx, open, c.cluster.applied)
}

// pause shuts the source and opens the cluster. Once it has sent the COMMIT, only the cluster can say which side is to take writes.
func (c *cutOver) pause(ctx context.Context) error {
	began := time.Now()
	// The source's session must outlive an interrupt, to reopen it.
	lasting, cancel := context.WithTimeout(context.WithoutCancel(ctx), c.MaxPause+silence)
	defer cancel()
	ctx, cancel = context.WithTimeout(ctx, c.MaxPause)
	defer cancel()
	c.undecided = true
	end, err := c.shutSource(lasting)
	if err == nil {
		err = c.applyUntil(ctx, end)
	}
	if err == nil {
		err = inTurn(ctx, c.setSequences, c.beginOpening)
	}
	if err != nil {
		if errors.Is(err, context.DeadlineExceeded) {
			err = fmt.Errorf("the cut-over did not fit in a --max-pause of %s", c.MaxPause)
		}
		if lost := c.source.reopen(lasting); lost != nil {
			return passingError{errors.Join(err, lost)}
		}
		c.undecided = false
		return err
	}
	c.reached(opening)
	if err := c.cluster.exec(lasting, "COMMIT"); err != nil {
		return passingError{err}
	}
	c.undecided = false
	c.say.Printf("Writes stopped for %.2f s.", time.Since(began).Seconds())
	c.reached(opened)
	return nil
}

// shutSource returns a place in the WAL that follows its last write.
func (c *cutOver) shutSource(ctx context.Context) (pglogrepl.LSN, error) {
	if err := c.source.shut(ctx, c.MaxPause-c.opening); err != nil {
		return 0, err
	}
	c.reached(sourceShut)
	if stamp, err := c.source.text(ctx, stampSQL); err != nil {
		return 0, err
	} else if stamp != c.stamp {
		return 0, errLateDDL
	}
	if kept, err := c.source.extensionsRows(ctx); err != nil {
		return 0, err
	} else if len(kept) > 0 {
		return 0, errors.New(kept[0])
	}
	return c.source.mark(ctx)
}
