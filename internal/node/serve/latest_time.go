package serve

import (
	"time"

	"zoneproof/internal/waits"
)

// startTime is the shard's time when a stream came. The zero value knows none.
type startTime struct {
	shards int64
	at     waits.Moment
}

// latestTime is no earlier than any time that the stream has been given, even if the shard's clock has been set back since it came.
func (st *stream) latestTime() int64 {
	var carried int64
	if st.started.at != 0 { // this is read first, and started.at last, so that it is never ahead of a steady clock
		carried = st.started.shards + time.Duration(waits.Now()-st.started.at).Microseconds()
	}
	return max(carried, st.server.clock.now())
}
