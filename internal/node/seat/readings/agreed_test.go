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
		least, most := in.Agreed()
		require.WithinDuration(t, time.Now().Add(min(c.first, 0)), least, time.Minute, "of two clocks, either may be right")
		require.WithinDuration(t, time.Now().Add(max(c.first, 0)), most, time.Minute)
		in.NoteEcho(2, time.Millisecond, time.Now().Add(c.second).UnixMicro())
		least, most = in.Agreed()
		require.Equal(t, least, most)
		require.WithinDuration(t, time.Now().Add(c.want), most, time.Minute)
	}
}
