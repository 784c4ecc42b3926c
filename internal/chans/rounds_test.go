package chans_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/chans"
)

func TestRoundsAreSharedFreshAndWanted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var rounds chans.Rounds[string, int]
		begun, finished := 0, 0
		ask := func(patience time.Duration) <-chan int {
			got := make(chan int, 1)
			go func() {
				ctx, cancel := context.WithTimeout(t.Context(), patience)
				defer cancel()
				round, _ := rounds.Ask(ctx, "key", func(ctx context.Context) (int, error) {
					if begun++; chans.Sleep(ctx, time.Second) {
						finished++
					}
					return begun, nil
				})
				got <- round
			}()
			synctest.Wait()
			return got
		}
		first, impatient, second, third := ask(time.Hour), ask(time.Millisecond), ask(time.Hour), ask(time.Hour)
		require.Equal(t, []int{1, 0, 2, 2}, []int{<-first, <-impatient, <-second, <-third})

		canceled, skipped := ask(2*time.Millisecond), ask(time.Millisecond)
		require.Zero(t, <-canceled+<-skipped)
		time.Sleep(time.Minute)
		require.Equal(t, []int{3, 2}, []int{begun, finished})
		require.Equal(t, 4, <-ask(time.Hour))
	})
}
