package copying

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"zoneproof/internal/router/copyrows"
	"zoneproof/internal/router/emulate/sequence"
	"zoneproof/internal/router/execute/draw"
	"zoneproof/internal/router/execute/executor"
	"zoneproof/internal/router/merge"
	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/router/txn"
	"zoneproof/internal/wire"
)

// copySerials gives the rows of a COPY rising values from the interleaved sequences of the columns that it leaves
// out. It holds the rows back in stretches, and draws for each as for an INSERT, beyond the values of the one before.
type copySerials struct {
	*copyIn
	rows *copyrows.Numbering
	// settled says that the first draw has found the columns, and whether any other must draw for itself, which is unordered.
	settled, unordered bool
	// columns start with those that one shard computes, which have forms.
	columns []*serialColumn
	forms   []sequence.Form
	// computing is that shard. It stays the same, and so does its clock.
	computing []int
	// shards are those that have had rows, and given is how much data had been received at the end of the latest stretch.
	shards []int
	given  int
}

type serialColumn struct {
	name string
	form plan.SerialForm
	// parts are the shards' as they were last surveyed.
	parts []*draw.Part
	// drawn has the latest values, so many of them, and computed what the default makes of those, unless that is an integer as it is.
	drawn    plan.Rising
	count    int
	computed [][]byte
}

// computes reports whether one shard is to compute defaults for all rows.
func (c *copyIn) computes() bool { return c.plan.Copy().Computed.Columns != nil }

// drawsBeforehand reports whether only the transaction's own backends can give the rows their values.
func (c *copyIn) drawsBeforehand() bool {
	return c.serials != nil && !c.s.RunsApart(&c.plan.Copy().Computed)
}

// checkSecondShard refuses rows whose values each shard would make for itself.
func (c *copyIn) checkSecondShard() error {
	switch spec := c.plan.Copy(); {
	case spec.Computed.InTrigger:
		return draw.ErrIDsInTrigger
	case spec.SerialsInCode && (c.serials == nil || c.serials.forms == nil):
		return draw.ErrSerialsInCode
	}
	return nil
}

// awaitSerials must follow all else that gives the dealer columns.
func (c *copyIn) awaitSerials() error {
	spec := c.plan.Copy()
	if len(c.dealer.Hands) == 1 {
		return nil
	}
	if spec.Serials != nil || c.computes() {
		c.serials = &copySerials{copyIn: c, rows: c.dealer.Number(spec.Format)}
	}
	if spec.MarkedSerials == nil {
		return nil
	}
	names, _, err := Columns(c.s, c.plan.Into, spec.Columns)
	for _, name := range spec.MarkedSerials {
		first := -1
		c.dealer.WatchDefaults(spec.Format, slices.Index(names, name), func(shard int) error {
			if first >= 0 && shard != first {
				return errMarkedSerials
			}
			first = shard
			return nil
		})
	}
	return err
}

var (
	errMarkedSerials  = pgmsg.Unsupported("a COPY whose rows of several shards mark a serial or volatile column as DEFAULT is not supported", "Leave that column out of the COPY.")
	errComputedSerial = pgmsg.Unsupported("a COPY into several shards is not supported with this serial or volatile default",
		"Its values must be short, in the COPY's encoding, not NULL, and fit the column. Or use INSERT.")
)

// due reports whether a stretch is long enough, or must end so that no shard takes the transaction for idle.
func (c *copySerials) due() bool {
	return c.received-c.given > smallCopyBytes || c.given > 0 && time.Since(c.sent) >= sendInterval
}

// give ends a stretch. Last says that no rows will follow it.
func (c *copySerials) give(last bool) error {
	count, shards := c.rows.Waiting()
	if c.given = c.received; count == 0 {
		return nil
	}
	if err := c.s.CheckIsolation(c.plan, &txn.Place{Shard: shards[0], Shards: shards}); err != nil {
		return err
	}
	c.shards = slices.Compact(slices.Sorted(slices.Values(append(c.shards, shards...))))
	next, whole := c.nextValues(), last && !c.settled
	switch {
	case whole && len(shards) == 1 && !c.plan.Copy().Computed.AtHome:
		return c.stop()
	case c.settled && c.columns == nil:
	case c.settled && c.held != nil:
		next = c.held.nextValues
	default:
		// Parts that are busy with the COPY can't draw.
		if err := c.draw(c.drawer(shards, !whole || c.s.Tx.Untouched()), count, whole); err != nil {
			return err
		}
	}
	switch {
	case c.unordered && len(c.shards) > 1:
		return sequence.ErrUnordered
	case !c.unordered && c.columns == nil:
		return c.stop()
	}
	return c.rows.Give(c.names(), next)
}

// stop leaves it to the shards to draw.
func (c *copySerials) stop() error {
	c.rows.Stop()
	c.serials = nil
	return nil
}

func (c *copySerials) names() (names []string) {
	for _, column := range c.columns {
		names = append(names, column.name)
	}
	return names
}

func (c *copySerials) drawer(shards []int, outside bool) draw.Drawer {
	d := draw.Drawer{Env: c.s, Catalog: c.place.Catalog, Table: c.plan.Into.Sanitize(), Shards: shards, Sequences: c.plan.Sequences, Outside: outside, Scope: wire.ManyShards}
	if c.settled {
		d.Scope = wire.NoKey // it holds backends while it waits for these, so it must go first, as a transaction does
	}
	return d
}

// draw gives each column values for so many rows. Idle says that no part of the transaction is, or may be, busy with the COPY.
func (c *copySerials) draw(d draw.Drawer, count int, idle bool) error {
	c.noteDraw()
	if err := c.survey(d); err != nil {
		return err
	}
	if err := c.computeDefaults(d, count); err != nil {
		return err
	}
	for _, column := range c.columns[len(c.forms):] {
		if column.count > 0 {
			column.parts = append(column.parts, &draw.Part{Reached: column.drawn.At(column.count - 1)})
		}
		var err error
		if column.drawn, err = d.Rising(column.name, column.parts, count); err != nil {
			return err
		}
		if column.count = count; column.form.IntegerBytes() == 0 {
			err = c.compute(column, idle)
		} else {
			err = column.checkRange()
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// survey finds where the columns' sequences stand. The first time, it finds the columns, and adds them to the shards' statement.
func (c *copySerials) survey(d draw.Drawer) error {
	spec, first := c.plan.Copy(), !c.settled
	names := c.names()[len(c.forms):]
	if c.settled = true; first {
		if err := c.findComputed(d); err != nil {
			return err
		}
		names = slices.DeleteFunc(slices.Clone(spec.Serials), func(name string) bool { return slices.Contains(c.names(), name) })
	}
	for i, name := range names {
		switch parts, form, err := d.Survey(name); {
		case err != nil:
			return err
		case !first && (parts == nil || parts[0].Step == 0):
			return txn.ErrSchemaChanged
		case !first:
			c.columns[len(c.forms)+i].parts = parts
		case parts == nil:
		case parts[0].Step == 0 || spec.Recalls:
			c.unordered = true
		default:
			if !spec.SkipsErrors { // the shard's error is then the statement's
				form.Narrowed = ""
			}
			c.columns = append(c.columns, &serialColumn{name: name, form: form, parts: parts})
		}
	}
	if first {
		c.bind.SQL = spec.WithSerials(c.bind.SQL, c.names())
	}
	return nil
}

// findComputed starts the columns with those that one shard computes.
func (c *copySerials) findComputed(d draw.Drawer) error {
	what := &c.plan.Copy().Computed
	if !c.computes() {
		return nil
	}
	computer := draw.NewComputer(d, what, c.bind)
	names, forms, err := computer.Forms(what.Columns)
	if what.Unordered || errors.Is(err, sequence.ErrUnordered) {
		c.unordered = true
		return nil
	}
	for _, name := range names {
		c.columns = append(c.columns, &serialColumn{name: name})
	}
	c.forms, c.computing = forms, computer.Shards
	return err
}

func (c *copySerials) computeDefaults(d draw.Drawer, count int) error {
	if c.forms == nil {
		return nil
	}
	spec := c.plan.Copy()
	sql := sequence.ValuesQuery(c.forms, count, func(form sequence.Form, value string) string {
		if !spec.SkipsErrors { // the shard's error is then the statement's
			form.Narrowed = ""
		}
		return plan.Carried(value, form.Narrowed, spec.Format.Binary)
	})
	var formats []int16
	if spec.Format.Binary {
		formats = executor.BinaryRows
	}
	d.Shards = c.computing
	c.computed.Free()
	values, err := draw.NewComputer(d, &spec.Computed, c.bind).Compute(sql, nil, pgmsg.BindValues(nil, formats), &c.computed)
	for i, column := range values {
		if c.columns[i].computed = column; slices.ContainsFunc(column, func(value []byte) bool { return !spec.Format.Carries(value) }) {
			return errComputedSerial
		}
	}
	return err
}

func (column *serialColumn) checkRange() error {
	const bitsInByte = 8
	size := column.form.IntegerBytes()
	for _, value := range []int64{column.drawn.At(0), column.drawn.At(column.count - 1)} {
		if sign := value >> (bitsInByte*size - 1); sign != 0 && sign != -1 {
			return pgmsg.NewError("22003", "%s out of range", column.form.Type)
		}
	}
	return nil
}

// compute has a shard evaluate a column's default for each drawn value.
func (c *copySerials) compute(column *serialColumn, idle bool) error {
	s, format := c.s, &c.plan.Copy().Format
	values := []byte{'{'}
	for row := range column.count {
		values = fmt.Appendf(values, "%d,", column.drawn.At(row))
	}
	values[len(values)-1] = '}'
	var formats []int16
	if format.Binary {
		formats = executor.BinaryRows
	}
	q, err := s.Nested.PlanNested(executor.Query{SQL: column.form.Query(format.Binary), Values: pgmsg.BindValues([][]byte{values}, formats)})
	switch {
	case err != nil:
	case s.RunsApart(q.Plan):
		column.computed, err = s.AskApart(q)
	case idle:
		column.computed, err = s.NestedValues(q.Query)
	default:
		return errComputedSerial
	}
	if err == nil && slices.ContainsFunc(column.computed, func(value []byte) bool { return !format.Carries(value) }) {
		return errComputedSerial
	}
	return merge.Unplaced(err)
}

// nextValues returns a function that gives each row its values from the latest draw, until its next call.
func (c *copySerials) nextValues() func() ([][]byte, error) {
	var values [][]byte
	format, row := &c.plan.Copy().Format, -1
	return func() ([][]byte, error) {
		if row++; values == nil {
			values = make([][]byte, len(c.columns))
		}
		for i, column := range c.columns {
			values[i] = column.appendValue(values[i][:0], format, row)
		}
		return values, nil
	}
}

func (column *serialColumn) appendValue(dst []byte, format *copyrows.Format, row int) []byte {
	size := column.form.IntegerBytes()
	switch {
	case size == 0:
		return append(dst, column.computed[row]...)
	case format.Binary:
		dst = binary.BigEndian.AppendUint64(dst, uint64(column.drawn.At(row)))
		return append(dst[:0], dst[len(dst)-size:]...)
	}
	for dst = strconv.AppendInt(dst, column.drawn.At(row), 10); !format.Carries(dst); {
		dst = append(dst, ' ') // it is a marker, such as that for NULL
	}
	return dst
}
