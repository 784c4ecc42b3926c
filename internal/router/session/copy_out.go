package session

import (
	"zoneproof/internal/router/copyrows"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/wire"
)

// The kinds of message that start a COPY.
const (
	msgCopyInResponse  = 'G'
	msgCopyOutResponse = 'H'
)

// copyOut joins the shards' output of a COPY TO STDOUT, so that it has one header and one end.
type copyOut struct {
	*spread
	format copyrows.Format
	// begun says that the shard at hand has sent data.
	begun bool
}

func (s *session) copyOut(p *plan.Plan, at *place, steps []wire.Step) error {
	c := &copyOut{spread: s.newSpread(p, at, steps), format: p.Copy().Format}
	c.sink = c
	if err := c.run(); err != nil {
		return err
	}
	endCopyOut(&s.out, c.format)
	c.complete()
	return nil
}

func endCopyOut(client *output, f copyrows.Format) {
	if f.Binary {
		client.message(msgCopyData, []byte(copyrows.BinaryTrailer)...)
	}
	client.message(msgCopyDone)
}

func (c *copyOut) take(m message, last bool) {
	switch m.kind() {
	case msgCopyOutResponse:
		if c.begun = false; c.first {
			c.s.out.pass(m)
		}
	case msgCopyData:
		if data := c.trim(m.body()); len(data) > 0 {
			c.s.out.message(msgCopyData, data...)
		}
		c.begun = true
	case msgCopyDone:
	default:
		c.spread.take(m, last)
	}
}

// trim relies on PostgreSQL sending a message for each row. The binary header
// shares that of the first row, or else the trailer's.
func (c *copyOut) trim(data []byte) []byte {
	if !c.format.Binary {
		if c.format.Header && !c.begun && !c.first {
			return nil
		}
		return data
	}
	header := 0
	if !c.begun {
		header = len(copyrows.BinaryHeader)
	}
	if string(data[header:]) == copyrows.BinaryTrailer {
		data = data[:header]
	}
	if c.first {
		return data
	}
	return data[header:]
}
