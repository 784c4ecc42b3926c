package copying

import (
	"errors"
	"io"

	"github.com/jackc/pgx/v5/pgproto3"

	"zoneproof/internal/router/copyrows"
	"zoneproof/internal/router/execute/draw"
	"zoneproof/internal/router/execute/spool"
	"zoneproof/internal/router/pgmsg"
)

// heldCopy is the data of a COPY whose values only the transaction's own backends can give, since it follows DDL or its defaults
// do more than draw. They can't once the COPY is under way. So all rows are counted and drawn for first.
type heldCopy struct {
	// start is the first of the data, which stays in memory, and end is the error that followed the last.
	start []byte
	end   error
	// rest has the other data, and values a message for each row. Both have been read up to an offset.
	rest, values             spool.Spool
	restOffset, valuesOffset int64
	row                      [][]byte
}

// hold reads all the client's data, and draws for it unless it is short.
func (c *copySerials) hold() error {
	h := &heldCopy{rest: c.s.Spools.New(), values: c.s.Spools.New()}
	c.held = h
	rows, err := c.count()
	if err != nil || len(h.start) <= smallCopyBytes {
		return err
	}
	for ; rows > 0 && (!c.settled || c.columns != nil); rows -= draw.MaxListedValues {
		count := min(rows, draw.MaxListedValues)
		if err := c.draw(c.drawer(c.s.AllShards(), false), count, true); err != nil {
			return err
		}
		next := c.nextValues()
		for range count {
			values, _ := next()                                     // it has them in memory
			m, _ := (&pgproto3.DataRow{Values: values}).Encode(nil) // they are short
			if err := h.values.Add(m); err != nil {
				return err
			}
		}
	}
	return h.values.Finish()
}

// count keeps the client's data as far as any row can be found in it, and returns the number of rows.
func (c *copySerials) count() (rows int, _ error) {
	h, format := c.held, c.plan.Copy().Format
	counter := copyrows.NewDealer(format, copyrows.Key{Columns: len(c.plan.Copy().Columns), Shard: func([]byte) (int, bool) { rows++; return 0, true }}, 1, 0)
	defer counter.Release()
	for h.end == nil {
		data, err := c.readClient()
		c.s.Co.NoteInput()
		switch {
		case errors.Is(err, io.EOF):
			if h.end = err; errors.Is(counter.Close(), copyrows.ErrNoRoom) { // the dealer will meet any other error too
				h.end = c.explain(copyrows.ErrNoRoom)
			}
			continue
		case err != nil:
			return 0, err
		case len(h.start) <= smallCopyBytes:
			h.start = append(h.start, data...)
		default:
			if err := h.rest.Add(pgmsg.AppendMessage(nil, pgmsg.CopyData, data...)); err != nil {
				return 0, err
			}
		}
		if h.end = c.explain(counter.Deal(data)); counter.Hands[0] != nil {
			counter.Empty(counter.Hands[0])
		}
	}
	return rows, h.rest.Finish()
}

// read gives the data again. It lasts until the next call.
func (h *heldCopy) read() (data []byte, err error) {
	if data, h.start = h.start, nil; data != nil {
		return data, nil
	}
	if h.restOffset == h.rest.Size() {
		return nil, h.end
	}
	var m pgmsg.Message
	if m, h.restOffset, err = h.rest.After(h.restOffset); err != nil {
		return nil, err
	}
	return m.Body(), nil
}

func (h *heldCopy) nextValues() (_ [][]byte, err error) {
	if h.valuesOffset == h.values.Size() { // the counter met this error before the row
		return nil, h.end
	}
	var m pgmsg.Message
	if m, h.valuesOffset, err = h.values.After(h.valuesOffset); err != nil {
		return nil, err
	}
	h.row = (&pgmsg.Fields{Rest: m.Body()}).Values(h.row[:0])
	return h.row, nil
}

func (h *heldCopy) close() {
	if h != nil {
		h.rest.Close()
		h.values.Close()
	}
}
