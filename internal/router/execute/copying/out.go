package copying

import (
	"zoneproof/internal/router/copyrows"
	"zoneproof/internal/router/execute/executor"
	"zoneproof/internal/router/execute/reference"
	"zoneproof/internal/router/execute/scatter"
	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/router/txn"
	"zoneproof/internal/wire"
)

// copyOut joins the shards' output of a COPY TO STDOUT, so that it has one header and one end.
type copyOut struct {
	*scatter.Spread
	client *pgmsg.Output
	format copyrows.Format
	data   output
	// begun has the shards that have sent data. One with no rows may send its first only after its triggers.
	begun map[int]bool
}

// To runs a COPY TO STDOUT that each shard can run alone.
func To(s *executor.Env, p *plan.Plan, at *txn.Place, steps []wire.Step) error {
	c := &copyOut{Spread: scatter.New(s, p, at, steps), client: &s.Out, format: p.Copy().Format, begun: map[int]bool{}}
	c.Divert(c)
	if err := c.Run(); err != nil {
		return err
	}
	if err := reference.Update(s, p); err != nil {
		return err
	}
	c.data.end(&s.Out)
	c.Complete()
	return nil
}

func (c *copyOut) Take(m pgmsg.Message, last bool) {
	switch m.Kind() {
	case pgmsg.CopyOutResponse:
		if delete(c.begun, c.Shard()); c.First() {
			clear(c.begun)
			c.data = newOutput(c.format)
			c.client.Pass(m)
		}
	case pgmsg.CopyData:
		if row := c.trim(m.Body()); len(row) > 0 {
			c.data.row(c.client, row)
		}
		c.begun[c.Shard()] = true
	case pgmsg.CopyDone:
	default:
		c.Spread.Take(m, last)
	}
}

// trim relies on PostgreSQL sending a message for each row.
func (c *copyOut) trim(data []byte) []byte {
	if !c.format.Binary {
		if c.format.Header && !c.begun[c.Shard()] && !c.First() {
			return nil
		}
		return data
	}
	if !c.begun[c.Shard()] {
		data = data[len(copyrows.BinaryHeader):]
	}
	if string(data) == copyrows.BinaryTrailer {
		return nil
	}
	return data
}
