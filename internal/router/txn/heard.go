package txn

import "time"

// heard bounds when a session last had an answer from each shard (rule 23). It is
// exact for the latest shard only, so that it takes no room for each.
type heard struct {
	shard           int
	latest, earlier time.Time
}

func (h *heard) note(shard int, now time.Time) {
	if shard != h.shard {
		h.shard, h.earlier = shard, h.latest
	}
	h.latest = now
}

// from is no earlier than the shard's last answer.
func (h *heard) from(shard int) time.Time {
	if shard == h.shard {
		return h.latest
	}
	return h.earlier
}
