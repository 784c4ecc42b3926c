package merge

import (
	"encoding/binary"
	"errors"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgtype"

	"zoneproof/internal/router/plan"
)

const (
	// maxInputBytes bounds the inputs of one execution, and maxSentBytes their copies for one step's shards.
	maxInputBytes = 48 << 20
	maxSentBytes  = 256 << 20
	// A step whose LIMIT allows all its shards fewRows, or with no table and inputs up to fewBytes, runs to its end at once.
	fewRows  = 4096
	fewBytes = 1 << 20
	// partBytes is how much of its groups a step takes at a time.
	partBytes = 8 << 20
)

// run is the state of one execution.
type run struct {
	*Execution
	// gathered has the parameters of the inputs, which are read once, and bytes their size.
	gathered map[*input][][]byte
	bytes    int
}

// Rows is the result of an execution.
type Rows struct {
	next  stream
	rows  []row
	width int
	body  []byte
}

// Run starts an execution.
func (q *Query) Run(x *Execution) (*Rows, error) {
	r := &run{Execution: x, gathered: map[*input][][]byte{}}
	start := func() (stream, error) { return r.start(q.root, x.Formats, true) }
	if q.explain != "" {
		start = func() (stream, error) { return r.explain(q) }
	}
	next, err := start()
	return &Rows{next: next, width: len(x.Fields)}, ownError(err)
}

// Next returns the body of the next DataRow, which lasts until the next call, or nil.
func (r *Rows) Next() (body []byte, err error) {
	if len(r.rows) == 0 {
		if r.rows, err = r.next(); len(r.rows) == 0 {
			return nil, ownError(err)
		}
	}
	r.body = append(binary.BigEndian.AppendUint16(r.body[:0], uint16(r.width)), r.rows[0].values...)
	r.rows = r.rows[1:]
	return r.body, nil
}

// shardsOf returns nil for a step that any shard can run.
func (r *run) shardsOf(st *step) ([]int, error) {
	route, err := st.route.Route(r.Owners, r.Params)
	switch route.Target {
	case plan.AllShards:
		if route.Lookup != nil {
			return r.Shards.Find(route.Lookup, route.AsyncLookup)
		}
		for shard := range r.Owners.Shards() {
			route.Shards = append(route.Shards, shard)
		}
	case plan.OneShard:
		route.Shards = []int{route.Shard}
	case plan.AnyShard:
		if !route.Footprint.Empty() { // it reads reference tables, so its shard must be in the cut
			route.Shards = []int{0}
		}
	default:
	}
	return route.Shards, err
}

// start runs a step, whose columns come in the given formats.
func (r *run) start(st *step, formats []int16, final bool) (stream, error) {
	if st.counts {
		return r.counts(st, formats)
	}
	if st.totals {
		if total, err := r.totals(st, formats); total != nil || err != nil {
			return total, err
		}
	}
	w, err := r.window(st.bounds)
	if err != nil {
		return nil, err
	}
	statement := Statement{SQL: st.sql, Formats: formats, Final: final}
	if st.order != nil {
		keyFormats, err := r.formatsOf(st.order.columns)
		if err != nil {
			return nil, err
		}
		statement.Formats = slices.Concat(formats, keyFormats)
	}
	// What the shards can't do of the window is left to the router.
	pushed, left := w, everything
	if st.mayBeSeveral() {
		pushed, left = w.fromStart(), w
	}
	if st.bounds != nil {
		statement.Params = pushed.params()
	}
	var next stream
	if st.groups != nil {
		next, err = r.inParts(st, statement)
	} else {
		next, err = r.onShards(st, statement, pushed)
	}
	return limited(next, left), err
}

// formatsOf returns the formats in which values must travel to be read back.
func (r *run) formatsOf(columns []column) ([]int16, error) {
	spoiled := func(c column) bool { // no setting shapes an exact text
		return c.asText && c.oid != pgtype.XMLOID && (r.NoArrayNulls || !c.inexact)
	}
	if r.LossyText && slices.ContainsFunc(columns, spoiled) {
		return nil, unsupported("merging arrays across shards is not supported with these settings", LossyTextHint)
	}
	return formatsOf(columns), nil
}

func (r *run) onShards(st *step, statement Statement, w window) (stream, error) {
	m, err := r.scan(st, statement, w)
	if err != nil {
		return nil, err
	}
	return m.next, nil
}

// scan gathers a step's inputs, and starts it on its shards.
func (r *run) scan(st *step, statement Statement, w window) (*merger, error) {
	shards, err := r.shardsWithKeys(st)
	if err != nil || st.keys != nil && len(shards) == 0 {
		return r.newMerger(st, nil), err
	}
	inputs, err := r.inputsOf(st)
	if err != nil {
		return nil, err
	}
	size := 0
	for _, param := range inputs {
		size += len(param)
	}
	if size*len(shards) > maxSentBytes {
		if st.unjoined == nil {
			return nil, ErrTooLarge
		}
		statement.SQL = st.unjoined.sql
		return r.scan(st.unjoined, statement, w)
	}
	statement.Params = slices.Concat(inputs, statement.Params)
	few := !w.ties && w.count <= int64(fewRows/max(len(shards), 1))
	pages, err := r.firstPages(st, shards, statement, few || st.oneRow || shards == nil && size <= fewBytes)
	return r.newMerger(st, pages), err
}

// firstPages keeps no backend if it expects that no shard has a second page.
func (r *run) firstPages(st *step, shards []int, statement Statement, few bool) ([]Page, error) {
	if few {
		return r.Shards.Run(shards, statement, 0)
	}
	rows := min(max(fewRows/max(len(shards), 1), minOffer), firstPageRows)
	hasMore := func(p Page) bool { return p.More }
	if st.wasSmall.Load() {
		if pages, err := r.Shards.Run(shards, statement, rows); !slices.ContainsFunc(pages, hasMore) {
			return pages, err
		}
	}
	pages, err := r.Shards.Open(shards, statement, rows)
	st.wasSmall.Store(err == nil && !slices.ContainsFunc(pages, hasMore))
	return pages, err
}

func (r *run) inputsOf(st *step) (params [][]byte, err error) {
	for _, in := range st.inputs {
		own, err := r.paramsOf(in)
		if err != nil {
			return nil, err
		}
		params = append(params, own...)
	}
	return params, nil
}

func (r *run) paramsOf(in *input) (_ [][]byte, err error) {
	if r.gathered[in] == nil {
		r.gathered[in], err = r.gather(in)
	}
	return r.gathered[in], in.explain(err)
}

// explain disowns an error in data that one PostgreSQL might never have evaluated.
func (in *input) explain(err error) error {
	const cardinality, data = "21", "22"
	e, ok := errors.AsType[*pgconn.PgError](err)
	if !in.early || !ok || !strings.HasPrefix(e.Code, cardinality) && !strings.HasPrefix(e.Code, data) {
		return err
	}
	return unsupported("a part of this query failed when it was run first, on its own: "+e.Message,
		"Across shards, a subquery runs even if the query doesn't need it. Make it valid for all the rows that it reads.")
}

func (r *run) gather(in *input) ([][]byte, error) {
	formats, err := r.formatsOf(in.columns)
	if err != nil {
		return nil, err
	}
	next, err := r.start(in.step, formats, false)
	if err != nil {
		return nil, err
	}
	all := newArrays(in.columns)
	for {
		rows, err := next()
		if len(rows) == 0 {
			r.bytes += all.bytes
			return all.params(), err
		}
		for _, row := range rows {
			all.add(row.values)
		}
		if err := r.keep(r.bytes+all.bytes, maxInputBytes); err != nil {
			return nil, err
		}
	}
}

func (r *run) keep(bytes, limit int) error {
	if bytes > limit {
		return ErrTooLarge
	}
	return r.Shards.Hold(bytes)
}
