package follow

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"

	"zoneproof/internal/move"
	"zoneproof/internal/pgsql"
)

// load brings the move to the stage of following, with a copy of every table.
func (a *attempt) load(ctx context.Context) error {
	return inTurn(ctx, a.makeTables, a.copyTables, a.makeIndexes, a.forgetSteps)
}

func (a *attempt) forgetSteps(ctx context.Context) error {
	return a.cluster.exec(ctx, move.ForgetSteps)
}

func (a *attempt) define(ctx context.Context, statements []string, keys []move.Key) error {
	script := move.Whole(slices.Concat([]string{applyingSQL}, a.cluster.plan.Settings, statements))
	return move.Load{URL: a.URL, Dump: script, Keys: keys, WithTable: shutTable, Progress: a.command}.RunPart(ctx)
}

func (a *attempt) makeTables(ctx context.Context) error {
	if a.cluster.stage != makingTables {
		return nil
	}
	if err := a.define(ctx, a.cluster.plan.Tables, a.cluster.plan.Keys); err != nil {
		return err
	}
	for _, t := range a.tables {
		if _, err := a.cluster.content(ctx, t); err != nil {
			return fmt.Errorf("a cut-over could not compare %s: %w", t.Name, err)
		}
	}
	a.say.Println("Making a replication slot, which waits for the source's open transactions.")
	if err := a.source.publish(ctx, a.cluster.id, a.tables); err != nil {
		return fmt.Errorf("make the source's publication and slot: %w", err)
	}
	return a.cluster.advance(ctx, copyingRows)
}

func (a *attempt) makeIndexes(ctx context.Context) error {
	if a.cluster.stage != makingIndexes {
		return nil
	}
	if err := a.define(ctx, a.cluster.plan.Indexes, nil); err != nil {
		return err
	}
	if err := a.cluster.exec(ctx, "ANALYZE"); err != nil {
		return err
	}
	for _, sql := range a.cluster.plan.statements() {
		if routine, revoked := strings.CutPrefix(sql, revocation); revoked {
			a.say.Printf("Only the cluster's owner may call %s, until you grant that.", strings.TrimSuffix(routine, fromAll))
		}
	}
	return a.cluster.advance(ctx, following)
}

// copyTables keeps the tables that an earlier attempt has finished, although their snapshot is gone.
func (a *attempt) copyTables(ctx context.Context) error {
	for {
		left, err := a.cluster.uncopied(ctx, a.tables)
		if err != nil {
			return err
		}
		if len(left) == 0 && a.cluster.stage != copyingRows {
			return nil
		}
		if err := a.forgetSteps(ctx); err != nil { // which waits for any batch that may yet commit
			return err
		}
		if len(left) == 0 {
			return a.cluster.advance(ctx, makingIndexes)
		}
		if err := a.empty(ctx, left); err != nil {
			return err
		}
		if err := a.copyRows(ctx, left); err != nil {
			return err
		}
	}
}

// empty also fails if the attempt has lost its turn.
func (a *attempt) empty(ctx context.Context, tables []*table) error {
	statements := []string{"BEGIN"}
	for _, t := range tables {
		filled, err := a.cluster.text(ctx, "SELECT 1 FROM "+t.only()+" LIMIT 1")
		if err != nil {
			return err
		}
		if filled != "" {
			statements = append(statements, "TRUNCATE "+t.only())
		}
	}
	if err := a.cluster.exec(ctx, strings.Join(statements, "; ")); err != nil {
		return err
	}
	return a.cluster.commit(ctx, a.cluster.applied)
}

func (a *attempt) copyRows(ctx context.Context, tables []*table) error {
	from, err := a.takeSnapshot(ctx)
	if err != nil {
		return err
	}
	defer from.close()
	ctx, stop := context.WithCancelCause(ctx)
	script, pipe := io.Pipe()
	var writing sync.WaitGroup
	writing.Go(func() {
		err := a.writeRows(ctx, bufio.NewWriterSize(pipe, 1<<20), from, tables)
		if err != nil {
			stop(err)
		}
		pipe.CloseWithError(err)
	})
	err = move.Load{URL: a.URL, Dump: script, Progress: a.command}.RunPart(ctx)
	stop(err)
	script.CloseWithError(err)
	if writing.Wait(); err != nil {
		return context.Cause(ctx)
	}
	return nil
}

// writeRows leaves the errors of its writes to Flush.
func (a *attempt) writeRows(ctx context.Context, script *bufio.Writer, from snapshot, tables []*table) error {
	fmt.Fprint(script, commonSettings, clusterSettings)
	for _, t := range tables {
		fmt.Fprintln(script, t.copyIn())
		err := from.reading(ctx, t, func() error {
			_, err := from.PgConn().CopyTo(ctx, script, fmt.Sprintf("COPY (SELECT %s FROM %s) TO STDOUT", t.columnList(), t.only()))
			return err
		})
		if err != nil {
			return err
		}
		fmt.Fprintf(script, "\\.\nINSERT INTO zoneproof_follow.copied SELECT %s, '%s' FROM zoneproof_follow.progress WHERE turn = %d;\n",
			pgsql.Literal(t.Name), from.at, a.cluster.turn)
		if err := script.Flush(); err != nil {
			return err
		}
		a.reached(tableRead)
	}
	return nil
}
