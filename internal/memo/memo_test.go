package memo

import (
	"crypto/sha256"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestTextsThatShareASlotKeepTheirOwnValues(t *testing.T) {
	var table Table[string]
	var texts Texts
	var users sync.WaitGroup
	for range 4 {
		users.Go(func() {
			var buffer []byte
			for i := range int64(16 * slots) {
				buffer = strconv.AppendInt(buffer[:0], i%(4*slots), 36)
				assert.Equal(t, strings.ToUpper(string(buffer)), table.Get(texts.Of(buffer), strings.ToUpper))
			}
		})
	}
	users.Wait()
}

func TestATextOfAnyLengthIsWorkedOutOnce(t *testing.T) {
	var table Table[string]
	long := strings.Repeat("x", maxTextBytes)
	digest := sha256.Sum256([]byte(long + "b"))
	for _, text := range []string{long, long + "a", long + "b", string(digest[:])} {
		calls := 0
		for range 3 {
			assert.Equal(t, text, table.Get(text, func(text string) string { calls++; return text }))
		}
		assert.Equal(t, 1, calls)
	}
}
