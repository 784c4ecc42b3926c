package sim

import (
	"slices"

	"zoneproof/internal/node/duty"
	"zoneproof/internal/wire"
)

// answer is a model of the calls of package serve.
func (p *peer) answer(call wire.Call) (answer wire.Answer) {
	w, t := p.node.world, p.node.leads()
	switch {
	case call.Catalog != nil:
		return wire.Answer{Catalog: w.catalog}
	case call.Retry != nil: // the model has no queues, and no router waits for this answer
		return answer
	case t == nil:
		return wire.Answer{Unavailable: true}
	case call.Fence != nil:
		return t.fence(call.Fence.Resolves)
	case call.EndReplyHold != nil:
		if st := p.stream(call.EndReplyHold.Stream); st != nil {
			answer.HeldReplies = st.commits.EndReplyHold()
		}
		return answer
	case call.RunErrand != nil:
		return t.order.RunErrand(t.ctx, call.RunErrand)
	case call.Waiting != nil:
		t.participants.Renew(p, call.Waiting)
		return answer
	case call.Suspend != nil:
		return t.participants.Suspend(p, call.Suspend, t.order)
	case call.Blocks != nil, call.Client != nil: // clients lock keys in order, and are never idle for long
		return answer
	}
	w.work(t.ctx)
	if !t.perform(call, &answer) {
		return wire.Answer{Unavailable: true}
	}
	durable, err := duty.Wait(t.ctx, t.gate)
	if err != nil {
		return wire.Answer{Unavailable: true}
	}
	if answer.Durable = durable; call.Resolve != nil {
		answer.Fate = wire.NotApplied
		log := t.wal()[:durable]
		if i := slices.IndexFunc(log, func(r record) bool { return r.kind == committed && r.tag == call.Resolve.Tag }); i >= 0 {
			answer.Fate, answer.Output = wire.Applied, log[i].output
		}
	}
	if call.EndKeptHold != nil || call.Finish != nil || call.Resolve != nil {
		t.outlastReplyHolds()
	}
	return answer
}

func (t *term) outlastReplyHolds() {
	passed := make(chan struct{})
	t.order.Answer(func() { close(passed) })
	<-passed
}

// perform does what comes before the gate.
func (t *term) perform(call wire.Call, answer *wire.Answer) bool {
	w := t.shard.world
	switch {
	case call.Resolve != nil:
	case call.EndKeptHold != nil:
		answer.HeldReplies = t.order.EndKept(call.EndKeptHold)
	case call.Decide != nil:
		var commit bool
		if commit, answer.Ended = t.decide(*call.Decide); commit {
			*answer = wire.Answer{Fate: wire.Applied}
		} else {
			answer.Fate = wire.NotApplied
		}
		w.tracef("shard %d: %s is proposed %t and decided %t", t.shard.index, call.Decide.GID, call.Decide.Commit, commit)
	case call.Finish != nil:
		d := call.Finish
		if t.order.AwaitTurn(t.ctx, *d) != nil {
			return false
		}
		_ = t.order.Finish(d.GID, func(ended func()) error {
			w.work(t.ctx)
			t.append(record{kind: finished, gid: d.GID, commit: d.Commit})
			w.tracef("shard %d: %s is finished, committed %t", t.shard.index, d.GID, d.Commit)
			ended()
			return nil
		})
		t.participants.Release(d.GID)
	case call.Forget != nil:
		t.append(record{kind: forgotten, gid: call.Forget.GID})
	default:
		w.t.Errorf("the model lacks the call %+v", call)
	}
	return true
}
