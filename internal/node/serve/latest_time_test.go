package serve

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"zoneproof/internal/wire"
)

func TestAReplysTimeOutlastsAClockThatIsSetBack(t *testing.T) {
	s, request := new(Server), &wire.Request{Open: new(wire.Open)}
	earlier, later := newStream(s, nil, request), newStream(s, nil, request)
	earlier.beginRequest(request)
	given := time.Now().Add(-time.Minute).UnixMicro()
	s.clock.ahead.Store(int64(-time.Hour))
	later.beginRequest(request)
	assert.GreaterOrEqual(t, earlier.parcel(nil, wire.Done).Time, given)
	assert.Less(t, later.parcel(nil, wire.Done).Time, given)
}
