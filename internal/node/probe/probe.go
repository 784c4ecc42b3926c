// Package probe asks a node for its report, for those who keep no link to it.
package probe

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"

	"zoneproof/internal/link"
	"zoneproof/internal/wire"
)

// Inspect opens a link for one call. It waits for as long as ctx lasts.
func Inspect(ctx context.Context, endpoint *link.Endpoint, address, name string) (*wire.Report, error) {
	raw, err := endpoint.Dial(ctx, address, name, link.Queries)
	if err != nil {
		return nil, err
	}
	conn := link.New(raw)
	defer link.CloseWith(ctx, conn)()
	conn.Send(wire.KindHello, wire.Hello{Run: rand.Uint64(), Attempt: 1})
	conn.Send(wire.KindCall, wire.Call{ID: 1, Inspect: &wire.Inspect{}})
	for {
		frame, err := conn.Receive()
		if err != nil {
			return nil, cmp.Or(ctx.Err(), err)
		}
		if frame.Kind != wire.KindAnswer {
			continue
		}
		var answer wire.Answer
		if err := frame.Decode(&answer); err != nil {
			return nil, err
		}
		if answer.Report == nil {
			return nil, errors.New(cmp.Or(answer.Error, "it has no report yet"))
		}
		return answer.Report, nil
	}
}
