package main

import (
	"context"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"zoneproof/internal/chans"
)

const progressInterval = 5 * time.Second

// showProgress prints a line at intervals until stop is called, so quick work prints none.
func showProgress(cmd *cobra.Command, line func(context.Context) string) (stop func()) {
	ctx, cancel := context.WithCancel(cmd.Context())
	start := time.Now()
	var running sync.WaitGroup
	running.Go(func() {
		for chans.Sleep(ctx, progressInterval) {
			if text := line(ctx); ctx.Err() == nil {
				cmd.PrintErrf("%.0f s: %s\n", time.Since(start).Seconds(), text)
			}
		}
	})
	return func() {
		cancel()
		running.Wait()
	}
}

// showWait is showProgress for work that has no measure.
func showWait(cmd *cobra.Command, doing string) (stop func()) {
	return showProgress(cmd, func(context.Context) string { return doing })
}
