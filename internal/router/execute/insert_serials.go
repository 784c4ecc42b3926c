package execute

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"

	"zoneproof/internal/catalog"
	"zoneproof/internal/pgsql"
	"zoneproof/internal/router/merge"
	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/router/txn"
	"zoneproof/internal/wire"
)

// The rows of an INSERT on several shards get rising values from an interleaved sequence. The router brings
// those shards' parts level, draws a share from each, and sorts the values. It then brings the parts past the
// last one, so that a shard's later rows get later values.

// maxSerialRows bounds the values that the router writes into a statement.
const maxSerialRows = 250_000

var errUnorderedSerials = pgmsg.Unsupported("RETURNING is not supported for this INSERT on several shards, whose serial values can't be drawn in the order of its rows",
	"Insert at most 250,000 rows at a time, with the INSERT privilege on the serial column, and with no currval. Or insert the rows of one key at a time.")

// sequencePart is what one shard has said of a sequence. Its step is zero if no values can be drawn beforehand.
type sequencePart struct {
	step, reached int64
	values        []int64
}

// drawer draws for the columns of a table from some shards.
type drawer struct {
	s       *Session
	catalog *catalog.Catalog
	table   string
	shards  []int
	// outside keeps it out of the client's transaction.
	outside bool
	scope   wire.Scope
}

// drawSerials returns no values if the shards are to draw their own.
func (in *insertion) drawSerials() (drawn plan.Drawn, err error) {
	serials := in.plan.Serials()
	if serials == nil || len(in.place.Shards) < 2 {
		return drawn, nil
	}
	if can, err := in.s.haveHelpers(in.place.Catalog, in.place.Shards); !can {
		return drawn, err
	}
	// A transaction that has done nothing stays so, and can still start over.
	d := drawer{s: in.s, catalog: in.place.Catalog, table: serials.Table, shards: in.place.Shards, outside: in.s.Tx.Untouched(), scope: wire.ManyShards}
	if !d.outside {
		in.s.Tx.Use(in.place)
	}
	rows, width, err := in.measure(d)
	if err != nil || rows < 2 {
		return drawn, err
	}
	drawn = plan.Drawn{Values: map[string][]int64{}, Width: width}
	for _, column := range serials.Columns {
		if serials.Gives(column, width) {
			continue
		}
		parts, err := d.draw(column, d.shards, "NULL", 0)
		switch {
		case err != nil:
			return drawn, err
		case parts[0] == nil:
		case serials.Unordered || rows > maxSerialRows || parts[0].step == 0:
			if serials.Returns {
				return drawn, errUnorderedSerials
			}
		default:
			if drawn.Values[column], err = d.drawRising(column, parts, rows); err != nil {
				return drawn, err
			}
		}
	}
	return drawn, nil
}

// drawRising returns so many values, all beyond those that the parts have reached.
func (d drawer) drawRising(column string, parts []*sequencePart, count int) ([]int64, error) {
	shards, direction := d.shards, cmp.Compare(parts[0].step, 0)
	inOrder := func(a, b int64) int { return direction * cmp.Compare(a, b) }
	furthest := slices.MaxFunc(parts, func(a, b *sequencePart) int { return inOrder(a.reached, b.reached) })
	parts, err := d.draw(column, shards, strconv.FormatInt(furthest.reached, 10), (count+len(shards)-1)/len(shards))
	if err != nil {
		return nil, err
	}
	var values []int64
	for _, p := range parts {
		values = append(values, p.values...)
	}
	slices.SortFunc(values, inOrder)
	values = values[:count]
	last := values[count-1]
	var behind []int
	for i, p := range parts {
		if (last-p.values[len(p.values)-1])/p.step > 0 {
			behind = append(behind, shards[i])
		}
	}
	_, err = d.draw(column, behind, strconv.FormatInt(last, 10), 0)
	return values, err
}

// draw calls zoneproof.draw on some shards. All answer alike, since they have one catalog.
func (d drawer) draw(column string, shards []int, beyond string, count int) ([]*sequencePart, error) {
	sql := fmt.Sprintf("SELECT pg_catalog.to_json(zoneproof.draw(%s, %s, %s, %d))", pgsql.Literal(d.table), pgsql.Literal(column), beyond, count)
	answers, err := d.ask(shards, wire.Step{Op: wire.Query, SQL: sql, Flags: wire.Writes | wire.Draws})
	if err != nil {
		return nil, err
	}
	parts := make([]*sequencePart, len(shards))
	for i, answer := range answers {
		if answer.First() == nil {
			continue
		}
		var numbers []int64
		if err := json.Unmarshal(answer.First(), &numbers); err != nil {
			return nil, err
		}
		if parts[i] = new(sequencePart); len(numbers) > 0 {
			*parts[i] = sequencePart{numbers[0], numbers[1], numbers[2:]}
		}
	}
	return parts, nil
}

// measure has PostgreSQL accept the statement, and counts the source's rows. If that is a query, it also counts its columns.
func (in *insertion) measure(d drawer) (rows, width int, err error) {
	whole, first := in.steps[0], in.place.Shards[:1]
	_, err = d.ask(first, wire.Step{Op: wire.Describe, SQL: whole.SQL, ParamTypes: whole.ParamTypes})
	counter := in.plan.Counter(whole.SQL)
	if err != nil || counter == nil {
		return len(in.place.Rows), 0, err
	}
	steps := []wire.Step{{Op: wire.Query, SQL: counter.SQL}}
	if whole.Op == wire.Bind {
		types, values := in.shareParams(counter)
		values, _ = pgmsg.CutResultFormats(values)
		bind := wire.Step{Op: wire.Bind, SQL: counter.SQL, ParamTypes: types, Values: pgmsg.AppendFormats(values, nil), Portal: mergePortal}
		steps = []wire.Step{bind, {Op: wire.Execute, Portal: mergePortal}, closeStep(mergePortal)}
	}
	answers, err := d.ask(first, steps...)
	if err != nil {
		return 0, 0, merge.Unplaced(err)
	}
	row := answers[0].Rows()[0]
	rows, err = strconv.Atoi(string(row[0]))
	return rows, len(row) - 1, err
}

// ask runs steps that no rollback undoes.
func (d drawer) ask(shards []int, steps ...wire.Step) ([]pgmsg.Answers, error) {
	answers := make([]pgmsg.Answers, len(shards))
	return answers, d.s.co.Run(txn.Fan{Shards: shards, Request: func(shard int) txn.Request {
		r := txn.Request{Steps: steps, Sink: &answers[slices.Index(shards, shard)], Catalog: d.catalog, Scope: d.scope, Outside: d.outside}
		if d.outside {
			r.End = wire.Rollback
		}
		return r
	}})
}
