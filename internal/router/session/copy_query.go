package session

import (
	"strconv"

	"zoneproof/internal/router/copyrows"
	"zoneproof/internal/router/plan"
)

// copyWriter turns the rows of a query into the data of a COPY TO STDOUT.
type copyWriter struct {
	format copyrows.Format
	quoted []bool
	// empty is what a shard sends for the same COPY of no rows.
	empty  answers
	count  uint64
	values [][]byte
	line   []byte
}

func (s *session) copyQuery(p *plan.Plan) error {
	q, w := p.Copy().Query, &copyWriter{format: p.Copy().Format}
	st := &statement{sql: q.SQL}
	if err := s.refresh(st); err != nil {
		return shifted(err, q.Offset)
	}
	if err := s.describeStatement(st); err != nil {
		return shifted(err, q.Offset)
	}
	var names []string
	for name := range columns(st.description.row) {
		names = append(names, string(name))
	}
	informant, err := s.informant(p)
	if err != nil {
		return err
	}
	if w.empty, err = s.query(informant, q.Empty(names)); err != nil {
		unplaced := *asPgError(err)
		unplaced.Position = 0
		return &unplaced
	}
	w.quoted = q.Quoted(names)
	var formats []int16
	if w.format.Binary {
		formats = []int16{1}
	}
	if err := s.runNested(st, bindValues(nil, formats), w.take); err != nil {
		return shifted(err, q.Offset)
	}
	endCopyOut(&s.out, w.format)
	s.out.tag("COPY " + strconv.FormatUint(w.count, 10))
	return nil
}

func (w *copyWriter) take(client *output, m message) error {
	switch m.kind() {
	case msgRowDescription:
		w.begin(client)
	case msgNotice:
		client.pass(m)
	case msgDataRow:
		if w.count++; w.format.Binary { // whose rows are laid out alike
			client.message(msgCopyData, m.body()...)
			return nil
		}
		w.values = (&fields{rest: m.body()}).values(w.values[:0])
		w.line = w.format.AppendLine(w.line[:0], w.values, w.quoted)
		client.message(msgCopyData, w.line...)
	}
	return nil
}

func (w *copyWriter) begin(client *output) {
	for _, m := range w.empty {
		if m.kind() == msgCopyOutResponse || m.kind() == msgCopyData && !w.format.Binary {
			client.pass(m)
		}
	}
	if w.format.Binary {
		client.message(msgCopyData, []byte(copyrows.BinaryHeader)...)
	}
}
