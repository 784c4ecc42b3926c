package scenario

import (
	"context"
	"fmt"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/changes"
	"zoneproof/internal/lab/dev"
)

// ringer commits numbered rows, whose trigger notifies, to each of some keys. It returns the last number of each.
func (s *stage) ringer(url string, keys []int) (stop func() map[string]int) {
	var stopped atomic.Bool
	var working sync.WaitGroup
	last := make([]int, len(keys))
	for i, key := range keys {
		conn, err := pgx.Connect(s.t.Context(), url)
		require.NoError(s.t, err)
		working.Go(func() {
			defer func() { _ = conn.Close(context.Background()) }()
			for !stopped.Load() && !conn.IsClosed() && s.t.Context().Err() == nil {
				if _, err := conn.Exec(s.t.Context(), "INSERT INTO rings VALUES ($1, $2) ON CONFLICT DO NOTHING", key, last[i]+1); err == nil {
					last[i]++
				}
				time.Sleep(5 * time.Millisecond)
			}
		})
	}
	return func() map[string]int {
		stopped.Store(true)
		working.Wait()
		counts := map[string]int{}
		for i, key := range keys {
			counts[fmt.Sprint("k", key)] = last[i]
		}
		return counts
	}
}

// Rule 38.
func TestAListenerMissesNothingThroughFaults(t *testing.T) {
	s := newStage(t, dev.Options{Shards: 2, FrontDoor: true})
	s.must(`CREATE TABLE rings (k int, n int, PRIMARY KEY (k, n)); SELECT zoneproof.shard_table('rings', 'k');
		CREATE FUNCTION ring() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM pg_notify('k' || NEW.k, NEW.n::text); RETURN NULL; END $$;
		CREATE TRIGGER ring AFTER INSERT ON rings FOR EACH ROW EXECUTE FUNCTION ring()`)
	status, err := s.Status(t.Context())
	require.NoError(t, err)
	keys, url := []int{s.keyOn(0), s.keyOn(1)}, status.URL
	listener, err := pgx.Connect(t.Context(), url)
	require.NoError(t, err)
	defer func() { _ = listener.Close(context.Background()) }()
	_, err = listener.Exec(t.Context(), fmt.Sprintf("LISTEN k%d; LISTEN k%d", keys[0], keys[1]))
	require.NoError(t, err)

	heard := map[string]int{}
	hearUpTo := func(wanted map[string]int) {
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
		defer cancel()
		for channel, n := range wanted {
			for heard[channel] < n {
				next, err := listener.WaitForNotification(ctx)
				require.NoError(t, err)
				heard[next.Channel]++
				require.Equal(t, strconv.Itoa(heard[next.Channel]), next.Payload, next.Channel)
			}
		}
	}
	hearMore := func() {
		for _, key := range keys {
			hearUpTo(map[string]int{fmt.Sprint("k", key): heard[fmt.Sprint("k", key)] + 100})
		}
	}
	stream, stop := s.tail(s.p), s.ringer(url, keys)
	hearMore()
	for rings := 0; rings < 50; {
		change := stream.next()
		require.Contains(t, []string{"public.t", "public.rings"}, change.Table)
		if change.Table == "public.rings" && change.Op == changes.Insert {
			rings++
			require.JSONEq(t, fmt.Sprintf(`{"k": %d, "n": %d}`, keys[0], rings), string(change.After))
		}
	}
	for _, zone := range []string{"zone:a", "zone:b", "zone:c"} { // so the listener's router is lost at least once
		s.Kill(zone)
		hearMore()
		s.Start(zone)
		s.WaitWhole()
	}
	committed := stop()
	hearUpTo(committed)
	assert.Equal(t, committed, heard)
}
