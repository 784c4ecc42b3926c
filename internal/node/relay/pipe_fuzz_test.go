package relay

import (
	"bufio"
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

// FuzzPipe checks that any bytes split into whole messages, in order.
func FuzzPipe(f *testing.F) {
	f.Add([]byte(newMessage(typeCopyData, 1, 2)))
	f.Add([]byte{typeError, 0, 0, 0, 3})
	f.Fuzz(func(t *testing.T, data []byte) {
		p := &pipe{reader: bufio.NewReader(bytes.NewReader(data))}
		for m, err := p.read(); err == nil; m, err = p.read() {
			require.Equal(t, data[:len(m)], []byte(m))
			require.False(t, m.saysGone() && m.isCopy(copyWAL, 1))
			data = data[len(m):]
		}
	})
}
