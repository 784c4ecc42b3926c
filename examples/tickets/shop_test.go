package main

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/dev"
	"zoneproof/internal/dev/devtest"
)

func TestSellsEachSeatOnceThroughTheLossOfAZone(t *testing.T) {
	for _, fault := range []dev.Action{dev.Kill, dev.Pause} {
		t.Run(string(fault), func(t *testing.T) { sellThrough(t, fault) })
	}
}

func sellThrough(t *testing.T, fault dev.Action) {
	const buyers, ordersEach, seats = 8, 40, 300
	cluster := devtest.Start(t, dev.Options{RTT: time.Millisecond, FrontDoor: true})
	doomed := cluster.Primary(0).Zone
	s, err := openShop(t.Context(), cluster.FrontDoorURL())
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
					all.Go(func() { cluster.Do(dev.Request{Action: fault, Targets: []string{"zone:" + doomed}}) })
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
