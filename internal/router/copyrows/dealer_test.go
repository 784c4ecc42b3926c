package copyrows_test

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/router/copyrows"
)

// The tests of package router compare what is dealt with what PostgreSQL reads.

const shards = 3

var formats = []copyrows.Format{
	{Delimiter: ','}, {Delimiter: ',', Header: true}, {Binary: true},
	{CSV: true, Delimiter: ',', Quote: '"', Escape: '"'}, {CSV: true, Delimiter: ',', Quote: '"', Escape: '\\'},
}

func newDealer(f copyrows.Format) *copyrows.Dealer {
	lastByte := func(key []byte) (int, bool) {
		if len(key) == 0 {
			return 0, false
		}
		return int(key[len(key)-1]) % shards, true
	}
	return copyrows.NewDealer(f, copyrows.Key{Column: 1, Columns: 2, Shard: lastByte}, shards, 0)
}

// deal returns each shard's data, or nil if the data is malformed.
func deal(f copyrows.Format, data []byte, size int) (hands []string) {
	d := newDealer(f)
	for piece := range slices.Chunk(data, size) {
		if d.Deal(piece) != nil {
			return nil
		}
	}
	if d.Close() != nil {
		return nil
	}
	for _, hand := range d.Hands {
		if hands = append(hands, ""); hand != nil {
			hands[len(hands)-1] = string(hand.Data)
		}
	}
	return hands
}

func FuzzMessagesMayEndAnywhere(f *testing.F) {
	f.Add([]byte("a,1\r\n\"b\\\"\r\n\",2\r\nc\\,,\\x33\r\n\\.\r\nrest"), uint8(0))
	f.Add([]byte(copyrows.BinaryHeader+"\x00\x02\xff\xff\xff\xff\x00\x00\x00\x017"+copyrows.BinaryTrailer), uint8(2))
	f.Fuzz(func(t *testing.T, data []byte, size uint8) {
		for _, format := range formats {
			require.Equal(t, deal(format, data, len(data)+1), deal(format, data, int(size)+1), "%+v", format)
		}
	})
}

func TestRecentLinesAreRemembered(t *testing.T) {
	const rows = 300_000
	d := newDealer(formats[1])
	require.NoError(t, d.Deal([]byte("header\n")))
	var lines []uint64 // of shard 0's rows
	for i := range rows {
		key := i * i % 7
		if require.NoError(t, d.Deal(fmt.Appendf(nil, "%50s,%d\n", "", key))); key%shards == 0 {
			lines = append(lines, uint64(i+2))
		}
	}
	const inFlight = 20_000
	for i := len(lines) - inFlight; i < len(lines); i++ {
		require.Equal(t, lines[i], d.Hands[0].ClientLine(uint64(i+2)))
	}
}

func TestAQuoteThatIsNeverClosedIsBounded(t *testing.T) {
	d := newDealer(formats[3])
	defer d.Release()
	err := d.Deal([]byte("a,1\n\""))
	for sent := 0; err == nil && sent <= copyrows.MaxRowBytes; sent += 1 << 20 {
		err = d.Deal(bytes.Repeat([]byte(strings.Repeat("x", 1023)+"\n"), 1<<10))
	}
	require.ErrorIs(t, err, copyrows.ErrTooLarge)
	require.EqualValues(t, 2, d.Line())
}

func TestUnfinishedRowsShareABudget(t *testing.T) { synctest.Test(t, shareABudget) }

func shareABudget(t *testing.T) {
	fill := func(d *copyrows.Dealer) (err error) {
		for sent, piece := 0, bytes.Repeat([]byte("x"), 1<<20); err == nil && sent < copyrows.MaxRowBytes*2/3; sent += len(piece) {
			err = d.Deal(piece)
		}
		return err
	}
	first, second, third := newDealer(formats[0]), newDealer(formats[0]), newDealer(formats[0])
	require.NoError(t, fill(first))
	require.ErrorIs(t, fill(second), copyrows.ErrNoRoom)
	first.Release()
	require.NoError(t, fill(third))

	// A row that only trickles gives way, and its COPY fails.
	for range 5 {
		time.Sleep(time.Second)
		require.NoError(t, third.Deal([]byte("x")))
	}
	fourth := newDealer(formats[0])
	defer fourth.Release()
	require.NoError(t, fill(fourth))
	require.ErrorIs(t, third.Deal([]byte("\n")), copyrows.ErrNoRoom)
	require.ErrorIs(t, third.Close(), copyrows.ErrNoRoom)
}
