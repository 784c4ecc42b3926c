package overlap

import (
	"bytes"
	"maps"
	"slices"
	"strconv"

	"zoneproof/internal/owners"
	"zoneproof/internal/router/execute/executor"
	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/router/txn"
	"zoneproof/internal/wire"
)

const (
	// maxOutputBytes bounds the answers that are held until all are known to stand.
	maxOutputBytes = 16 << 20
	// widest is how many shards work at a time. Each may have wire.WindowBytes waiting in the router.
	widest = 64
)

// division has some statements, by their shards.
type division struct {
	statements []Statement
	shares     map[int]*share
	// bytes counts all their output.
	bytes int
}

// share is the statements of one shard, and the sink of their output.
type share struct {
	whole   *division
	request txn.Request
	// first is the index of the first statement's first step.
	first int
	// ends has that of each statement's last, and rows the count that it must give.
	ends, rows []int

	steps   int
	output  []byte
	answers [][]byte
	// astray says that some statement has given another count.
	astray bool
}

// divide gives each shard's request some steps of the router's own to begin with.
func divide(statements []Statement, own ...wire.Step) *division {
	d := &division{statements: statements, shares: map[int]*share{}}
	for _, st := range statements {
		at := st.Place
		sh := d.shares[at.Shard]
		if sh == nil {
			sh = &share{whole: d, first: len(own)}
			sh.request = txn.Request{
				Steps: slices.Clone(own), Sink: sh, Catalog: at.Catalog, Scope: at.Scope, Key: at.Key,
				Footprint: new(at.Footprint), Basis: &owners.Basis{Map: at.Basis.Map},
			}
			d.shares[at.Shard] = sh
		}
		r := &sh.request
		r.Steps, r.Stores = append(r.Steps, st.Steps...), append(r.Stores, at.Stores...)
		r.Footprint.Add(&at.Footprint)
		r.Basis.Add(&at.Basis.Rows)
		sh.ends, sh.rows = append(sh.ends, len(r.Steps)-1), append(sh.rows, st.Rows)
	}
	return d
}

func (d *division) shards() []int { return slices.Sorted(maps.Keys(d.shares)) }

func (d *division) full() bool { return d.bytes > maxOutputBytes }

// run makes the requests, once a function has finished each.
func (d *division) run(s *executor.Env, finish func(*txn.Request)) error {
	return s.Co.Run(txn.Fan{
		Shards: d.shards(), Width: func() int { return widest },
		Request: func(shard int) txn.Request {
			r := d.shares[shard].request
			finish(&r)
			return r
		},
		After: func(shard int) error {
			if d.shares[shard].astray || d.full() {
				return ErrInSeries
			}
			return nil
		},
	})
}

// answer gives the client their output, in its own order.
func (d *division) answer(s *executor.Env) {
	for _, st := range d.statements {
		sh := d.shares[st.Place.Shard]
		s.Out.Buffer, sh.answers = append(append(s.Out.Buffer, st.Before...), sh.answers[0]...), sh.answers[1:]
	}
	s.Progressed()
}

// Take is that of a [pgmsg.Sink].
func (sh *share) Take(m pgmsg.Message, last bool) {
	step, statement := sh.steps, len(sh.answers)
	if last {
		sh.steps++
	}
	if step < sh.first || statement == len(sh.ends) {
		return
	}
	if sh.whole.bytes += len(m); !sh.whole.full() {
		sh.output = append(sh.output, m...)
	}
	if last && step == sh.ends[statement] {
		rows := sh.rows[statement]
		sh.astray = sh.astray || rows > 0 && !bytes.HasSuffix(m.Body(), []byte(" "+strconv.Itoa(rows)+"\x00"))
		sh.answers, sh.output = append(sh.answers, sh.output), sh.output[len(sh.output):]
	}
}

// Restart is that of a [pgmsg.Sink].
func (sh *share) Restart() { sh.steps, sh.output, sh.answers, sh.astray = 0, nil, nil, false }
