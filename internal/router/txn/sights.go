package txn

import (
	"slices"

	"zoneproof/internal/wal"
	"zoneproof/internal/wire"
)

// sights has how far a session has seen into each shard's history, so that no replica shows it less (rule 4).
// They are no part of its token, which would otherwise change with each read.
type sights []sight

type sight struct {
	shard    int
	position wal.LSN
	// replica is the Source of the last answer, if a replica gave it. That one never goes back, so it need not wait.
	replica any
}

// after is how far a stream's replica must have replayed.
func (all sights) after(shard int, stream Stream) wal.LSN {
	for _, s := range all {
		if s.shard == shard && stream.OnReplica() && s.replica != stream.Source() {
			return s.position
		}
	}
	return 0
}

// unsettled lists the shards on which a fresh replica may lack something that the session has written or seen.
func (co *Coordinator) unsettled() []int {
	shards := co.tokens.Unsettled(&co.token.Token)
	for _, s := range co.token.sights {
		if s.position > co.fleet.Settled(s.shard) && !slices.Contains(shards, s.shard) {
			shards = append(shards, s.shard)
		}
	}
	return shards
}

// noteSight follows each reply.
func (x *exchange) noteSight(reply *wire.Reply) {
	co, p := x.co, x.part
	now := sight{shard: p.shard, position: max(reply.Durable, reply.Shown)}
	if now.position == 0 || co.Tx.part(p.shard) != p {
		return
	}
	if reply.Shown != 0 {
		now.replica = p.stream.Source()
	}
	if i := slices.IndexFunc(co.token.sights, func(s sight) bool { return s.shard == p.shard }); i >= 0 {
		now.position = max(now.position, co.token.sights[i].position)
		co.token.sights[i] = now
		return
	}
	// Every fresh replica has what is settled.
	co.token.sights = append(slices.DeleteFunc(co.token.sights, func(s sight) bool { return s.position <= co.fleet.Settled(s.shard) }), now)
}
