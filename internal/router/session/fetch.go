package session

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/router/plan"
	"zoneproof/internal/wire"
)

// maxConverted bounds the values that one statement converts, but for those of one row.
const maxConverted = 1024

var (
	errNoScroll = &pgconn.PgError{
		Code: codePortalState, Message: "cursor can only scan forward", Hint: "Declare it with SCROLL option to enable backward scan.",
	}
	// rewind, as a MOVE, is allowed to any cursor that has not started.
	rewind = plan.Movement{Count: -math.MaxInt64}
	// spellingSettings change how values are written as text.
	spellingSettings = []string{"bytea_output", "datestyle", "extra_float_digits", "intervalstyle", "lc_monetary", "timezone"}
)

// span is the rows that a movement returns: count of them from first on, a step apart.
type span struct{ first, count, step int64 }

// move returns the rows of a movement, and the position after it. Skips marks a MOVE.
func (c *cursor) move(m plan.Movement, skips bool) (rows span, position int64, err error) {
	if c.failed {
		return rows, c.position, newError(codePortalState, "portal %q cannot be run", c.name)
	}
	end := c.count + 1
	count := max(min(m.Count, end), -end)
	position = c.position + count
	backward := count < 0 || count == 0 && !skips && c.position > 0 && c.position < end
	if m.Direction == plan.Absolute {
		if position = count; count < 0 {
			position += end
		}
		backward = count < 0 || c.position > 0 && count <= c.position
	}
	if backward && c.NoScroll && (c.position > 0 || !skips || m != rewind) {
		c.failed = true
		return rows, c.position, errNoScroll
	}
	position = max(min(position, end), 0)
	switch {
	case m.Direction == plan.Stepwise && count > 0:
		rows = span{c.position + 1, max(min(position, c.count)-c.position, 0), 1}
	case m.Direction == plan.Stepwise && count < 0:
		rows = span{c.position - 1, max(c.position-max(position, 1), 0), -1}
	case position > 0 && position < end:
		rows = span{position, 1, 1}
	}
	return rows, position, nil
}

func (s *session) fetch(c call) error {
	cur := s.spooled(c.plan.Name)
	if cur == nil {
		return newError(codeNoPortal, "cursor %q does not exist", c.plan.Name)
	}
	skips := c.plan.Tag == "MOVE"
	rows, position, err := cur.move(c.plan.Movement, skips)
	_, formats := cutResultFormats(c.values)
	switch {
	case err != nil || skips:
	case c.maxRows > 0 && rows.count > int64(c.maxRows):
		err = unsupported("a FETCH from this cursor cannot return its rows in parts", "Execute it with no row limit, or fetch fewer rows.")
	case c.simple:
		s.out.pass(cur.description())
		err = s.sendRows(cur, rows, cur.formats())
	default:
		err = s.sendRows(cur, rows, formats)
	}
	if err == nil {
		cur.position = position
		s.out.tag(c.plan.Tag + " " + strconv.FormatInt(rows.count, 10))
	}
	return err
}

// executeCursor answers an Execute message that names a cursor.
func (s *session) executeCursor(c *cursor, maxRows uint32) error {
	if err := s.flush(wire.Stay); err != nil {
		return err
	}
	m := plan.Movement{Count: math.MaxInt64}
	if maxRows > 0 {
		m.Count = int64(maxRows)
	}
	rows, position, err := c.move(m, false)
	if err != nil {
		return err
	}
	if err := s.sendRows(c, rows, c.formats()); err != nil {
		return err
	}
	if c.position = position; rows.count == m.Count {
		s.out.message(msgPortalSuspended)
	} else {
		s.out.tag("SELECT " + strconv.FormatInt(rows.count, 10))
	}
	return nil
}

// describeFetch describes a FETCH or MOVE of a spooled cursor.
func (c *cursor) describeFetch(st *statement) *description {
	if st.plan.Tag == "MOVE" {
		return &description{params: st.types, row: appendMessage(nil, msgNoData)}
	}
	return &description{params: st.types, row: c.row}
}

// writesLossyText reports whether floats or times may not read back as they were.
func (s *session) writesLossyText() bool {
	digits, _ := strconv.Atoi(s.settings.current.Get("extra_float_digits", "1")) // a shard has checked it
	return digits < 1 || !strings.HasPrefix(s.parameter("datestyle"), "ISO")
}

func (s *session) sendRows(c *cursor, rows span, formats []int16) error {
	if slices.Contains(formats, 1) && s.writesLossyText() {
		return unsupported("binary rows from this cursor are not supported with these settings", "RESET DateStyle and extra_float_digits, and declare it again.")
	}
	for _, name := range spellingSettings {
		if s.parameter(name) != s.parameterIn(c.settings, name) {
			return unsupported("fetching from this cursor after a change of "+name+" is not supported",
				"Change it back, or declare the cursor again.")
		}
	}
	if err := s.checkOutdated(c); err != nil {
		return err
	}
	var pending conversion
	mark := s.out.position()
	for i := range rows.count {
		m, err := c.rowAt(rows.first + i*rows.step)
		if err != nil {
			return err
		}
		if !slices.Contains(formats, 1) || len(m.body()) == 2 { // no columns
			s.out.pass(m)
		} else if full := pending.add(c.row, m); full || i == rows.count-1 {
			if err = s.convert(&pending, formats); isStale(err) && !s.out.rewind(mark) {
				err = errSchemaChanged
			}
		}
		if s.out.spill(); err != nil || s.out.broken {
			return err
		}
	}
	return nil
}

// conversion is a query that gives rows back in another format. Only PostgreSQL
// knows the binary form of every type.
type conversion struct {
	sql    []byte
	types  []uint32
	params [][]byte
	bytes  int
}

func (c *conversion) add(description, row message) (full bool) {
	values := (&fields{rest: bytes.Clone(row.body())}).values(nil)
	opening := ",("
	for _, column := range columns(description) {
		c.types = append(c.types, binary.BigEndian.Uint32(column.typeOID()))
		c.sql, opening = fmt.Appendf(c.sql, "%s$%d", opening, len(c.types)), ","
	}
	c.sql, c.params, c.bytes = append(c.sql, ')'), append(c.params, values...), c.bytes+len(row)
	return len(c.params) >= maxConverted || c.bytes >= maxRoundBytes
}

func (s *session) convert(c *conversion, formats []int16) error {
	st, values := &statement{sql: "VALUES " + string(c.sql[1:]), types: c.types}, bindValues(c.params, formats)
	*c = conversion{}
	return s.runNested(st, values, func(client *output, m message) error {
		if m.kind() == msgDataRow {
			client.pass(m)
		}
		return nil
	})
}
