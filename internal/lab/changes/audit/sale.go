package audit

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"

	"zoneproof/internal/changes/consumer"
	"zoneproof/internal/lab/onsale"
)

// SaleUpdates are the only updates that a checkout makes.
var SaleUpdates = map[string]func(before, after Row) bool{
	"public.onsale_events": func(before, after Row) bool { return after.integer("remaining") == before.integer("remaining")-1 },
	"public.onsale_seats": func(before, after Row) bool {
		if before["state"] == "held" {
			return after["state"] == "sold" && after["performance"] == before["performance"]
		}
		return after.integer("performance") > before.integer("performance")
	},
}

func (r Row) integer(column string) int64 {
	number, _ := r[column].(json.Number)
	value, _ := number.Int64() // anything else counts as zero
	return value
}

// RunSale is onsale.Run with an audit of the sale's rows, which can fail the
// report. The totals are nil on stock PostgreSQL, which has no such stream.
func RunSale(ctx context.Context, config onsale.Config) (*onsale.Report, *Totals, error) {
	a, err := Start(ctx, config.URLs, Rules{Prefix: "public.onsale_", Updates: SaleUpdates})
	if errors.Is(err, consumer.ErrNotRouter) || len(config.URLs) == 0 {
		report, err := onsale.Run(ctx, config)
		return report, nil, err
	}
	if err != nil {
		return nil, nil, err
	}
	defer a.Stop()
	patience := cmp.Or(config.RecoveryWait, onsale.DefaultRecoveryWait)
	if err := a.Ready(ctx, patience); err != nil {
		return nil, nil, errors.Join(err, errors.New("to sell without checking the stream, give --stream=false"))
	}
	report, err := onsale.Run(ctx, config)
	if err != nil {
		return nil, nil, err
	}
	// Another sale may still be writing its own events.
	err = a.Check(ctx, patience, func(row Row) bool {
		rank := row.integer("event_id") - report.Sale.HottestEvent
		return rank >= 0 && rank < int64(report.Sale.Events)
	})
	if ctx.Err() != nil {
		return nil, nil, context.Cause(ctx)
	}
	if err != nil {
		report.Verdict, report.Violations[onsale.WrongStream] = onsale.Fail, onsale.Violation{Count: 1, Examples: []string{err.Error()}}
	}
	return report, new(a.Totals()), nil
}
