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
	restarts, err := a.source.restarts(ctx, keys)
	if err != nil {
		return err
	}
	script := move.Whole(slices.Concat([]string{applyingSQL}, a.cluster.plan.Settings, statements))
	return move.Load{URL: a.URL, Dump: script, Keys: keys, WithTable: shutTable, BeforeKey: func(k move.Key) string { return restarts[k] }, Progress: a.command}.RunPart(ctx)
}

// restartsSQL lists the sequences that feed a table or its descendants.
const restartsSQL = `
	WITH RECURSIVE tables (id) AS (SELECT to_regclass(%s)::oid UNION SELECT inhrelid FROM tables JOIN pg_inherits ON inhparent = id)
	SELECT format('ALTER SEQUENCE %%s RESTART;', oid::regclass) FROM pg_class WHERE relkind = 'S' AND oid IN (
		SELECT objid FROM tables JOIN pg_depend ON (classid, refclassid, refobjid, deptype) = ('pg_class'::regclass, classid, id, 'i')
		UNION SELECT refobjid FROM tables JOIN pg_attrdef d ON adrelid = id
		JOIN pg_depend ON (classid, objid, refclassid) = (d.tableoid, d.oid, 'pg_class'::regclass))`

// restarts gives the SQL that leaves each key's sequences unused, as shard_table needs them. An insert draws from them before it is refused.
func (s source) restarts(ctx context.Context, keys []move.Key) (map[move.Key]string, error) {
	restarts := map[move.Key]string{}
	for _, k := range keys {
		statements, err := s.texts(ctx, fmt.Sprintf(restartsSQL, pgsql.Literal(k.Table)))
		if err != nil {
			return nil, err
		}
		if len(statements) > 0 && k.Column != "" { // an insert locks the table first too
			restarts[k] = move.FirstDDL + "; LOCK " + k.Table + "; " + strings.Join(statements, " ")
		}
	}
	return restarts, nil
}

func (a *attempt) makeTables(ctx context.Context) error {
	if a.cluster.stage != makingTables {
		return nil
	}
	if err := a.define(ctx, slices.Concat(a.cluster.plan.makeRoles(), a.cluster.plan.Tables), a.cluster.plan.Keys); err != nil {
		return err
	}
	for _, role := range a.cluster.plan.Roles {
		a.say.Printf("A policy names the role %s. If the cluster lacked that, it now has it, with no login.", role)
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
			_, err := from.PgConn().CopyTo(ctx, script, fmt.Sprintf("COPY (SELECT %s FROM %s) TO STDOUT", wholeList(t.Columns), t.only()))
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
