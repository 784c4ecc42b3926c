package dashboard

import (
	"context"
	"sync/atomic"
	"time"

	"zoneproof/internal/router/top"
)

// watchLife is how long a report is shown, if no newer one has come.
const watchLife = 10 * time.Second

// watcher has the cluster watched while somebody is looking. No page waits for that, so
// each shows what the one before it asked for.
type watcher struct {
	busy atomic.Bool
	last atomic.Pointer[watched]
}

type watched struct {
	report *top.Report
	at     time.Time
}

// latest returns nil if there is no recent report.
func (w *watcher) latest(ctx context.Context, gather func(context.Context) *top.Report) *top.Report {
	if w.busy.CompareAndSwap(false, true) {
		go func() {
			defer w.busy.Store(false)
			report := gather(ctx)
			w.last.Store(&watched{report, time.Now()})
		}()
	}
	if last := w.last.Load(); last != nil && time.Since(last.at) < watchLife {
		return last.report
	}
	return nil
}
