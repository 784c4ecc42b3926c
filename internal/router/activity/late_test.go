package activity

import (
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestARequestOverTenSecondsIsLoggedWithItsWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var log strings.Builder
		s, registry := &Session{PID: 7}, Registry{Log: slog.New(slog.NewTextHandler(&log, nil))}
		leave := registry.Add(s)
		request := func(each time.Duration) {
			s.Run("SELECT 'secret'")
			began := time.Now()
			for shard := range 2 {
				time.Sleep(each)
				s.Waited(Wait{For: "statement", Shard: shard, Began: began, Ended: time.Now()})
			}
			time.Sleep(time.Second)
		}
		request(4 * time.Second)
		s.Rest('I', "")
		time.Sleep(time.Minute)
		s.Rest('I', "")
		require.Empty(t, log.String())

		request(5 * time.Second)
		s.WaitedForPrimary(3 * time.Second)
		s.Rest('I', "")
		require.Contains(t, log.String(), `took=11s role="" pid=7 for_primary=3s for_shards=10s waits=2 longest=10s longest_for=statement shard=1`)

		request(6 * time.Second)
		leave()
		require.Contains(t, log.String(), `took=13s role="" pid=7 for_primary=0s for_shards=12s`)
		require.NotContains(t, log.String(), "secret")
	})
}
