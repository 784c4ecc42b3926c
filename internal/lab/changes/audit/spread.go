package audit

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"zoneproof/internal/changes"
	"zoneproof/internal/lab/onsale"
)

// spreadLife is longer than maxLife, so that a sale measures consumers and not their reconnections.
const spreadLife = time.Minute

// SaleShare audits some shards' streams for one load machine of a sale. It keeps a digest of each
// event's orders in place of the rows, so its memory doesn't grow. It is an onsale.Stream.
type SaleShare struct {
	urls     []string
	patience time.Duration
	audit    *Audit
}

// NewSaleShare returns an audit that Follow starts, and Stop ends.
func NewSaleShare(config onsale.Config) *SaleShare {
	return &SaleShare{urls: config.URLs, patience: cmp.Or(config.RecoveryWait, onsale.DefaultRecoveryWait)}
}

// Follow implements onsale.Stream.
func (s *SaleShare) Follow(ctx context.Context, sale onsale.Sale, mine func(shard int) bool) (err error) {
	s.audit = &Audit{urls: s.urls}
	err = s.audit.start(ctx, spreadLife, func(shard int) *judge {
		if !mine(shard) {
			return nil
		}
		return &judge{shard: shard, copy: newSaleCopy(sale)}
	})
	if err != nil {
		return err
	}
	return s.audit.Ready(ctx, s.patience)
}

// Changes implements onsale.Stream.
func (s *SaleShare) Changes() int { return s.audit.Totals().Changes }

// Check implements onsale.Stream.
func (s *SaleShare) Check(ctx context.Context, digests []onsale.Digest, shards []int) error {
	return s.audit.eventually(ctx, s.patience, func(context.Context) error {
		return s.audit.each(func(s *shard) error { return s.judge.copy.(*saleCopy).compare(s.judge.shard, digests, shards) })
	})
}

// Stop ends the consumers, if there are any.
func (s *SaleShare) Stop() {
	if s.audit != nil && s.audit.stop != nil {
		s.audit.Stop()
	}
}

// saleCopy is what one shard's stream has said of one sale's events.
type saleCopy struct {
	first, count int64
	events       map[int64]*eventCopy
	// arrived has the rows that the open step has inserted, by table and key, and leaving the events that it deletes.
	arrived map[string]saleRow
	leaving map[int64]bool
}

type eventCopy struct {
	// versions is as in onsale.EventState, but a held seat has its performance negated.
	versions [onsale.Registers]int64
	inserted [onsale.Registers]bool
	orders   onsale.Digest
	rows     int
}

// saleRow has the columns of all three tables.
type saleRow struct {
	Event                                         int64 `json:"event_id"`
	Seat                                          int64 `json:"seat_id"`
	ID, Attempt, Capacity, Remaining, Performance int64
	State                                         string
}

const ordersTable = "public.onsale_orders"

func (r saleRow) digest() onsale.Digest {
	return onsale.Order{ID: r.ID, Attempt: r.Attempt, Seat: r.Seat}.Digest()
}

func newSaleCopy(sale onsale.Sale) *saleCopy {
	return &saleCopy{first: sale.HottestEvent, count: int64(sale.Events), events: map[int64]*eventCopy{}, arrived: map[string]saleRow{}, leaving: map[int64]bool{}}
}

func (s *saleCopy) reset() {
	clear(s.events)
	clear(s.leaving)
}

func (s *saleCopy) apply(c *changes.Change) error {
	if err := s.applyLine(c); err != nil || c.Moved == nil || !c.Last {
		return err
	}
	defer clear(s.leaving)
	clear(s.arrived)
	for event := range s.leaving {
		if s.events[event] != nil {
			return fmt.Errorf("a step has taken only some rows of event %d", event)
		}
	}
	return nil
}

func (s *saleCopy) covers(event int64) bool { return event >= s.first && event < s.first+s.count }

// remove takes a step's delete. On the target, that is of a row which the step itself inserted.
func (s *saleCopy) remove(c *changes.Change) error {
	var key saleRow
	if err := json.Unmarshal(c.Key, &key); err != nil || !s.covers(key.Event) {
		return err
	}
	e, name := s.events[key.Event], c.Table+string(c.Key)
	switch row, arrived := s.arrived[name]; {
	case e == nil || !arrived && c.Moved.To == c.Shard:
		return errors.New("a step deletes a row that the copy lacks")
	case !arrived:
		s.leaving[key.Event] = true
	case c.Table == ordersTable:
		e.orders -= row.digest()
	default:
		e.inserted[row.ID] = false
	}
	delete(s.arrived, name)
	e.rows--
	if e.rows == 0 {
		delete(s.events, key.Event)
	}
	return nil
}

func (s *saleCopy) applyLine(c *changes.Change) error {
	change, covered := saleTables[c.Table]
	if !covered || c.Op == changes.Schema {
		return nil
	}
	if c.Op == changes.Delete && c.Moved != nil {
		return s.remove(c)
	}
	var row saleRow
	if c.Op != changes.Insert && c.Op != changes.Update {
		return fmt.Errorf("no checkout makes a %s", c.Op)
	}
	if err := json.Unmarshal(c.After, &row); err != nil {
		return fmt.Errorf("its row: %w", err)
	}
	if !s.covers(row.Event) {
		return nil
	}
	if s.events[row.Event] == nil {
		s.events[row.Event] = &eventCopy{}
	}
	if c.Op == changes.Insert {
		s.events[row.Event].rows++
	}
	if c.Moved != nil {
		s.arrived[c.Table+string(c.Key)] = row
	}
	if !change(s.events[row.Event], &row, c.Op == changes.Insert) {
		return errors.New("no transaction makes this change to the row as it was")
	}
	return nil
}

// saleTables apply a row to an event, and report whether a transaction could have written it.
var saleTables = map[string]func(e *eventCopy, row *saleRow, insert bool) bool{
	ordersTable: func(e *eventCopy, row *saleRow, insert bool) bool {
		e.orders += row.digest()
		return insert
	},
	"public.onsale_events": func(e *eventCopy, row *saleRow, insert bool) bool {
		sold := row.Capacity - row.Remaining
		return e.set(0, sold, insert, sold == e.versions[0]+1)
	},
	"public.onsale_seats": func(e *eventCopy, row *saleRow, insert bool) bool {
		if row.ID < 1 || row.ID >= onsale.Registers {
			return false
		}
		before, after := e.versions[row.ID], row.Performance
		if row.State == "held" {
			after = -after
		}
		return e.set(row.ID, after, insert, before < 0 && after == -before || before >= 0 && row.Performance > before)
	},
}

func (e *eventCopy) set(register, version int64, insert, mayFollow bool) bool {
	had := e.inserted[register]
	e.versions[register], e.inserted[register] = version, true
	return insert && !had || !insert && had && mayFollow
}

func (s *saleCopy) compare(shard int, digests []onsale.Digest, shards []int) error {
	for rank, home := range shards {
		id := s.first + int64(rank)
		switch e := s.events[id]; {
		case (e != nil) != (home == shard):
			return fmt.Errorf("event %d is on shard %d, and the stream of shard %d says otherwise", id, home, shard)
		case e != nil && e.orders+(&onsale.EventState{Versions: e.versions[:]}).Digest() != digests[rank]:
			return fmt.Errorf("the replay of shard %d differs from the tables in event %d", shard, id)
		}
	}
	return nil
}
