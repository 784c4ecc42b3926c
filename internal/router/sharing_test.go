package router_test

import (
	"math/rand/v2"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/dev"
	"zoneproof/internal/topology"
)

// The readers' router is in the primary's zone, so only a read that joins another can beat the round trip.
func TestSharedReadsGiveEachSessionItsOwnAnswer(t *testing.T) {
	const roundTrip, readers, enough = 20 * time.Millisecond, 12, 100
	f := newFixture(t, dev.Options{Routers: topology.Zones, RTT: roundTrip})
	primary, err := f.AwaitPrimary(t.Context(), 0, 0)
	require.NoError(t, err)
	router := int(primary.Zone[0] - 'a')

	var sale atomic.Pointer[[2]string] // the last value, and its token
	writer := f.session(t, router)
	sell := func() {
		n := writer.must("UPDATE t SET n = n + 1 WHERE k = KA RETURNING n")
		sale.Store(&[2]string{n, writer.conn.ParameterStatus("zoneproof.token")})
	}
	sell()

	var joined atomic.Int64
	deadline := time.Now().Add(patience)
	over := func() bool { return joined.Load() >= enough || time.Now().After(deadline) || t.Failed() }
	var running sync.WaitGroup
	for i := range readers {
		tenant := strconv.Itoa(i % 2)
		c := f.session(t, router, "zoneproof.read_from=replica", "app.tenant="+tenant)
		number := func(sql string) (n int64) {
			began := time.Now()
			n, err := strconv.ParseInt(c.must(sql+" FROM t WHERE k = KA"), 10, 64)
			if assert.NoError(t, err); time.Since(began) < roundTrip {
				joined.Add(1)
			}
			return n
		}
		running.Go(func() {
			for !over() {
				last := sale.Load()
				time.Sleep(rand.N(roundTrip))
				c.must("SET zoneproof.token = '" + last[1] + "'")
				written, _ := strconv.ParseInt(last[0], 10, 64)
				assert.GreaterOrEqual(t, number("SELECT n"), written, "a token's write is missing")
				time.Sleep(rand.N(roundTrip))
				assert.EqualValues(t, i%2, number("SELECT current_setting('app.tenant')"))
				time.Sleep(rand.N(roundTrip))
				asked := time.Now().UnixMicro()
				assert.GreaterOrEqual(t, number("SELECT (extract(epoch FROM now()) * 1e6)::bigint"), asked, "the time is another read's")
			}
		})
	}
	for !over() {
		sell()
		time.Sleep(2 * roundTrip)
	}
	running.Wait()
	require.GreaterOrEqual(t, joined.Load(), int64(enough))
}
