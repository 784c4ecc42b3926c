package main

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/dev"
	"zoneproof/internal/dev/devtest"
)

// everyRouter lists the routers with that of a zone first.
func everyRouter(t *testing.T, cluster *devtest.Cluster, zone string) string {
	var hosts []string
	var address *url.URL
	for i := range 3 {
		var err error
		address, err = url.Parse(cluster.URL((strings.Index("abc", zone) + i) % 3))
		require.NoError(t, err)
		hosts = append(hosts, address.Host)
	}
	address.Host = strings.Join(hosts, ",")
	return address.String()
}

func TestSellsEachSeatOnceThroughTheLossOfAZone(t *testing.T) {
	const buyers, ordersEach, seats = 8, 40, 300
	cluster := devtest.Start(t, dev.Options{RTT: time.Millisecond})
	doomed := cluster.Primary(0).Zone
	s, err := openShop(t.Context(), everyRouter(t, cluster, doomed))
	require.NoError(t, err)
	defer s.primaries.Close()
	defer s.replicas.Close()
	ask := func(method, path string, cookies ...*http.Cookie) *httptest.ResponseRecorder {
		request, response := httptest.NewRequest(method, path, nil), httptest.NewRecorder()
		for _, cookie := range cookies {
			request.AddCookie(cookie)
		}
		s.handler().ServeHTTP(response, request)
		return response
	}
	require.Equal(t, http.StatusOK, ask("PUT", fmt.Sprint("/events/7?seats=", seats)).Code)

	var sold sync.Map
	var orders, turnedAway atomic.Int64
	var all sync.WaitGroup
	for buyer := range buyers {
		all.Go(func() {
			for n := range ordersEach {
				if orders.Add(1) == seats/3 {
					all.Go(func() { cluster.Kill("zone:" + doomed) })
				}
				path := fmt.Sprintf("/events/7/orders/%d-%d", buyer, n)
				bought := ask("PUT", path)
				if bought.Code == http.StatusNotFound {
					turnedAway.Add(1)
					continue
				}
				seat := bought.Body.String()
				_, twice := sold.LoadOrStore(seat, path)
				assert.True(t, bought.Code == http.StatusOK && !twice, "%s got %s", path, seat)
				assert.Equal(t, seat, ask("GET", path, bought.Result().Cookies()...).Body.String(), "a buyer reads the sale at once")
				assert.Equal(t, seat, ask("PUT", path).Body.String(), "a repeat buys nothing more")
			}
		})
	}
	all.Wait()
	assert.EqualValues(t, buyers*ordersEach-seats, turnedAway.Load(), "no seat is lost")
	assert.NotEqual(t, doomed, cluster.Primary(0).Zone)
	assert.Equal(t, http.StatusBadRequest, ask("GET", "/events/7/orders/0-0", &http.Cookie{Name: token, Value: "nonsense"}).Code)
}
