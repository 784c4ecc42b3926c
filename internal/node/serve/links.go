package serve

import (
	"context"
	"time"

	"zoneproof/internal/chans"
	"zoneproof/internal/wire"
)

const attemptPoll = 5 * time.Millisecond

// outlastAttempt waits until no earlier link of the router's run has a stream that could still commit
// under a tag (rule 12). It reports whether that came before ctx ended. Nothing else waits
// for those streams, since a backend can take minutes to heed its signal.
func (p *peer) outlastAttempt(ctx context.Context, tag wire.Tag) bool {
	for _, st := range p.earlierStreams() {
		st.mu.Lock()
		same := st.lastTag == tag
		st.mu.Unlock()
		for same && st.peer.stream(st.id) != nil {
			if !chans.Sleep(ctx, attemptPoll) {
				return false
			}
		}
	}
	return true
}

func (p *peer) earlierStreams() (all []*stream) {
	p.server.mu.Lock()
	defer p.server.mu.Unlock()
	for other := range p.server.peers {
		if other.hello.Run == p.hello.Run && other.hello.Attempt < p.hello.Attempt {
			all = other.appendStreams(all)
		}
	}
	return all
}
