package insert

import (
	"slices"
	"strconv"

	"zoneproof/internal/router/emulate/sequence"
	"zoneproof/internal/router/execute/draw"
	"zoneproof/internal/router/execute/executor"
	"zoneproof/internal/router/merge"
	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/waits"
	"zoneproof/internal/wire"
)

// drawSerials returns no values if the shards are to draw their own.
func (in *insertion) drawSerials() (drawn plan.Drawn, err error) {
	serials := in.plan.Serials()
	if serials == nil || len(in.place.Shards) < 2 && !serials.Computed.AtHome {
		return drawn, nil
	}
	d := in.drawer()
	d.Table = serials.Table
	rows, width, err := in.measure(d)
	spread := len(in.place.Shards) > 1 && rows > 1
	if err != nil || rows == 0 || !spread && !serials.Computed.AtHome {
		return drawn, err
	}
	if d.Outside && in.steps[0].Drawn == nil { // or else the transaction has the table's lock by now
		in.steps[0].Drawn = &wire.Drawn{Table: serials.Qualified, At: waits.Now()}
	}
	drawn = plan.Drawn{Columns: map[string]*plan.Serial{}, Width: width}
	if serials.Computed.InTrigger && spread {
		return drawn, draw.ErrIDsInTrigger
	}
	if serials.Computed.Any() {
		err = in.computeValues(d, rows, &drawn)
	}
	if err != nil || !spread {
		return drawn, err
	}
	return drawn, drawColumns(d, serials, rows, drawn)
}

// drawer leaves a transaction that has done nothing as it is, if the values allow, so that it can still start over.
func (in *insertion) drawer() draw.Drawer {
	serials := in.plan.Serials()
	outside := in.s.Tx.Untouched() && (serials == nil || in.s.RunsApart(&serials.Computed))
	d := draw.Drawer{Env: in.s, Catalog: in.place.Catalog, Shards: in.place.Shards, Sequences: in.plan.Sequences, Outside: outside, Scope: wire.ManyShards}
	if !d.Outside {
		in.s.Tx.Use(in.place)
	}
	return d
}

// drawColumns adds the values that come from the parts of all the statement's shards.
func drawColumns(d draw.Drawer, serials *plan.Serials, rows int, drawn plan.Drawn) error {
	done := func(column string) bool {
		return serials.Gives(column, drawn.Width) || serials.ByCell(column) || drawn.Columns[column] != nil
	}
	if slices.ContainsFunc(serials.InCode, func(column string) bool { return !done(column) }) {
		return draw.ErrSerialsInCode
	}
	for _, column := range serials.Columns {
		if done(column) {
			continue
		}
		switch parts, form, err := d.Survey(column); {
		case err != nil:
			return err
		case parts == nil:
		case serials.Unordered || parts[0].Step == 0:
			return sequence.ErrUnordered
		default:
			values, err := d.Rising(column, parts, rows)
			if drawn.Columns[column] = (&plan.Serial{Form: form, Values: values}); err != nil {
				return err
			}
		}
	}
	return nil
}

const countPortal = "zoneproof count"

// measure has PostgreSQL accept the statement, and counts the source's rows. If that is a query, it also counts its columns.
func (in *insertion) measure(d draw.Drawer) (rows, width int, err error) {
	switch counted, err := in.askSource(d, in.plan.Counter(in.steps[0].SQL)); {
	case err != nil:
		return 0, 0, err
	case counted == nil:
		return in.plan.ListedRows(), 0, nil
	default:
		rows, err = strconv.Atoi(string(counted[0][0]))
		return rows, len(counted[0]) - 1, err
	}
}

// askSource has PostgreSQL accept the statement, and returns the rows of a query that is made of its source, unless that is nil.
func (in *insertion) askSource(d draw.Drawer, query *plan.Share) ([][][]byte, error) {
	whole := in.steps[0]
	if _, err := d.Ask(in.place.Shards[:1], wire.Step{Op: wire.Describe, SQL: whole.SQL, ParamTypes: whole.ParamTypes}); err != nil || query == nil {
		return nil, err
	}
	return in.askFirst(d, query)
}

// askFirst returns a query's rows on the first of the statement's shards.
func (in *insertion) askFirst(d draw.Drawer, query *plan.Share) ([][][]byte, error) {
	types, values := in.textBinding(query)
	bind := wire.Step{Op: wire.Bind, SQL: query.SQL, ParamTypes: types, Values: values, Portal: countPortal}
	answers, err := d.Ask(in.place.Shards[:1], bind, wire.Step{Op: wire.Execute, Portal: countPortal}, executor.CloseStep(countPortal))
	if err != nil {
		return nil, merge.Unplaced(err)
	}
	return answers[0].Rows(), nil
}

// textBinding returns what to bind to a query that is made of the statement's parts, for rows as text.
func (in *insertion) textBinding(query *plan.Share) (types []uint32, values []byte) {
	if in.steps[0].Op != wire.Bind {
		return nil, pgmsg.BindValues(nil, nil)
	}
	types, values = in.shareParams(query)
	values, _ = pgmsg.CutResultFormats(values)
	return types, pgmsg.AppendFormats(values, nil)
}

// computeValues adds to an INSERT's drawn values those that one backend must compute.
func (in *insertion) computeValues(d draw.Drawer, rows int, drawn *plan.Drawn) error {
	serials := in.plan.Serials()
	what := &serials.Computed
	if !what.OnlyDraws() {
		in.keepBinding()
		if err := in.s.Co.ConfirmMap(&in.place.Basis); err != nil { // while it can still start over
			return err
		}
	}
	c := draw.NewComputer(d, what, in.steps[0])
	columns, forms, err := c.Forms(slices.DeleteFunc(slices.Clone(what.Columns), func(name string) bool {
		return serials.Lists(name, drawn.Width) || serials.ByCell(name)
	}))
	switch {
	case err != nil:
		return err
	case what.Unordered && len(columns)+len(what.Cells)+len(what.Outputs)+len(serials.Mixed()) > 0:
		return sequence.ErrUnordered
	}
	if err := in.computeSource(c, drawn); err != nil || columns == nil {
		return err
	}
	values, err := c.Compute(sequence.ValuesQuery(forms, rows, sequence.AsText), nil, pgmsg.BindValues(nil, nil), &in.held)
	for i, texts := range values {
		drawn.Columns[columns[i]] = &plan.Serial{Form: plan.SerialForm{Type: forms[i].Type}, Texts: texts}
	}
	return err
}

// keepBinding comes before a nested statement, which takes over the memory of the client's parameters and formats.
func (in *insertion) keepBinding() {
	in.params = &plan.Params{Values: slices.Clone(in.params.Values), Formats: slices.Clone(in.params.Formats), OIDs: slices.Clone(in.params.OIDs)}
	in.formats = slices.Clone(in.formats)
}

// computeSource is for the expressions in its VALUES or its SELECT.
func (in *insertion) computeSource(c draw.Computer, drawn *plan.Drawn) error {
	what, sql := &in.plan.Serials().Computed, in.steps[0].SQL
	ask := func(query *plan.Share) ([][][]byte, error) {
		types, values := in.textBinding(query)
		return c.Compute(query.SQL, types, values, &in.held)
	}
	switch {
	case what.Cells != nil || len(in.plan.Serials().Mixed()) > 0:
		defaults, err := c.Texts(in.plan.Serials().Mixed())
		if err != nil {
			return err
		}
		query, cells := in.plan.CellsQuery(sql, defaults)
		values, err := ask(query)
		if err != nil {
			return err
		}
		drawn.Cells = map[[2]int][]byte{}
		for i, at := range cells {
			drawn.Cells[at] = values[0][i]
		}
	case what.Outputs != nil:
		values, err := ask(in.plan.OutputsQuery(sql))
		if err != nil {
			return err
		}
		drawn.Outputs = map[int]*plan.Serial{}
		for i, place := range what.Outputs {
			drawn.Outputs[place] = &plan.Serial{Form: plan.SerialForm{Type: string(values[2*i+1][0])}, Texts: values[2*i]}
		}
	}
	return nil
}
