package execute

import (
	"slices"
	"strconv"

	"github.com/jackc/pgx/v5/pgtype"

	"zoneproof/internal/router/execute/draw"
	"zoneproof/internal/router/execute/overlap"
	"zoneproof/internal/router/merge"
	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/waits"
	"zoneproof/internal/wire"
)

// withSerials returns the calls, as those of a statement that is given its serials if theirs would draw any. The values rise in their order.
func (o *Overlap) withSerials() ([]routedCall, error) {
	s, st := o.s, o.drawer()
	if st == nil {
		return o.calls, nil
	}
	w, at := st.plan.NamedRows, waits.Now()
	d := draw.Drawer{Env: s.Env, Catalog: st.scope.Catalog, Table: w.Table, Sequences: st.plan.Sequences, Outside: s.Tx.Untouched(), Scope: wire.ManyShards}
	if len(w.Serials) != len(d.Sequences) { // two columns would have drawn in turn
		return nil, overlap.ErrInSeries
	}
	for _, c := range o.calls {
		d.Shards = append(d.Shards, c.shard)
	}
	slices.Sort(d.Shards)
	d.Shards = slices.Compact(d.Shards)
	s.Tx.Expect(st.plan)

	forms, drawn := make([]plan.SerialForm, len(w.Serials)), make([]plan.Rising, len(w.Serials))
	given := &statement{types: slices.Clone(st.description.params), drawn: &wire.Drawn{Table: w.Qualified, At: at}}
	for i, column := range w.Serials {
		parts, form, err := d.Survey(column)
		if err != nil {
			return nil, err
		} else if parts == nil || parts[0].Step == 0 {
			return nil, overlap.ErrInSeries
		}
		if drawn[i], err = d.Rising(column, parts, len(o.calls)); err != nil {
			return nil, err
		}
		forms[i], given.types = form, append(given.types, pgtype.Int8OID)
	}
	given.sql = w.GivingSerials(st.sql, len(st.description.params), forms)
	if err := s.refresh(given); err != nil {
		return nil, err
	}
	calls := slices.Clone(o.calls)
	for row := range calls {
		var values [][]byte
		for _, serial := range drawn {
			values = append(values, strconv.AppendInt(nil, serial.At(row), 10))
		}
		calls[row].statement, calls[row].Values = given, withTextParams(calls[row].Values, values)
	}
	return calls, nil
}

// withTextParams adds some to the values of a Bind that is known to be well formed.
func withTextParams(values []byte, more [][]byte) []byte {
	f := pgmsg.Fields{Rest: values}
	given, params, results := f.Formats(nil), f.Values(nil), f.Formats(nil)
	formats := make([]int16, len(params)+len(more))
	for i := range params {
		formats[i] = merge.FormatAt(given, i)
	}
	const noFormatsBytes = 2
	return append(pgmsg.AppendFormats(nil, formats), pgmsg.BindValues(append(params, more...), results)[noFormatsBytes:]...)
}
