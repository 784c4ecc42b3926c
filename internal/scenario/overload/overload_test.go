package overload

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/cores"
	"zoneproof/internal/lab/dev"
	"zoneproof/internal/lab/dev/devtest"
)

const (
	// A few buyers are the measure of what the machine can sell. They come before and after a crowd, since its speed changes.
	few, calmTime, peakTime = 12, 2 * time.Second, 6 * time.Second
	// A crowd must get a fifth of that.
	leastShare = 0.2
)

// start leaves the cluster steady, since other tests may starve it.
func start(t *testing.T, shards int, settings map[string]string) *devtest.Cluster {
	cores.Take(t, 8)
	settings["max_connections"] = "400"
	return devtest.Start(t, dev.Options{Shards: shards, Settings: settings}).Steady()
}

func order(buyer int) string { return fmt.Sprintf("INSERT INTO orders VALUES (%d)", buyer) }
func take(item int) string {
	return fmt.Sprintf("UPDATE stock SET taken = taken + 1 WHERE k = %d", item)
}

// The extended protocol carries each text as it is, values and all.
func TestACrowdOfDistinctStatementsIsServedThroughAZonesLoss(t *testing.T) {
	c := start(t, 1, map[string]string{})
	lost := c.Primary(0)
	urls := slices.Delete(slices.Clone(c.URLs()), int(lost.Zone[0]-'a'), int(lost.Zone[0]-'a')+1)
	buyers := newCrowd(t, c, urls, 1500, func() []string {
		k := rand.N(items)
		return []string{order(k) + fmt.Sprintf(" /* trace %x */", rand.Uint64()), take(k)}
	})
	before := buyers.sell(few, lasting(calmTime))
	peak := buyers.sell(len(buyers.conns), lasting(peakTime))
	after := buyers.sell(few, lasting(calmTime))
	require.Less(t, peak.longest, answerLimit)
	require.Greater(t, peak.rate, leastShare*min(before.rate, after.rate))
	require.Zero(t, before.doubts()+peak.doubts()+after.doubts())

	loss := buyers.sell(len(buyers.conns)/2, func() {
		time.Sleep(time.Second)
		c.Kill("zone:" + lost.Zone)
		c.PrimaryAfter(0, lost.Epoch)
		time.Sleep(peakTime / 2)
	})
	require.Less(t, loss.longest, answerLimit)
	buyers.requireOrders(loss.doubts())
}

func TestACrowdThatCommitsAcrossShardsWaitsForRoomToPrepare(t *testing.T) {
	c := start(t, 2, map[string]string{"max_prepared_transactions": "20"})
	var keys [2][]int
	for shard := range keys {
		require.NoError(t, c.Connect(0).QueryRow(t.Context(),
			"SELECT array_agg(k) FROM generate_series(0, $1::int) k WHERE zoneproof.shard_of(k) = $2", items, shard).Scan(&keys[shard]))
	}
	buyers := newCrowd(t, c, c.URLs(), 120, func() []string {
		first := rand.N(2)
		return []string{order(keys[first][rand.N(len(keys[first]))]), take(keys[1-first][rand.N(len(keys[1-first]))])}
	})
	before := buyers.sell(few, lasting(calmTime))
	peak := buyers.sell(len(buyers.conns), lasting(peakTime))
	after := buyers.sell(few, lasting(calmTime))
	require.Less(t, peak.longest, answerLimit)
	require.Greater(t, peak.rate, leastShare*min(before.rate, after.rate))
	require.Zero(t, before.doubts()+peak.doubts()+after.doubts())
	// On a slow machine, each buyer may wait out its 3 s a few times.
	require.Less(t, peak.errors[retryable], peak.sold+4*len(buyers.conns))
	buyers.requireOrders(0)
}
