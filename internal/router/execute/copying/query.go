package copying

import (
	"strconv"

	"zoneproof/internal/router/copyrows"
	"zoneproof/internal/router/execute/executor"
	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/router/plan"
)

// copyWriter turns the rows of a query into the data of a COPY TO STDOUT.
type copyWriter struct {
	format copyrows.Format
	data   output
	quoted []bool
	// empty is what a shard sends for the same COPY of no rows.
	empty  pgmsg.Answers
	count  uint64
	values [][]byte
	line   []byte
}

// Query runs a COPY TO STDOUT of a query whose rows the router must make.
func Query(s *executor.Env, p *plan.Plan) error {
	q, w := p.Copy().Query, &copyWriter{format: p.Copy().Format}
	row, err := s.Nested.DescribeNested(executor.Query{SQL: q.SQL})
	if err != nil {
		return pgmsg.Shifted(err, q.Offset)
	}
	var names []string
	for name := range pgmsg.Columns(row) {
		names = append(names, string(name))
	}
	if w.empty, err = s.QueryCatalogs(q.Empty(names)); err != nil {
		unplaced := *pgmsg.AsPgError(err)
		unplaced.Position = 0
		return &unplaced
	}
	w.quoted = q.Quoted(names)
	var formats []int16
	if w.format.Binary {
		formats = []int16{1}
	}
	if err := s.Nested.RunNested(executor.Query{SQL: q.SQL, Values: pgmsg.BindValues(nil, formats)}, w.take); err != nil {
		return pgmsg.Shifted(err, q.Offset)
	}
	w.data.end(&s.Out)
	s.Out.Tag("COPY " + strconv.FormatUint(w.count, 10))
	return nil
}

func (w *copyWriter) take(client *pgmsg.Output, m pgmsg.Message) error {
	switch m.Kind() {
	case pgmsg.RowDescription:
		w.begin(client)
	case pgmsg.Notice:
		client.Pass(m)
	case pgmsg.DataRow:
		if w.count++; w.format.Binary { // whose rows are laid out alike
			w.data.row(client, m.Body())
			return nil
		}
		w.values = (&pgmsg.Fields{Rest: m.Body()}).Values(w.values[:0])
		w.line = w.format.AppendLine(w.line[:0], w.values, w.quoted)
		w.data.row(client, w.line)
	}
	return nil
}

func (w *copyWriter) begin(client *pgmsg.Output) {
	for _, m := range w.empty {
		if m.Kind() == pgmsg.CopyOutResponse || m.Kind() == pgmsg.CopyData && !w.format.Binary {
			client.Pass(m)
		}
	}
	w.data = newOutput(w.format)
}
