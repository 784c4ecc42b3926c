package snapshot

import (
	"slices"
	"time"

	"zoneproof/internal/footprint"
	"zoneproof/internal/wire"
)

// Statement makes the requests of one that reads several primaries.
type Statement interface {
	// Snapshot has each of its shards take one, in the place of any earlier one. Each shard must get another
	// request after the last round, which shows that it still had its primary when the last snapshot was taken.
	Snapshot(cut wire.Cut) (Round, error)
	// Observe asks other shards for a reply hold. It leaves out any that doesn't answer within the hold's length.
	Observe(shards []int, cut wire.Cut, rows *footprint.Footprint) ObserverRound
}

// Round is one request to each of some shards, all of which have been answered.
type Round interface {
	Standings() []Standing
	// Follow sends each of those shards a request with no steps.
	Follow(cut wire.Cut, rows *footprint.Footprint) (Round, error)
	// EndReplyHolds ends those that it began, and says for each shard whether its own had lasted.
	EndReplyHolds(patience time.Duration) []wire.HeldReplies
	// Skip ends the statements that have paused, with no effect.
	Skip() error
}

// ObserverRound is a Round outside the client's transaction.
type ObserverRound interface {
	Round
	// Dismiss lets all its shards go. It returns those whose holds had lasted, and whose ends then passed
	// the gate, which shows that no other primary had taken over.
	Dismiss(ended []wire.HeldReplies) (shards []int)
}

// Standing is what a shard has answered. That is nil if it told nothing.
type Standing struct {
	Shard int
	*wire.Standing
}

// still reports whether some requests went to one shard, or to shards with no commit at all since the counts known before.
func still(known map[int]wire.Commits, all []Standing) bool {
	return !slices.ContainsFunc(all, func(s Standing) bool { return s.Shard != all[0].Shard }) ||
		!slices.ContainsFunc(all, func(s Standing) bool { return s.Standing != nil && s.Commits != known[s.Shard] })
}

func anyBroken(all []Standing) bool {
	return slices.ContainsFunc(all, func(s Standing) bool { return s.Standing != nil && s.Broken })
}

// hadStamp reports whether some requests brought one, or an errand that all their nodes have heeded.
func hadStamp(cut *wire.Cut, all []Standing) bool {
	return cut.Stamp != 0 || cut.Errand != nil && !slices.ContainsFunc(all, func(s Standing) bool { return s.Standing == nil || s.Token == 0 })
}

// HighestStamp returns the one that counts, of those that some shards have proposed.
func HighestStamp(all []Standing) (stamp wire.Stamp) {
	for _, s := range all {
		if s.Standing != nil {
			stamp = max(stamp, s.Stamp)
		}
	}
	return stamp
}

// endPatience bounds the wait for the end of a reply hold. Later requests find out what became of a silent shard.
const endPatience = 2 * maxHold

// endReplyHolds follows the last snapshot of a round. It reports whether all its reply holds lasted until then, and
// which shards could tell of a commit that they hid. Neither matters if no shard has committed anything.
func endReplyHolds(known map[int]wire.Commits, round Round) (lasted bool, tellers []int) {
	var tokens uint64
	for _, s := range round.Standings() {
		if s.Standing != nil {
			tokens += s.Token
		}
	}
	lasted = true
	for _, ended := range round.EndReplyHolds(endPatience) {
		lasted, tellers = lasted && ended.Intact && (ended.Tokens == 0 || ended.Tokens == tokens), append(tellers, ended.Tellers...)
	}
	if still(known, round.Standings()) {
		return true, nil
	}
	return lasted, tellers
}
