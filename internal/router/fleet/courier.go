package fleet

import (
	"context"
	"sync"
	"time"

	"zoneproof/internal/wire"
)

// RoundTrip returns the longest to the primaries of some shards, as lately measured. It is zero unless all have one.
func (f *Fleet) RoundTrip(shards []int) (longest time.Duration) {
	for _, shard := range shards {
		l := f.shard(shard).view.Load().primary
		if l == nil {
			return 0
		}
		longest = max(longest, l.conn.RecentRoundTrip(surveyInterval), time.Nanosecond)
	}
	return longest
}

// runErrand begins and ends the holds of another router's cut, if this one is clearly nearer to its shards (rule 20).
// It may stop at any step: the holds then break, and that router tries again.
func (f *Fleet) runErrand(ctx context.Context, e *wire.Errand) {
	if own := f.RoundTrip(e.Shards); own == 0 || own > e.RoundTrip/2 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, e.Patience())
	defer cancel()
	call := wire.RunErrand{Name: e.Name}
	for ; call.Step <= wire.FreeReplies; call.Step++ {
		var asking sync.WaitGroup
		step, answers := call, make([]wire.Answer, len(e.Shards))
		for i, shard := range e.Shards {
			asking.Go(func() { answers[i], _ = f.AskPrimary(ctx, shard, wire.Call{RunErrand: &step}) }) // an error leaves no token
		}
		asking.Wait()
		call.Tokens = 0
		for _, answer := range answers {
			if answer.Token == 0 {
				return
			}
			call.Tokens, call.Stamp = call.Tokens+answer.Token, max(call.Stamp, answer.Stamp)
		}
	}
}
