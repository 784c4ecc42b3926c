package reads

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"zoneproof/internal/lab/dev"
	"zoneproof/internal/lab/dev/devtest"
)

func cachedReads(node dev.Process) (hits float64) {
	metrics, _ := devtest.Metrics(node) // one that doesn't answer has none
	if sample := regexp.MustCompile(`(?m)^zoneproof_node_cached_reads_total\S* (.*)`).FindStringSubmatch(metrics); sample != nil {
		hits, _ = strconv.ParseFloat(sample[1], 64)
	}
	return hits
}

func (s *stage) awaitHits(nodes []dev.Process) {
	const enough = 200
	before := map[string]float64{}
	for _, node := range nodes {
		before[node.Name] = cachedReads(node)
	}
	hits := func(node dev.Process) bool { return cachedReads(node) >= before[node.Name]+enough }
	s.await("reads from the caches of the primary and a replica", func() bool {
		time.Sleep(100 * time.Millisecond)
		primary := s.Primary(0)
		return s.t.Failed() || hits(primary) && slices.ContainsFunc(nodes, func(node dev.Process) bool { return node.Name != primary.Name && hits(node) })
	})
}

func TestCachedReadsShowEveryAcknowledgedWriteAcrossAFailover(t *testing.T) {
	const readers = 24
	const beat = 10 * time.Millisecond // The readers ask together, as a crowd.
	t.Parallel()
	cluster := devtest.Start(t, dev.Options{Shards: 1}).Steady()
	s := &stage{Shared: cluster.Shared, faults: cluster, t: t, keys: strings.NewReplacer("K0", "0", "K1", "1", "K2", "2")}
	s.table("t")
	type sale struct {
		number int
		token  string
	}
	var last atomic.Pointer[sale]
	var over atomic.Bool
	var running sync.WaitGroup
	defer running.Wait()
	defer over.Store(true)

	var selling sync.Mutex
	writer, offered := s.connect(0), 0
	last.Store(new(sale))
	sell := func() {
		defer selling.Unlock()
		if offered++; writer.ask(fmt.Sprintf("UPDATE t SET v = greatest(v, %d) WHERE k = K0", offered)) == "UPDATE 1" {
			last.Store(&sale{offered, writer.conn.ParameterStatus("zoneproof.token")})
		}
	}
	for i := range readers {
		c, onReplica := s.connect(i%3), i%2 == 0
		if onReplica {
			c.do(fromReplica)
		}
		running.Go(func() {
			for least := 0; !over.Load() && !t.Failed(); time.Sleep(time.Until(time.Now().Truncate(beat).Add(beat))) {
				if rand.N(100) == 0 && selling.TryLock() {
					sell()
				}
				if sold := last.Load(); !onReplica || rand.N(3) == 0 && c.ask("SET zoneproof.token = '"+sold.token+"'") == "SET" {
					least = max(least, sold.number)
				}
				if answer := c.ask("SELECT v FROM t WHERE k = K0"); answer != notApplied {
					number, err := strconv.Atoi(answer)
					assert.NoError(t, err)
					assert.GreaterOrEqual(t, number, least, "on a replica: %t", onReplica)
					least = number
				}
			}
		})
	}
	first := s.Primary(0)
	nodes := append(s.Replicas(0), first)
	s.awaitHits(nodes)
	s.faults.Kill(first.Name)
	s.PrimaryAfter(0, first.Epoch)
	s.awaitHits(nodes)
}
