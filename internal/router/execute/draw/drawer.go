package draw

import (
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"strconv"

	"zoneproof/internal/catalog"
	"zoneproof/internal/pgsql"
	"zoneproof/internal/router/execute/executor"
	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/router/txn"
	"zoneproof/internal/stop"
	"zoneproof/internal/terse"
	"zoneproof/internal/wire"
)

// The rows of an INSERT or COPY on several shards get rising values from an interleaved sequence. The router brings
// those shards' parts level, draws a share from each, and sorts the values. It then brings the parts past the
// last one, so that a shard's later rows get later values.

const (
	// MaxListedValues is a number of rows. For more, each shard gives a block of values, so that few numbers describe them all.
	MaxListedValues = 250_000
	// maxBlock is the most that zoneproof.draw takes for one.
	maxBlock = 10_000_000
)

// ErrSerialsInCode refuses what only an upgraded cluster can put in order.
var ErrSerialsInCode = pgmsg.Unsupported("storing rows on several shards is not supported if a column's default draws from a sequence inside a function, until the upgrade is done",
	"Its values would not rise in the order of the rows. Call nextval in the default itself, as in f(nextval('s')). Or give the column's values, or store the rows of one key at a time.")

// Part is what one shard has said of a sequence. Its step is zero if no values can be drawn beforehand.
type Part struct {
	Step, Reached int64
	values        []int64
}

// Drawer draws for the columns of a table from some shards.
type Drawer struct {
	Env     *executor.Env
	Catalog *catalog.Catalog
	Table   string
	Shards  []int
	// Sequences are all that the statement may draw from.
	Sequences []string
	// Outside keeps it out of the client's transaction.
	Outside bool
	Scope   wire.Scope
}

// Survey returns where each shard's part stands, and the column's default. The parts are nil if it draws from no interleaved sequence.
func (d Drawer) Survey(column string) (parts []*Part, form plan.SerialForm, err error) {
	parts, answer, err := d.call(d.Shards, fmt.Sprintf("%s, zoneproof.serial_form(%s, %s)", d.drawSQL(column, "NULL", 0, false), pgsql.Literal(d.Table), pgsql.Literal(column)))
	if err != nil || parts[0] == nil {
		return nil, form, err
	}
	return parts, form, json.Unmarshal(answer[1], &form)
}

// Rising returns so many values, all beyond those that the parts have reached.
func (d Drawer) Rising(column string, parts []*Part, count int) (plan.Rising, error) {
	shards, step, inBlocks := d.Shards, parts[0].Step, count > MaxListedValues
	share := min((count+len(shards)-1)/len(shards), maxBlock)
	stop.At(stop.AfterSurvey)
	parts, _, err := d.call(shards, d.drawSQL(column, passed(step), share, inBlocks))
	if err != nil {
		return nil, err
	}
	var values []int64
	for _, p := range parts {
		values = append(values, p.values...)
	}
	slices.SortFunc(values, plan.InOrder(step))
	rows := min(count, share*len(shards))
	drawn := plan.Rising{{Values: values[:min(rows, len(values))], Rows: rows}}
	if inBlocks {
		drawn = plan.MergeBlocks(values, step, share, rows)
	}
	last := drawn.At(rows - 1)
	if rows < count {
		more, err := d.Rising(column, []*Part{{Step: step, Reached: last}}, count-rows)
		return append(drawn, more...), err
	}
	var behind []int
	for i, p := range parts {
		if (last-p.values[len(p.values)-1])/step > int64(share-len(p.values)) {
			behind = append(behind, shards[i])
		}
	}
	_, _, err = d.call(behind, d.drawSQL(column, passed(step), 0, false))
	return drawn, err
}

// passed returns the value that zoneproof.draw is to go beyond. One that was read earlier could undo a later reset.
// So it is one that all have passed: the request brings the levels of the earlier replies, which can't.
func passed(step int64) string {
	return strconv.FormatInt(terse.Choose[int64](step > 0, math.MinInt64, math.MaxInt64), 10)
}

func (d Drawer) drawSQL(column, beyond string, count int, inBlock bool) string {
	return fmt.Sprintf("SELECT pg_catalog.to_json(zoneproof.draw(%s, %s, %s, %d, %t))", pgsql.Literal(d.Table), pgsql.Literal(column), beyond, count, inBlock)
}

// call runs a query that starts as drawSQL's, and also returns a shard's row. All answer alike, since they have one catalog.
func (d Drawer) call(shards []int, sql string) (parts []*Part, row [][]byte, _ error) {
	answers, err := d.Ask(shards, wire.Step{Op: wire.Query, SQL: sql, Flags: wire.Writes | wire.Draws, Sequences: d.Sequences})
	if err != nil {
		return nil, nil, err
	}
	parts = make([]*Part, len(shards))
	for i, answer := range answers {
		if row = answer.Rows()[0]; row[0] == nil {
			continue
		}
		var numbers []int64
		if err := json.Unmarshal(row[0], &numbers); err != nil {
			return nil, nil, err
		}
		if parts[i] = new(Part); len(numbers) > 0 {
			*parts[i] = Part{numbers[0], numbers[1], numbers[2:]}
		}
	}
	return parts, row, nil
}

// Ask runs steps that no rollback undoes.
func (d Drawer) Ask(shards []int, steps ...wire.Step) ([]pgmsg.Answers, error) {
	answers := make([]pgmsg.Answers, len(shards))
	return answers, d.Env.Co.Run(txn.Fan{Shards: shards, Request: func(shard int) txn.Request {
		return d.request(&answers[slices.Index(shards, shard)], steps...)
	}})
}

func (d Drawer) request(sink pgmsg.Sink, steps ...wire.Step) txn.Request {
	r := txn.Request{Steps: steps, Sink: sink, Catalog: d.Catalog, Scope: d.Scope, Outside: d.Outside}
	if d.Outside {
		r.End = wire.Rollback
	}
	return r
}
