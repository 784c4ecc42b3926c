package execute

import (
	"fmt"
	"slices"
	"strconv"
	"time"

	"zoneproof/internal/pgsql"
	"zoneproof/internal/router/copyrows"
	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/router/txn"
	"zoneproof/internal/wire"
)

// copySerials gives the rows of a COPY rising values from the interleaved sequences of the columns that it leaves
// out. It holds the rows back in stretches, and draws for each as for an INSERT, beyond the values of the one before.
type copySerials struct {
	*copyIn
	rows *copyrows.Numbering
	// columns is nil until the first stretch, and has the values of the latest.
	columns []copyrows.Numbers
	// given is how much data had been received at the end of that stretch.
	given int
}

func (c *copyIn) awaitSerials() {
	if spec := c.plan.Copy(); spec.Serials != nil && len(c.dealer.Hands) > 1 {
		c.serials = &copySerials{copyIn: c, rows: c.dealer.Number(spec.Format)}
	}
}

// due reports whether a stretch is long enough, or must end so that no shard takes the transaction for idle.
func (c *copySerials) due() bool {
	return c.received-c.given > smallCopyBytes || c.given > 0 && time.Since(c.sent) >= sendInterval
}

// give ends a stretch. Last says that no rows will follow it.
func (c *copySerials) give(last bool) (err error) {
	count, shards := c.rows.Waiting()
	if c.given = c.received; count == 0 {
		return nil
	}
	if err := c.s.CheckIsolation(c.plan, &txn.Place{Shard: shards[0], Shards: shards}); err != nil {
		return err
	}
	// Parts that are busy with the COPY can't draw, and no other backend sees the transaction's DDL.
	first, whole := c.columns == nil, last && c.columns == nil
	d := drawer{s: c.s, catalog: c.place.Catalog, table: c.plan.Into.Sanitize(), shards: shards, outside: !whole || c.s.Tx.Untouched(), scope: wire.ManyShards}
	if !first {
		d.scope = wire.NoKey // it holds backends while it waits for these, so it must go first, as a transaction does
	}
	if whole && len(shards) == 1 || !whole && c.s.Tx.DDL {
		return c.stop()
	}
	switch can, err := c.s.haveHelpers(c.place.Catalog, shards); {
	case err != nil:
		return err
	case !can && first:
		return c.stop()
	case !can:
		return txn.ErrSchemaChanged
	}
	if first {
		if c.columns, err = c.integerColumns(); err != nil {
			return err
		}
	}
	for i := range c.columns {
		if err := c.draw(d, &c.columns[i], count); err != nil {
			return err
		}
	}
	if c.columns = slices.DeleteFunc(c.columns, func(column copyrows.Numbers) bool { return column.Values == nil }); len(c.columns) == 0 {
		return c.stop()
	}
	if first {
		c.bind.SQL = c.plan.Copy().WithSerials(c.bind.SQL, c.columns)
	}
	c.rows.Give(c.columns)
	return nil
}

// stop leaves it to the shards to draw.
func (c *copySerials) stop() error {
	c.rows.Stop()
	c.serials = nil
	return nil
}

const integerBytesSQL = `SELECT pg_catalog.max(attlen) FROM pg_catalog.pg_attribute WHERE attrelid OPERATOR(pg_catalog.=) %s::pg_catalog.regclass
	AND attname OPERATOR(pg_catalog.=) %s AND atttypid OPERATOR(pg_catalog.=) ANY ('{20,21,23}')`

func (c *copySerials) integerColumns() (columns []copyrows.Numbers, _ error) {
	for _, name := range c.plan.Copy().Serials {
		sql := fmt.Sprintf(integerBytesSQL, pgsql.Literal(c.plan.Into.Sanitize()), pgsql.Literal(name))
		answer, err := c.s.askFact(statement{sql: sql, scope: c.s.Scope()})
		if err != nil {
			return nil, err
		}
		if size, err := strconv.Atoi(answer); err == nil { // or else it is NULL
			columns = append(columns, copyrows.Numbers{Name: name, Bytes: size})
		}
	}
	return columns, nil
}

// draw leaves a column with no values if they can't be drawn beforehand.
func (c *copySerials) draw(d drawer, column *copyrows.Numbers, count int) error {
	parts, err := d.draw(column.Name, d.shards, "NULL", 0)
	if err != nil {
		return err
	}
	switch drawable := parts[0] != nil && parts[0].step != 0; {
	case column.Values == nil && !drawable:
		return nil
	case !drawable: // the shards' statement already lists the column
		return txn.ErrSchemaChanged
	case column.Values != nil:
		parts = append(parts, &sequencePart{reached: column.Values[len(column.Values)-1]})
	}
	if column.Values, err = d.drawRising(column.Name, parts, count); err != nil {
		return err
	}
	const bitsInByte = 8
	for _, value := range []int64{column.Values[0], column.Values[count-1]} {
		if sign := value >> (bitsInByte*column.Bytes - 1); sign != 0 && sign != -1 {
			return pgmsg.NewError("22003", "%s out of range", map[int]string{2: "smallint", 4: "integer"}[column.Bytes])
		}
	}
	return nil
}
