package draw

import (
	"zoneproof/internal/router/emulate/sequence"
	"zoneproof/internal/router/execute/executor"
	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/terse"
	"zoneproof/internal/wire"
)

// ErrIDsInTrigger refuses values that cannot be drawn beforehand.
var ErrIDsInTrigger = pgmsg.Unsupported("storing rows on several shards is not supported if a BEFORE trigger calls nextval or uuidv7",
	"Its values would not rise in the order of the rows. Make the call a column's default, or store the rows of one key at a time.")

var errTooManyValues = pgmsg.PastLimit("bytes of volatile values, such as uuidv7(), for rows of several shards", sequence.MaxComputedBytes,
	"Insert fewer rows at a time, or use COPY.")

const valuesPortal = "zoneproof count"

// Computer has one shard compute the values of a statement that [plan.Computed] describes.
type Computer struct {
	Drawer
	// like is a step that runs the statement.
	like wire.Step
	// nested says that they do more than draw. They are then a statement of the client's transaction, and go where its plan says.
	nested bool
}

// NewComputer picks the shard.
func NewComputer(d Drawer, what *plan.Computed, like wire.Step) Computer {
	c := Computer{Drawer: d, like: like, nested: !what.OnlyDraws()}
	if c.Shards = d.Shards[:1]; what.AtHome && !c.nested {
		c.Shards = []int{0}
		c.Outside = c.Outside || !d.Env.Tx.HasPart(0) // no rollback undoes a draw, so it needs no part
	}
	c.Outside = c.Outside && d.Env.RunsApart(what)
	return c
}

// Forms returns the defaults of those columns that have one.
func (c Computer) Forms(columns []string) ([]string, []sequence.Form, error) {
	if len(columns) == 0 {
		return nil, nil, nil
	}
	answers, err := c.Ask(c.Shards, wire.Step{Op: wire.Query, SQL: sequence.FormsQuery(c.Table, columns)})
	if err != nil {
		return nil, nil, err
	}
	return sequence.ParseForms(columns, answers[0].Rows()[0])
}

// Texts returns the SQL of some columns' defaults. An identity has none.
func (c Computer) Texts(columns []string) (map[string]string, error) {
	found, forms, err := c.Forms(columns)
	if err == nil && len(found) < len(columns) {
		return nil, sequence.ErrUnordered
	}
	texts := map[string]string{}
	for i, form := range forms {
		texts[found[i]] = "CAST(" + form.SQL + " AS " + form.Type + ")"
	}
	return texts, err
}

// Compute returns the columns of a query. Values are those of its Bind.
func (c Computer) Compute(sql string, types []uint32, values []byte, held *executor.Holding) ([][][]byte, error) {
	var computed sequence.Computed
	err := terse.Choose(c.nested, c.runNested, c.draw)(executor.Query{SQL: sql, Types: types, Values: values}, &computed)
	if computed.Full() {
		return nil, errTooManyValues
	}
	for _, notice := range computed.Notices {
		c.Env.Out.Pass(notice)
	}
	if err != nil {
		return nil, sequence.Reword(err)
	}
	const copies = 4 // the values, their slices, their SQL and one shard's statement
	return computed.Columns, c.Env.Hold(held, held.Bytes()+copies*computed.Bytes)
}

func (c Computer) draw(q executor.Query, into *sequence.Computed) error {
	bind := c.like
	bind.Op, bind.SQL, bind.ParamTypes, bind.Values, bind.Portal, bind.Sequences = wire.Bind, q.SQL, q.Types, q.Values, valuesPortal, nil
	run := wire.Step{Op: wire.Execute, Portal: valuesPortal, Flags: bind.Flags, Sequences: c.Sequences}
	r := c.request(into, bind, run, executor.CloseStep(valuesPortal))
	r.Full = into.Full
	return c.Env.RunOn(c.Shards[0], r)
}

func (c Computer) runNested(q executor.Query, into *sequence.Computed) error {
	defer c.Env.Tx.InBlockAwhile()() // the transaction goes on after it
	return c.Env.Nested.RunNested(q, func(_ *pgmsg.Output, m pgmsg.Message) error {
		if into.Take(m, false); into.Full() {
			return errTooManyValues
		}
		return nil
	})
}
