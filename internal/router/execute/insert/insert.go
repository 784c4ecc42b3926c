package insert

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"slices"
	"strconv"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/pgsql"
	"zoneproof/internal/router/execute/executor"
	"zoneproof/internal/router/execute/scatter"
	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/router/txn"
	"zoneproof/internal/wire"
)

// maxReturnedBytes bounds the rows that are held to be put in order.
const maxReturnedBytes = 64 << 20

// insertion is an INSERT whose rows belong to several shards. Each runs its share, in
// the order of the shards, and what they return is then put in the order of the rows.
type insertion struct {
	s       *executor.Env
	plan    *plan.Plan
	place   *txn.Place
	steps   []wire.Step
	spread  *scatter.Spread
	params  *plan.Params
	formats []int16

	shares   map[int]*plan.Share
	returned []returnedRow
	bytes    int
	// held is for the values that were computed beforehand.
	held executor.Holding
}

// own is where the rows of the shard at hand start in returned. Each earlier shard has returned all that it counted, or none.
func (in *insertion) own() int { return min(int(in.spread.Total()), len(in.returned)) }

type returnedRow struct {
	place int
	row   pgmsg.Message
}

// Run is given the values that have just routed the statement, and the formats that the client wants.
func Run(s *executor.Env, p *plan.Plan, at *txn.Place, steps []wire.Step, params *plan.Params, formats []int16) error {
	in := &insertion{s: s, plan: p, place: at, steps: steps, params: params, formats: formats}
	defer in.held.Free()
	turns, err := in.findTurns()
	if err != nil {
		return err
	}
	drawn, err := in.drawSerials()
	if err != nil {
		return err
	}
	in.spread = scatter.New(s, p, at, steps)
	in.spread.Divert(in)
	in.spread.TakeTurns(turns)
	in.spread.StepsOn(in.shareSteps)
	in.shares = p.Divide(steps[0].SQL, at.Basis.Map, at.Shards, at.Rows, drawn, turns)
	if err := in.spread.Run(); err != nil {
		return in.locate(err)
	}
	if in.bytes > maxReturnedBytes {
		return pgmsg.PastLimit("bytes that an INSERT on several shards returns", maxReturnedBytes, "Insert fewer rows at a time, or return fewer columns.")
	}
	slices.SortFunc(in.returned, func(a, b returnedRow) int { return cmp.Compare(a.place, b.place) })
	for _, r := range in.returned {
		s.Out.Pass(r.row)
		s.Out.Spill()
	}
	in.spread.Complete()
	return nil
}

func (in *insertion) shareSteps(shard int) []wire.Step {
	steps, share := slices.Clone(in.steps), in.shares[shard]
	if shard == in.place.Shards[0] { // the statement may be starting over
		in.returned, in.bytes = nil, 0
	}
	if steps[0].Op == wire.Bind {
		steps[0].ParamTypes, steps[0].Values = in.shareParams(share)
	}
	steps[0].SQL = share.Text()
	return steps
}

// shareParams picks a share's from the parameters that have just routed the statement.
func (in *insertion) shareParams(share *plan.Share) (types []uint32, values []byte) {
	all, results := in.params, in.formats
	formats := all.Formats
	if len(formats) > 1 {
		formats = nil
		for _, i := range share.Params {
			formats = append(formats, all.Formats[i])
		}
	}
	values = binary.BigEndian.AppendUint16(pgmsg.AppendFormats(nil, formats), uint16(len(share.Params)))
	for _, i := range share.Params {
		types, values = append(types, all.OIDs[i]), pgsql.AppendValue(values, all.Values[i])
	}
	if share.Numbered && len(results) > 1 {
		results = append(slices.Clone(results), 0)
	}
	return types, pgmsg.AppendFormats(values, results)
}

func (in *insertion) Take(m pgmsg.Message, last bool) {
	switch share := in.shares[in.spread.Shard()]; {
	case m.Kind() == pgmsg.DataRow:
		if in.bytes += len(m); in.bytes <= maxReturnedBytes {
			in.returned = append(in.returned, in.placed(share, m))
		}
	case m.Kind() == pgmsg.RowDescription && share.Numbered:
		const name = "current_setting\x00"
		in.spread.Take(withoutLast(m, len(name)+pgmsg.ColumnBytes), last)
	default:
		in.spread.Take(m, last)
	}
}

func (in *insertion) placed(share *plan.Share, m pgmsg.Message) returnedRow {
	if !share.Numbered {
		return returnedRow{share.Rows[min(len(in.returned)-in.own(), len(share.Rows)-1)], bytes.Clone(m)}
	}
	const lengthBytes = 4
	values := (&pgmsg.Fields{Rest: m.Body()}).Values(nil)
	number := values[len(values)-1]
	place, _ := strconv.Atoi(string(number)) // the share's own text set it
	return returnedRow{place, withoutLast(m, lengthBytes+len(number))}
}

// withoutLast copies a DataRow or RowDescription but for its last column, whose size it is given.
func withoutLast(m pgmsg.Message, size int) pgmsg.Message {
	m = pgmsg.AppendMessage(nil, m.Kind(), m[pgmsg.HeaderBytes:len(m)-size]...)
	binary.BigEndian.PutUint16(m.Body(), binary.BigEndian.Uint16(m.Body())-1)
	return m
}

func (in *insertion) Restart() {
	in.spread.Restart()
	in.returned = in.returned[:in.own()]
}

// locate gives a shard's error its position in the client's text.
func (in *insertion) locate(err error) error {
	e, ok := errors.AsType[*pgconn.PgError](err)
	if !ok || e.Position == 0 {
		return err
	}
	moved := *e
	moved.Position = in.shares[in.spread.Shard()].Position(e.Position)
	return &moved
}
