package repair

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"zoneproof/internal/chans"
	"zoneproof/internal/election"
	"zoneproof/internal/link"
	"zoneproof/internal/node/ledger"
	"zoneproof/internal/node/scrub"
	"zoneproof/internal/postgres"
	"zoneproof/internal/postgres/datadir"
	"zoneproof/internal/postgres/relfile"
	"zoneproof/internal/wal"
)

// This file is the second half of rule 26: each seat scrubs its disk, and replaces data that is stale.

// Bytes a second that a scrub reads.
const (
	steadyScrub = 16 << 20
	// recentScrub is for the pages that a checkpoint has just written, where a lost write is first to be seen.
	recentScrub = 64 << 20
	// firstScrub is for data that has yet to pass one.
	firstScrub = 128 << 20
)

// scrubPause is stretched at random by up to a half. A small shard is then read about twice a minute.
const scrubPause = 24 * time.Second

// failoverRoom keeps a scrub off the disk just after a checkpoint or a start of PostgreSQL, since a failover has both.
const failoverRoom = 2 * time.Second

// mostPinned is 256 MB more than PostgreSQL can keep unwritten. But the kernel can't free a pin, and would kill the
// seat in its place. So where the seat's other memory is known, pins leave a third of that and 128 MB to its processes.
func mostPinned(bufferBytes, cacheBytes int64) int64 {
	const least = 16 << 20
	bytes := bufferBytes + 256<<20
	if cacheBytes > 0 {
		bytes = min(bytes, max(cacheBytes/3*2-128<<20, least))
	}
	return bytes
}

// mostPins allows for the mapping that each takes, of those that Linux gives a process.
func mostPins(instance *postgres.Instance) int {
	mappings := 65530
	if text, err := os.ReadFile("/proc/sys/vm/max_map_count"); err == nil {
		_, _ = fmt.Sscan(string(text), &mappings)
	}
	return min(int(mostPinned(instance.BufferBytes(), instance.CacheBytes())/relfile.PageBytes), mappings*3/4)
}

// scrubbedFile says that the data had passed a scrub when the node was last stopped.
var scrubbedFile = datadir.PrivateFile("scrubbed")

// Scrubber keeps a seat's ledger, and reads the disk against that.
type Scrubber struct {
	site   *Site
	ledger *ledger.Keeper
	pins   *scrub.Pins
	wanted chan struct{}
	// resident ends with the last run of PostgreSQL whose pg_xact was vetted.
	resident atomic.Pointer[context.Context]
}

// NewScrubber must come before anything else uses the seat.
func NewScrubber(site *Site) *Scrubber {
	s := &Scrubber{site: site, wanted: make(chan struct{}, 1)}
	s.pins = scrub.NewPins(site.Postgres.Data.Path, mostPins(site.Postgres), site.Log)
	s.ledger = ledger.NewKeeper(site.Postgres, site.Log, s.pins, s.refuses)
	site.Health.setUnscrubbed(os.Remove(site.Postgres.Data.Path(scrubbedFile)) != nil)
	return s
}

// Ledger is for the other half of rule 26, in which a primary checks its WAL.
func (s *Scrubber) Ledger() *ledger.Keeper { return s.ledger }

// FollowLog has the ledger take the WAL that other seats have, or that this one has checked.
func (s *Scrubber) FollowLog() { s.ledger.Follow(look(s.site, View.Position)) }

// ForgetPages comes before the data is rewound or replaced.
func (s *Scrubber) ForgetPages() {
	s.ledger.Close()
	s.pins.Release(math.MaxUint64)
	s.site.change(func(h *Health) { h.setUnscrubbed(true) })
}

// Run scrubs the data of each run of PostgreSQL. No task waits for it, since its disk may be slow.
func (s *Scrubber) Run(ctx context.Context) {
	var pinning sync.WaitGroup
	defer pinning.Wait()
	pinning.Go(func() { s.pins.Run(ctx) })
	for ctx.Err() == nil {
		current, changed := s.site.Seat.Current()
		if current.Postgres != nil && current.Postgres.Err() == nil {
			running, cancel := context.WithCancel(current.Postgres)
			stop := context.AfterFunc(ctx, cancel)
			var recent sync.WaitGroup
			recent.Go(func() { s.followCheckpoints(running) })
			s.scrubAll(running)
			recent.Wait()
			stop()
			cancel()
		}
		chans.Await(ctx, changed)
	}
}

func (s *Scrubber) scrubAll(ctx context.Context) {
	const poll = 50 * time.Millisecond
	pause, retry := failoverRoom, time.Second
	if Read(s.site, (*Health).Unscrubbed) {
		pause = 0
	}
	for began := time.Now(); chans.SleepUnless(ctx, pause, s.wanted); {
		pause = poll
		if !s.readyLedger(ctx) {
			continue
		}
		if time.Since(began) > time.Minute { // which outlasts the backlog of a start
			s.flushIfQuiet(ctx)
		}
		pace := steadyScrub
		if Read(s.site, (*Health).Unscrubbed) {
			pace = firstScrub
			s.save(math.MaxUint64) // or a crash could leave a scrubbed seat with no ledger, to be seeded from its damaged disk
		}
		if s.resident.Load() != &ctx && s.heed(ctx, s.newScrub(0, firstScrub).RunOnStatuses(ctx), false) == nil {
			s.resident.Store(&ctx)
		}
		pause = scrubPause + rand.N(scrubPause/2)
		if err := s.scrub(ctx, 0, pace); err != nil {
			pause, retry = retry, min(2*retry, scrubPause)
		}
	}
}

// flushIfQuiet takes a checkpoint if that is cheap. A scrub can't tell that a write is lost until one has
// ended, and a quiet shard would otherwise wait for checkpoint_timeout.
func (s *Scrubber) flushIfQuiet(ctx context.Context) {
	const quiet = 16 << 20 // bytes of WAL, which also bound the images that the next changes must log again
	state := s.ledger.State()
	redo, err := s.site.Postgres.Data.Redo()
	if err == nil && state.LastChange > redo && state.Position.LSN-redo < quiet && s.site.knownFull() == nil {
		_, _ = s.site.Postgres.Flush(ctx, 0) // the next scrub will try again
	}
}

// readyLedger reports whether the seat has the best ledger that it can get now.
func (s *Scrubber) readyLedger(ctx context.Context) bool {
	s.FollowLog()
	state := s.ledger.State()
	task := look(s.site, View.Task)
	if !state.Young {
		return state.Position != wal.Position{}
	}
	current, _ := s.site.Seat.Current()
	caughtUp := task.Kind == election.Follow && current.Status.Fresh
	if caughtUp {
		reach := func(position wal.Position) error { return s.newScrub(0, 0).Await(ctx, position) }
		if err := s.inheritLedger(ctx, task.Leader, reach); err != nil && ctx.Err() == nil {
			s.site.Log.Info("the leader gives no ledger of pages", "err", err)
		}
	}
	return caughtUp || task.Kind == election.Lead
}

// followCheckpoints saves the ledger after each, so that it needs no WAL which PostgreSQL doesn't. It then scrubs the pages that were written.
func (s *Scrubber) followCheckpoints(ctx context.Context) {
	done, _ := s.site.Postgres.Data.Redo()
	s.site.Regularly(ctx, func() {
		redo, err := s.site.Postgres.Data.Redo()
		if err != nil || redo > done && !chans.Sleep(ctx, failoverRoom) {
			return
		}
		if !s.save(redo) {
			chans.Sleep(ctx, scrubPause)
		}
		if redo > done {
			_ = s.scrub(ctx, max(done, 1), recentScrub) // the steady scrub will come to them
			s.pins.Release(redo)
			done = redo
		}
	})
}

func (s *Scrubber) save(unless wal.LSN) (saved bool) {
	if err := s.ledger.Save(unless); err != nil {
		s.site.Log.Warn("cannot save the ledger of pages", "err", err)
		return false
	}
	return true
}

func (s *Scrubber) newScrub(after wal.LSN, pace int) scrub.Scrub {
	return scrub.Scrub{Postgres: s.site.Postgres, Ledger: s.ledger, CatchUp: s.FollowLog, After: after, BytesPerSecond: pace, Urgent: func() bool { return look(s.site, s.site.scrubIsAwaited) }}
}

// scrubIsAwaited says that a slow leader may be waiting for this seat's first scrub, since it yields only to one that has passed that.
func (s *Site) scrubIsAwaited(v View) bool {
	return s.Health.unscrubbed && s.anyPeer(v, func(peer Peer) bool { return peer.Leads && peer.Slow })
}

func (s *Scrubber) scrub(ctx context.Context, after wal.LSN, pace int) error {
	return s.heed(ctx, s.newScrub(after, pace).Run(ctx), after == 0)
}

// scrubSpan is for pages in which the seats differ.
func (s *Scrubber) scrubSpan(ctx context.Context, span relfile.Span) error {
	return s.heed(ctx, s.newScrub(0, recentScrub).RunOn(ctx, span), false)
}

// VetStatuses comes between a promotion and serving. It does nothing if a scrub has come first in this run of PostgreSQL.
func (s *Scrubber) VetStatuses(ctx context.Context) error {
	if run := s.resident.Load(); run != nil && (*run).Err() == nil {
		return nil
	}
	statuses := s.newScrub(0, math.MaxInt)
	statuses.CatchUp = func() { // since no gate runs yet
		if end, err := s.site.Postgres.Data.Position(); err == nil {
			_, _ = s.ledger.Check(end) // the gate will meet a refusal again
		}
	}
	return s.heed(ctx, statuses.RunOnStatuses(ctx), false)
}

// VetPart fails unless the disk has all that a part of a base backup stands for.
func (s *Scrubber) VetPart(ctx context.Context, part postgres.Extent) error {
	return s.vet(func(run scrub.Scrub) error { return run.RunOnPart(ctx, part) })
}

// VetSource fails unless the disk has a relation's first pages, or no peer can have better ones.
func (s *Scrubber) VetSource(ctx context.Context, path string, pages uint32) error {
	err := s.vet(func(run scrub.Scrub) error { return run.RunOnSource(ctx, path, pages) })
	if errors.Is(err, scrub.ErrStale) && !look(s.site, s.hasSoundPeer) {
		s.site.Log.Error("building from a stale page, since no other seat has sound data", "fault", err)
		return nil
	}
	return err
}

// vet reads at full speed, since its caller waits.
func (s *Scrubber) vet(read func(scrub.Scrub) error) error {
	current, _ := s.site.Seat.Current()
	if current.Postgres == nil {
		return errors.New("its PostgreSQL is not running")
	}
	err := read(s.newScrub(0, math.MaxInt))
	_ = s.heed(current.Postgres, err, false)
	return cmp.Or(err, current.Postgres.Err())
}

// heed returns a scrub's error only if that has proven nothing. A verdict is void once PostgreSQL has stopped, since the data may then be another.
func (s *Scrubber) heed(ctx context.Context, err error, wasOfAll bool) error {
	s.site.Seat.Step(func(View) (tell bool) {
		switch {
		case ctx.Err() != nil:
		case errors.Is(err, scrub.ErrStale):
			s.site.Health.noteStale(err)
			err = nil
		case err != nil:
			s.site.Log.Info("a scrub is incomplete", "err", err)
		case wasOfAll && s.site.Health.unscrubbed:
			s.site.Log.Info("the data has passed a scrub")
			s.site.Health.setUnscrubbed(false)
			tell = true
		}
		return tell
	})
	return err
}

// inheritLedger takes the leader's ledger, which knows of the pages that a copy or a rewind has brought.
func (s *Scrubber) inheritLedger(ctx context.Context, leader election.Seat, reach func(wal.Position) error) error {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	conn, err := s.site.Seat.Dial(ctx, leader, ledger.Purpose)
	if err != nil {
		return err
	}
	defer link.CloseWith(ctx, conn)()
	return s.ledger.Inherit(ctx, conn, reach)
}

// Close follows a planned stop.
func (s *Scrubber) Close() {
	s.FollowLog()
	err := s.ledger.Save(math.MaxUint64)
	if err == nil && Read(s.site, (*Health).Scrubbed) {
		err = s.site.Postgres.Data.WriteFile(scrubbedFile, nil)
	}
	if err != nil {
		s.site.Log.Warn("cannot save the ledger of pages", "err", err)
	}
	s.ledger.Close()
}

// refuses a record from a stale page, unless no peer can have a better one. The shard then has nothing to gain, and would lose its last data.
func (s *Scrubber) refuses(fault error) (refused bool) {
	s.site.Seat.Step(func(v View) bool {
		refused = s.hasSoundPeer(v)
		if !refused {
			s.site.Log.Error("passing on a write from a stale page, since no other seat has sound data", "fault", fault)
		}
		s.site.Health.noteStale(fmt.Errorf("its disk has lost a write: %w", fault))
		return true
	})
	return refused
}

func (s *Scrubber) hasSoundPeer(v View) bool {
	return s.site.anyPeer(v, func(peer Peer) bool { return !peer.LacksData && !peer.Damaged })
}
