package serve

import (
	"context"
	"slices"

	"zoneproof/internal/node/duty"
	"zoneproof/internal/wire"
)

const reasonFenced = "its session has moved to another router"

// refuseFenced comes once the stream is listed with the request's tag. So either it sees a fence, or that sees the stream.
func (j arrival) refuseFenced() {
	if j.server.resolver.fences.Bars(j.Request) {
		j.refuse(wire.Aborted, reasonFenced)
	}
}

func (r *resolver) answerFence(ctx context.Context, call *wire.Fence) wire.Answer {
	if now, _ := r.server.config.Seat.Current(); now.Primary != nil {
		if answer, err := r.fence(ctx, now.Primary, call.Resolves); err == nil {
			return answer
		}
	}
	return wire.Answer{Unavailable: true}
}

// fence says whether some commits of other routers were applied, once those that were not never can be (rule 12).
func (r *resolver) fence(ctx context.Context, primary duty.Primary, asked []wire.Resolve) (answer wire.Answer, err error) {
	seeds := map[wire.Seed]bool{}
	for _, one := range asked {
		seeds[one.Tag.Claim().Seed()] = true
		r.fences.Add(one.Tag.Claim().Seed())
	}
	r.server.publish()
	open := slices.DeleteFunc(r.server.streams(), func(st *stream) bool {
		st.mu.Lock()
		defer st.mu.Unlock()
		return st.lastTag == wire.Tag{} || !seeds[st.lastTag.Claim().Seed()]
	})
	abortAll(open, reasonFenced)
	if err := pollWhile(ctx, func() bool {
		return slices.ContainsFunc(open, func(st *stream) bool { return st.peer.stream(st.id) != nil })
	}); err != nil {
		return answer, err
	}
	if !slices.ContainsFunc(asked, func(one wire.Resolve) bool { return one.Since != 0 }) && primary.Leads() {
		return wire.Answer{Findings: make([]wire.Finding, len(asked))}, nil // with no search, it shows no WAL
	}
	durable, err := duty.Wait(ctx, primary)
	for i := 0; i < len(asked) && err == nil; i++ {
		var found wire.Answer
		var shape wire.Shape
		if since := asked[i].Since; since != 0 && durable-min(since, durable) <= wire.MaxSearchBytes {
			found, shape, err = r.searchTag(ctx, primary, &asked[i], durable)
		}
		answer.Durable = max(answer.Durable, found.Durable)
		answer.Findings = append(answer.Findings, wire.Finding{Fate: found.Fate, Shape: shape, Output: found.Output, Time: found.Time})
	}
	return answer, err
}
