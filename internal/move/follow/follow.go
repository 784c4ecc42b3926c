// Package follow moves a live PostgreSQL's database into a cluster: it copies the rows, applies what logical replication
// tells of them afterwards, and cuts over. It is an ordinary client of both. journal/decisions/follow.md has the proofs.
//
// All that it must remember is in the cluster. So there is one way to recover from any failure: a new attempt.
package follow

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"time"

	"zoneproof/internal/chans"
	"zoneproof/internal/move"
)

const (
	// DefaultMaxPause is how long a cut-over may stop writes, unless it is told otherwise.
	DefaultMaxPause = 2 * time.Second

	// patience is how long failures may follow each other, in a command that someone waits for.
	patience   = time.Minute
	retryPause = 200 * time.Millisecond
)

var errUndecided = errors.New("the source refuses writes, and the cluster may or may not take them. Run the same command again, which opens exactly one. " +
	"If the cluster is lost for good, run " + reopenSQL + " on the source")

// Follow describes the move of one database.
type Follow struct {
	// Source and URL are those of the single PostgreSQL and of a router.
	Source, URL string
	// Keys may be left out once the move has begun.
	Keys []move.Key
	// These are as for a move.Load.
	AcceptCollation, AcceptSettings, AcceptCode bool
	// AcceptValues cuts over although some values have changed that no client can store as they were.
	AcceptValues bool
	// MaxPause is how long writes may stop before a cut-over gives up.
	MaxPause time.Duration
	// Progress gets a line each second.
	Progress io.Writer

	// reached lets a test act at a moment.
	reached func(moment)
}

// moment is a place at which a failure leaves something of its own to recover from.
type moment string

const (
	tableRead    moment = "table read"
	batchWritten moment = "batch written"
	compared     moment = "compared"
	sourceShut   moment = "source shut"
	opening      moment = "opening"
	opened       moment = "opened"
)

// command is what outlasts an attempt.
type command struct {
	Follow
	say   *log.Logger
	size  batchSize
	tally tally
	// connected says that both sides have answered once, so that a failure to connect is no mistake in a URL.
	connected bool
	// undecided says that the source may be shut, while the cluster is not known to be open.
	undecided bool
	// finished says that only the cluster's record of the move is left to drop.
	finished bool
}

// Check changes nothing, and says what stands in the way.
func (f Follow) Check(ctx context.Context) error {
	source, err := connectSource(ctx, f.Source)
	if err != nil {
		return err
	}
	defer source.close()
	_, err = f.vet(ctx, source)
	return err
}

// Run copies what is not yet copied, and applies changes until the context ends or another command takes over.
func (f Follow) Run(ctx context.Context) error {
	err := f.insist(ctx, forever, (*attempt).follow)
	if errors.Is(err, errTakenOver) {
		fmt.Fprintln(f.Progress, "Another command has taken over.")
		return nil
	}
	if ctx.Err() != nil && !errors.Is(err, errUndecided) {
		fmt.Fprintln(f.Progress, "Stopped. The source keeps its WAL until you go on, cut over, or run this with --abandon.")
		return nil
	}
	return err
}

// CutOver does what is left of Run, and then makes the cluster take writes in the source's place.
func (f Follow) CutOver(ctx context.Context) error {
	return f.insist(ctx, patience, (*attempt).cutOver)
}

// Abandon leaves the source as it was before the move. The cluster keeps the tables.
func (f Follow) Abandon(ctx context.Context) error {
	return f.insist(ctx, patience, (*attempt).abandon)
}

const forever = time.Duration(1<<63 - 1)

func (f Follow) insist(ctx context.Context, limit time.Duration, work func(*attempt, context.Context) error) error {
	c := &command{Follow: f, say: log.New(f.Progress, "", 0), size: batchSize{changes: mostChanges}}
	if c.reached == nil {
		c.reached = func(moment) {}
	}
	var failing time.Time
	for said := ""; ; {
		began := time.Now()
		err := c.try(ctx, work)
		if failing.IsZero() || time.Since(began) > patience {
			failing, said = time.Now(), ""
		}
		again := c.connected && isPassing(err) && time.Since(failing) < limit
		if err != nil && c.undecided {
			err = fmt.Errorf("%w\nNow %w", err, errUndecided)
		}
		if !again || !chans.Sleep(ctx, retryPause) {
			return err
		}
		if said != err.Error() {
			said = err.Error()
			c.say.Println("Trying again after:", said)
		}
	}
}

// Write gives a load's progress its turn among the other lines.
func (c *command) Write(line []byte) (int, error) { return len(line), c.say.Output(0, string(line)) }
