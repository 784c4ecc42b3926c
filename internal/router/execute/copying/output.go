package copying

import (
	"zoneproof/internal/router/copyrows"
	"zoneproof/internal/router/pgmsg"
)

// output divides the data of a COPY TO STDOUT into messages as PostgreSQL does, which drivers that read it row by row
// rely on. Each row has one. The binary header shares that of the first row, or else the trailer's.
type output struct {
	// header and trailer are what is yet to be sent.
	header, trailer string
}

func newOutput(f copyrows.Format) output {
	if f.Binary {
		return output{copyrows.BinaryHeader, copyrows.BinaryTrailer}
	}
	return output{}
}

func (o *output) row(client *pgmsg.Output, data []byte) {
	if o.header != "" {
		data, o.header = append([]byte(o.header), data...), ""
	}
	client.Message(pgmsg.CopyData, data...)
}

func (o *output) end(client *pgmsg.Output) {
	if o.trailer != "" {
		o.row(client, []byte(o.trailer))
	}
	client.Message(pgmsg.CopyDone)
}
