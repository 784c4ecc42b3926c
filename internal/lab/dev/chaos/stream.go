package chaos

import (
	"context"
	"time"

	"zoneproof/internal/lab/changes/audit"
)

// streamPatience is how long the stream has to catch up, on a whole cluster.
const streamPatience = time.Minute

// streamAudit follows every table through the whole run, so that no new snapshot
// at the start of a sale can hide a gap.
type streamAudit struct{ audit *audit.Audit }

func (s *streamAudit) start(ctx context.Context, urls []string) (err error) {
	if s.audit, err = audit.Start(ctx, urls, audit.Rules{Updates: audit.SaleUpdates}); err != nil {
		return err
	}
	if err = s.audit.Ready(ctx, streamPatience); err != nil {
		s.stop()
	}
	return err
}

func (s *streamAudit) stop() { s.audit.Stop() }

func (s *streamAudit) check(ctx context.Context) error {
	return s.audit.Check(ctx, streamPatience, nil)
}

func (s *streamAudit) totals() (none audit.Totals) {
	if s.audit == nil {
		return none
	}
	return s.audit.Totals()
}
