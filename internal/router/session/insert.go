package session

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"slices"
	"strconv"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/router/plan"
	"zoneproof/internal/wire"
)

// maxReturnedBytes bounds the rows that are held to be put in order.
const maxReturnedBytes = 64 << 20

// insertion is an INSERT whose rows belong to several shards. Each runs its share, in
// the order of the shards, and what they return is then put in the order of the rows.
type insertion struct {
	*spread
	shares   map[int]*plan.Share
	returned []returnedRow
	bytes    int
	// own is where the rows of the shard at hand start in returned.
	own int
}

type returnedRow struct {
	place int
	row   message
}

func (s *session) insertAcross(p *plan.Plan, at *place, steps []wire.Step) error {
	in := &insertion{spread: s.newSpread(p, at, steps), shares: p.Divide(steps[0].SQL, at.shards, at.rows)}
	in.sink, in.stepsOn = in, in.shareSteps
	if err := in.run(); err != nil {
		return in.locate(err)
	}
	if in.bytes > maxReturnedBytes {
		return pastLimit("bytes that an INSERT on several shards returns", maxReturnedBytes, "Insert fewer rows at a time, or return fewer columns.")
	}
	slices.SortFunc(in.returned, func(a, b returnedRow) int { return cmp.Compare(a.place, b.place) })
	for _, r := range in.returned {
		s.out.pass(r.row)
		s.out.spill()
	}
	in.complete()
	return nil
}

func (in *insertion) shareSteps(shard int) []wire.Step {
	steps, share := slices.Clone(in.steps), in.shares[shard]
	if in.own = len(in.returned); steps[0].Op == wire.Bind {
		steps[0].ParamTypes, steps[0].Values = in.shareParams(share)
	}
	steps[0].SQL = share.SQL
	return steps
}

// shareParams picks a share's from the parameters that have just routed the statement.
func (in *insertion) shareParams(share *plan.Share) (types []uint32, values []byte) {
	all, results := &in.s.params, in.s.resultFormats
	formats := all.Formats
	if len(formats) > 1 {
		formats = nil
		for _, i := range share.Params {
			formats = append(formats, all.Formats[i])
		}
	}
	values = binary.BigEndian.AppendUint16(appendFormats(nil, formats), uint16(len(share.Params)))
	for _, i := range share.Params {
		size := int32(len(all.Values[i]))
		if all.Values[i] == nil {
			size = -1
		}
		types, values = append(types, all.OIDs[i]), append(binary.BigEndian.AppendUint32(values, uint32(size)), all.Values[i]...)
	}
	if share.Numbered && len(results) > 1 {
		results = append(slices.Clone(results), 0)
	}
	return types, appendFormats(values, results)
}

func appendFormats(dst []byte, formats []int16) []byte {
	dst = binary.BigEndian.AppendUint16(dst, uint16(len(formats)))
	for _, format := range formats {
		dst = binary.BigEndian.AppendUint16(dst, uint16(format))
	}
	return dst
}

func (in *insertion) take(m message, last bool) {
	switch share := in.shares[in.shard]; {
	case m.kind() == msgDataRow:
		if in.bytes += len(m); in.bytes <= maxReturnedBytes {
			in.s.translateRow(in.shard, m, in.place.embedding)
			in.returned = append(in.returned, in.placed(share, m))
		}
	case m.kind() == msgRowDescription && share.Numbered:
		const name = "current_setting\x00"
		in.spread.take(withoutLast(m, len(name)+columnBytes), last)
	default:
		in.spread.take(m, last)
	}
}

func (in *insertion) placed(share *plan.Share, m message) returnedRow {
	if !share.Numbered {
		return returnedRow{share.Rows[min(len(in.returned)-in.own, len(share.Rows)-1)], bytes.Clone(m)}
	}
	const lengthBytes = 4
	values := (&fields{rest: m.body()}).values(nil)
	number := values[len(values)-1]
	place, _ := strconv.Atoi(string(number)) // the share's own text set it
	return returnedRow{place, withoutLast(m, lengthBytes+len(number))}
}

// withoutLast copies a DataRow or RowDescription but for its last column, whose size it is given.
func withoutLast(m message, size int) message {
	m = appendMessage(nil, m.kind(), m[headerBytes:len(m)-size]...)
	binary.BigEndian.PutUint16(m.body(), binary.BigEndian.Uint16(m.body())-1)
	return m
}

func (in *insertion) restart() {
	in.spread.restart()
	in.returned = in.returned[:in.own]
}

// locate gives a shard's error its position in the client's text.
func (in *insertion) locate(err error) error {
	e, ok := errors.AsType[*pgconn.PgError](err)
	if !ok || e.Position == 0 {
		return err
	}
	moved := *e
	moved.Position = in.shares[in.shard].Position(e.Position)
	return &moved
}

// runBulk runs the statements on several shards that are no plain spread.
func (s *session) runBulk(p *plan.Plan, at *place, steps []wire.Step) error {
	switch {
	case p.Divided():
		return s.insertAcross(p, at, steps)
	case p.Concurrent() != nil:
		return s.runConcurrently(p, at, steps[0].SQL)
	case p.Copy().From:
		return s.copyIn(p, at, steps[0].SQL)
	case p.Copy().Query != nil:
		return s.copyQuery(p)
	}
	return s.copyOut(p, at, steps)
}
