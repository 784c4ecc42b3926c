package commits

import (
	"time"

	"zoneproof/internal/wire"
)

// keptLife is how long a reply hold outlasts its stream, if its router never ends it. It holds nothing back past its patience.
const keptLife = 3 * time.Second

type keptHold struct {
	hold   *replyHold
	expiry *time.Timer
}

// Keep comes between the Snapshot and the reply of a request that ran a whole statement under a reply hold. That hold then outlasts
// the stream, if the request has succeeded. The router shows nobody the reply until EndKept has been answered, so it is Prompt.
func (s *Stream) Keep(r *wire.Request, standing *wire.Standing, succeeded bool) {
	if r.Cut == nil || !r.Cut.Whole {
		return
	}
	h := s.replyHold.Swap(nil)
	s.kept = h != nil && succeeded
	if !s.kept {
		h.end()
		return
	}
	o := s.order
	standing.Token = h.serial
	o.kept.Store(h.serial, keptHold{h, time.AfterFunc(keptLife, func() { o.endKept(h.serial) })})
}

// Kept reports whether Keep has kept the last request's.
func (s *Stream) Kept() bool { return s.kept }

// EndKept ends such a reply hold. Its answer stands for the request's reply: it must pass the gate, and then Answer.
func (o *Order) EndKept(call *wire.EndKeptHold) wire.HeldReplies {
	if call.Epoch != o.Standing().Commits.Epoch {
		return wire.HeldReplies{}
	}
	return o.endKept(call.Token)
}

func (o *Order) endKept(token uint64) wire.HeldReplies {
	found, ok := o.kept.LoadAndDelete(token)
	if !ok {
		return wire.HeldReplies{}
	}
	kept := found.(keptHold)
	kept.expiry.Stop()
	return kept.hold.end()
}
