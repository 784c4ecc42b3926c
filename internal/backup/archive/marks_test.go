package archive

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/node/duty"
	"zoneproof/internal/wal"
)

// twoClocks is a seat that has heard only one peer, whose clock is an hour ahead.
type twoClocks struct{ Seat }

func (twoClocks) AgreedTime() (least, most time.Time) { return time.Now(), time.Now().Add(time.Hour) }

func (twoClocks) NextRound(context.Context, duty.Primary) (wal.LSN, error) { return 1, nil }

type freshReplica struct{ duty.Replica }

func (freshReplica) Lag() time.Duration { return 0 }
func (freshReplica) Readable() bool     { return true }
func (freshReplica) Durable() wal.LSN   { return 1 }

func TestTheFasterOfTwoClocksPostdatesNoCommit(t *testing.T) {
	a := &Archive{Seat: twoClocks{}}
	a.markAs(freshReplica{})
	primarys, err := (&term{Archive: a}).nextMark(t.Context())
	require.NoError(t, err)
	for _, m := range []mark{primarys, a.marks.list[0]} {
		require.WithinDuration(t, time.Now(), m.until, time.Minute)
		require.WithinDuration(t, time.Now().Add(time.Hour), m.by, time.Minute)
	}
}
