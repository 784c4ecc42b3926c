package readings

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOneWrongClockDoesNotChangeTheAgreedTime(t *testing.T) {
	for _, c := range []struct{ first, second, want time.Duration }{
		{time.Hour, 0, 0}, {-time.Hour, 0, 0}, {-time.Hour, -time.Hour, -time.Hour}, {time.Hour, time.Hour, time.Hour},
	} {
		var in Instruments
		in.NoteEcho(1, time.Millisecond, time.Now().Add(c.first).UnixMicro())
		require.WithinDuration(t, time.Now().Add(max(c.first, 0)), in.Agreed(), time.Minute, "of two clocks, the later counts")
		in.NoteEcho(2, time.Millisecond, time.Now().Add(c.second).UnixMicro())
		require.WithinDuration(t, time.Now().Add(c.want), in.Agreed(), time.Minute)
	}
}
