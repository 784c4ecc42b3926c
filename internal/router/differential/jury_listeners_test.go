package differential

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/stretchr/testify/require"
)

func (j *jury) makeFences() {
	c := connect(j.t, j.cluster.URL(0))
	c.must("SELECT zoneproof.shard_table('fences', 'k')")
	j.fenceKeys = slices.Concat(c.must("SELECT min(k) FROM generate_series(1, 30) k GROUP BY zoneproof.shard_of(k)")...)
	require.Len(j.t, j.fenceKeys, j.cluster.Shards())
}

func (h *sitting) listen() (leave func()) {
	for i, url := range h.urls(1, script{}) {
		h.listeners[i] = hear(h.t, url)
		h.listeners[i].must("LISTEN news; LISTEN fence")
	}
	return func() {
		for _, l := range h.listeners {
			_ = l.conn.Close(context.Background())
		}
	}
}

// compareNotifications ignores their order, which holds only within a shard. So a script repeats a payload only on one shard.
func (h *sitting) compareNotifications() string {
	got, want := h.news(0), h.news(1)
	switch {
	case !slices.Equal(want, h.news(2)):
		return unsettled
	case !slices.Equal(want, got):
		h.complaint = fmt.Sprintf("notifications\nwant %q\ngot  %q", want, got)
		return wrong
	}
	return same
}

// news returns the payloads that a listener gets before a fence from each shard.
func (h *sitting) news(server int) (payloads []string) {
	l := h.listeners[server]
	for _, key := range h.fenceKeys {
		fence := request{sql: "SELECT pg_notify('fence', '') FROM public.fences WHERE k = " + key}
		got := h.panels[sessions][server].do(fence)
		for got.Code == "40001" {
			got = h.panels[sessions][server].do(fence)
		}
		require.Nil(h.t, got.err)
	}
	ctx, cancel := context.WithTimeout(h.t.Context(), time.Minute)
	defer cancel()
	for fences := 0; fences < len(h.fenceKeys); l.heard = l.heard[1:] {
		for len(l.heard) == 0 {
			require.NoError(h.t, l.conn.WaitForNotification(ctx))
		}
		if l.heard[0].Channel == "fence" {
			fences++
		} else {
			payloads = append(payloads, l.heard[0].Payload)
		}
	}
	return slices.Sorted(slices.Values(payloads))
}
