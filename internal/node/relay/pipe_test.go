package relay

import (
	"crypto/rand"
	"net"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/wal"
)

func TestWALIsSplitWhereASegmentEnds(t *testing.T) {
	const end = 5 * wal.SegmentBytes
	of := func(start int, data []byte) message {
		m := order.AppendUint32([]byte{typeCopyData}, uint32(4+dataAt+len(data)))
		return slices.Concat(order.AppendUint64(append(m, copyWAL), uint64(start)), []byte("its end and time"), data)
	}
	data := make([]byte, 200)
	_, _ = rand.Read(data)
	for _, before := range []int{8, 104, 192, 200, 208} {
		near, far := net.Pipe()
		go func() {
			_ = newPipe(near).writeBySegment(of(end-before, data))
			_ = near.Close()
		}()
		want := []message{of(end-before, data[:min(before, len(data))])}
		if before < len(data) {
			want = append(want, of(end, data[before:]))
		}
		var got []message
		for from := newPipe(far); ; {
			m, err := from.read()
			if err != nil {
				break
			}
			got = append(got, slices.Clone(m))
		}
		require.Equal(t, want, got)
	}
}
