package txn

import (
	"fmt"
	"regexp"
	"strings"

	"zoneproof/internal/owners"
	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/wire"
)

// The name of a wide transaction's snapshot has an item for each shard: PostgreSQL's own name, when that PostgreSQL started,
// since another run may give the name again, and the shard's tenure. A node judges a snapshot by the tenure in which its stream began,
// so both the export and the import name every row under that tenure (rule 31).

const startedSQL = "pg_catalog.to_char(pg_catalog.timezone('UTC', pg_catalog.pg_postmaster_start_time()), 'YYYYMMDDHH24MISSUS')"

var (
	exportedItem = regexp.MustCompile(`^([0-9A-F]+-[0-9A-F]+-[0-9]+)\.([0-9]+)\.([0-9]+)$`)

	errExport = pgmsg.Unsupported("pg_export_snapshot outside a REPEATABLE READ block that has a snapshot of all shards is not supported",
		"Call it first in such a block.")
	errImport = pgmsg.Unsupported("SET TRANSACTION SNAPSHOT is supported only at the start of a REPEATABLE READ block",
		"Send it before any query, lock or savepoint.")
	errExportedGone = pgmsg.NewError("42704", "the snapshot does not exist, since a shard has been added or has failed over, or rows have moved")
)

// ExportSnapshot answers pg_export_snapshot().
func (co *Coordinator) ExportSnapshot(p *plan.Plan) (string, error) {
	if !co.Tx.explicit || co.modes().Isolation != repeatableRead {
		return "", errExport
	}
	if err := co.widenFor(p, true); err != nil {
		return "", err
	}
	under := co.View.Map()
	if !co.Tx.Wide() && (under.Shards() > 1 || co.Settings().Replica) {
		return "", errExport
	}
	answers, err := co.askEveryShard(under, func(int) []wire.Step {
		return []wire.Step{OwnStep("SELECT pg_catalog.concat_ws('.', pg_catalog.pg_export_snapshot(), " + startedSQL + ")")}
	})
	for shard := range answers {
		answers[shard] = fmt.Sprint(answers[shard], ".", under.Tenure(shard))
	}
	return strings.Join(answers, "/"), err
}

// importSnapshot runs SET TRANSACTION SNAPSHOT.
func (co *Coordinator) importSnapshot(name string) error {
	tx, under := &co.Tx, co.View.Map()
	if !tx.explicit || co.modes().Isolation != repeatableRead || tx.queried || tx.Rescuable() || !tx.mayWiden() {
		return errImport
	}
	var items [][]string
	for item := range strings.SplitSeq(name, "/") {
		fields := exportedItem.FindStringSubmatch(item)
		if fields == nil {
			return pgmsg.NewError("22023", "invalid snapshot identifier: %q", name)
		}
		if len(items) == under.Shards() || fields[3] != fmt.Sprint(under.Tenure(len(items))) {
			return errExportedGone
		}
		items = append(items, fields)
	}
	if len(items) < under.Shards() {
		return errExportedGone
	}
	tx.queried = true
	return co.widen(func() error {
		started, err := co.askEveryShard(under, func(shard int) []wire.Step {
			return []wire.Step{wire.QuietStep("SET TRANSACTION SNAPSHOT '" + items[shard][1] + "'"), OwnStep("SELECT " + startedSQL)}
		})
		for shard := 0; err == nil && shard < len(items); shard++ {
			if started[shard] != items[shard][2] {
				return errExportedGone
			}
		}
		return err
	})
}

// askEveryShard returns one value from each, unless a step has come since a map. It takes their backends in rising order.
func (co *Coordinator) askEveryShard(under *owners.Map, steps func(shard int) []wire.Step) ([]string, error) {
	outputs, values := make([]pgmsg.Answers, under.Shards()), make([]string, under.Shards())
	err := co.Run(Fan{Shards: co.AllShards()[:under.Shards()], Width: func() int { return 1 }, Request: func(shard int) Request {
		return Request{Steps: steps(shard), Sink: &outputs[shard], Basis: &owners.Basis{Map: under, Rows: owners.EveryRow}, Scope: wire.ManyShards}
	}})
	for shard := range values {
		values[shard] = string(outputs[shard].First())
	}
	if IsStale(err) {
		err = TooLate(err)
	}
	return values, err
}
