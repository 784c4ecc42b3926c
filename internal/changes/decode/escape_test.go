package decode

import (
	"bytes"
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEveryByteIsEscapedWhereverItStandsInAWord(t *testing.T) {
	for _, filler := range []string{"x", " ", "é"} {
		for c := range rune(0x100) {
			for at := range 2*wordBytes + 2 {
				text := string(bytes.Repeat([]byte(filler), at)) + string(c) + string(bytes.Repeat([]byte(filler), 2*wordBytes+1-at))
				var back string
				require.NoError(t, json.Unmarshal(renderString(nil, []byte(text)), &back), "%q", text)
				require.Equal(t, text, back)
			}
		}
	}
}
