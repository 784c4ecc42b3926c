package move

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"sync"
	"time"

	"zoneproof/internal/chans"
)

// progress counts what a load has done. Its Write counts the bytes of the dump that were read.
type progress struct {
	started time.Time
	size    int64

	mu         sync.Mutex
	read, rows int64
	// current is the statement at hand, and copying the time spent on rows before it.
	current string
	since   time.Time
	copying time.Duration
}

func newProgress(size int64) *progress { return &progress{started: time.Now(), size: size} }

func (p *progress) Write(data []byte) (int, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.read += int64(len(data))
	return len(data), nil
}

func (p *progress) begin(st *statement) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.current = st.title(); p.since.IsZero() {
		p.since = time.Now()
	}
}

// end counts the wait for the dump against the statement that follows it.
func (p *progress) end(st *statement) {
	rows := bytes.Count(st.rows, []byte("\n"))
	p.mu.Lock()
	defer p.mu.Unlock()
	if st.rows != nil {
		p.rows, p.copying = p.rows+int64(rows), p.copying+time.Since(p.since)
	}
	p.since = time.Now()
}

// report writes a line each second, until stop is called.
func (p *progress) report(to io.Writer) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var reporting sync.WaitGroup
	reporting.Go(func() {
		for chans.Sleep(ctx, time.Second) {
			fmt.Fprintln(to, p.line())
		}
	})
	return func() {
		cancel()
		reporting.Wait()
	}
}

func (p *progress) line() string {
	p.mu.Lock()
	defer p.mu.Unlock()
	read := fmt.Sprintf("%.1f MB", float64(p.read)/1e6)
	if p.size > 0 {
		read += fmt.Sprintf(" (%d%%)", 100*p.read/p.size)
	}
	return fmt.Sprintf("%6s  read %s, loaded %d rows  %s", time.Since(p.started).Round(time.Second), read, p.rows, p.current)
}

func (p *progress) summary() string {
	p.mu.Lock()
	defer p.mu.Unlock()
	all := time.Since(p.started)
	if p.rows == 0 {
		return fmt.Sprintf("Loaded in %.1f s.", all.Seconds())
	}
	return fmt.Sprintf("Loaded %d rows in %.1f s: %.0f rows/s while copying, and %.0f rows/s with the schema and its indexes.",
		p.rows, all.Seconds(), float64(p.rows)/p.copying.Seconds(), float64(p.rows)/all.Seconds())
}
