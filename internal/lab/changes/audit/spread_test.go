package audit

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/changes"
	"zoneproof/internal/lab/onsale"
)

func TestDigestsFindEachKindOfWrongStream(t *testing.T) {
	honest := []string{
		`insert events "capacity":9,"remaining":9`,
		`insert seats "id":1,"state":"free","performance":0`,
		`update seats "id":1,"state":"held","performance":1`,
		`insert orders "id":1,"attempt":0,"seat_id":1`,
		`update seats "id":1,"state":"sold","performance":1`,
		`insert orders "id":2,"attempt":1,"seat_id":0`,
		`update events "capacity":9,"remaining":8`,
	}
	final := onsale.EventState{Versions: make([]int64, onsale.Registers), Orders: []onsale.Order{{ID: 2, Attempt: 1}, {ID: 1, Seat: 1}}}
	copy(final.Versions, []int64{1, 1})
	verdict := func(lines []string, home int) error {
		replay := newSaleCopy(onsale.Sale{HottestEvent: 7, Events: 1})
		for _, line := range lines {
			f := strings.Fields(line)
			change := changes.Change{Op: changes.Op(f[0]), Table: "public.onsale_" + f[1], After: []byte(`{"event_id":7,` + f[2] + "}")}
			if err := replay.apply(&change); err != nil {
				return err
			}
		}
		return replay.compare(0, []onsale.Digest{final.Digest()}, []int{home})
	}
	require.NoError(t, verdict(honest, 0))
	assert.ErrorContains(t, verdict(honest, 1), "says otherwise")
	assert.ErrorContains(t, verdict(nil, 0), "says otherwise")
	for i, line := range honest {
		assert.Error(t, verdict(slices.Insert(slices.Clone(honest), i, line), 0), "%s came twice", line)
		if !strings.Contains(line, "held") { // a checkout in one statement holds no seat
			assert.Error(t, verdict(slices.Delete(slices.Clone(honest), i, i+1), 0), "%s is missing", line)
		}
	}
	for _, line := range []string{`insert orders "id":3`, `delete orders "id":1`, `update orders "id":1`, `insert seats "id":513`} {
		assert.Error(t, verdict(append(slices.Clone(honest), line), 0), line)
	}
	honest[5] = `insert orders "id":2,"attempt":0,"seat_id":0`
	assert.ErrorContains(t, verdict(honest, 0), "differs from the tables")
}
