package audit

import (
	"bufio"
	"context"
	"fmt"
	"net/http"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"time"
)

// A crowd asks for one poster at the same instant, so that routers share its reads and nodes keep the answer.

const (
	crowdSize = 6
	crowdBeat = 20 * ms
	// crowdTurn is how long a crowd keeps to one poster.
	crowdTurn = 10 * time.Second
	// readsCached is listed among a history's faults if a node had answered from its cache by the end of one.
	readsCached = "reads-cached"
)

var (
	crowdRead        = work{"read in a crowd", readPoster}
	replicaCrowdRead = work{"replica read in a crowd", readPoster}
	posterWrites     = []work{
		{"poster", func(a *attempt) error { return a.changePosters([]int64{a.poster()}) }},
		{"posters on every shard", func(a *attempt) error { return a.changePosters(a.counters["posters"]) }},
	}
)

func crowdTrades() []trade {
	crowd := []trade{
		{name: ofCrowds, works: []work{crowdRead}, ply: func(ctx context.Context, c *client) { c.sendOnBeat(ctx, c.primary(), crowdRead) }},
		{name: ofCrowds, works: []work{replicaCrowdRead}, ply: func(ctx context.Context, c *client) { c.sendOnBeat(ctx, &c.replica, replicaCrowdRead) }},
	}
	writer := trade{name: ofCrowds, ply: changeAndReadPoster, works: append([]work{posterByToken(nil, "")}, posterWrites...), deadlocks: true}
	return append(slices.Repeat(crowd, crowdSize), writer)
}

func (c *client) sendOnBeat(ctx context.Context, via *connection, w work) {
	if sleep(ctx, crowdBeat-c.now()%crowdBeat) {
		c.send(ctx, via, w)
	}
}

// changeAndReadPoster looks at once, when a kept answer is most likely to be out of date.
func changeAndReadPoster(ctx context.Context, c *client) {
	via := c.primary()
	if wrote := c.send(ctx, via, pick(c.random, posterWrites)); wrote.Outcome == Committed && c.random.IntN(2) == 0 {
		c.send(ctx, &c.replica, posterByToken(wrote, tokenOf(via)))
	}
	c.send(ctx, c.primary(), crowdRead)
	sleep(ctx, c.upTo(20*crowdBeat))
}

func posterByToken(wrote *Request, token string) work {
	return work{"read with a token in a crowd", func(a *attempt) error {
		return inOrder(func() error { return a.setToken(wrote, token) }, func() error { return readPoster(a) })
	}}
}

func (c *client) poster() int64 {
	keys := c.counters["posters"]
	return keys[int(c.now()/crowdTurn)%len(keys)]
}

func readPoster(a *attempt) error { return a.readRow("posters", a.poster()) }

func (a *attempt) changePosters(keys []int64) error {
	return a.write(keys, "UPDATE posters SET v = v + 1, writer = $2 WHERE k = ANY ($1) RETURNING "+columns, keys, a.ID)
}

// countCachedReads adds what the nodes' metrics have gained. It misses the last reads of a node that was killed.
func (c *cluster) countCachedReads(ctx context.Context, r *round, s status) {
	for _, p := range s.Processes {
		if p.Kind != "node" {
			continue
		}
		if total, err := p.metric(ctx, "node_cached_reads_total"); err == nil && total > c.cachedReads[p.PID] {
			r.note(func(h *History) {
				h.CachedReads, h.Faults = h.CachedReads+int(total-c.cachedReads[p.PID]), append(h.Faults, readsCached)
			})
			c.cachedReads[p.PID] = total
		}
	}
}

func (p process) metric(ctx context.Context, name string) (float64, error) {
	const portOffset = 2000
	address, err := netip.ParseAddrPort(p.Address)
	if err != nil {
		return 0, err
	}
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, fmt.Sprintf("http://%s/metrics", netip.AddrPortFrom(address.Addr(), address.Port()+portOffset)), nil)
	if err != nil {
		return 0, err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return 0, err
	}
	defer func() { _ = response.Body.Close() }()
	for lines := bufio.NewScanner(response.Body); lines.Scan(); {
		if series, value, _ := strings.Cut(lines.Text(), " "); strings.Contains(series, name) {
			return strconv.ParseFloat(value, 64)
		}
	}
	return 0, fmt.Errorf("%s has no metric %s", p.Name, name)
}
