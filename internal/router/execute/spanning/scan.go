package spanning

import (
	"slices"

	"zoneproof/internal/owners"
	"zoneproof/internal/router/execute/executor"
	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/wire"
)

const (
	scanPortal = "zoneproof spanning scan"
	pageRows   = 4 * wire.MaxEntries
)

// scan reads a query's rows from one part of a transaction of DDL, a page at a time.
type scan struct {
	*executor.Env
	shard int
	under *owners.Map
	// rows are what is left of a page. Fresh says that they are all of it, and full that another may follow.
	rows        [][][]byte
	fresh, full bool
}

// openScans returns those that have rows. They miss none, since they fail if a step comes between them.
func openScans(s *executor.Env, shards []int, sql string) (scans []*scan, _ error) {
	under := s.View.Map()
	for _, shard := range shards {
		sc := &scan{Env: s, shard: shard, under: under}
		if err := sc.read(executor.CloseStep(scanPortal), wire.Step{Op: wire.Bind, SQL: sql, Portal: scanPortal, Values: pgmsg.BindValues(nil, nil)}); err != nil {
			return nil, err
		}
		scans = append(scans, sc)
	}
	return slices.DeleteFunc(scans, (*scan).ended), nil
}

func (sc *scan) read(first ...wire.Step) error {
	sc.ResetWait()
	output, err := sc.Co.Obligations().Probe(sc.shard, sc.under, append(first, wire.Step{Op: wire.Execute, Portal: scanPortal, MaxRows: pageRows}))
	sc.rows = output.Rows()
	sc.fresh, sc.full = true, len(sc.rows) == pageRows
	if err == nil && !sc.full {
		_, err = sc.Co.Obligations().Probe(sc.shard, sc.under, []wire.Step{executor.CloseStep(scanPortal)})
	}
	return err
}

func (sc *scan) skip(rows int) error {
	sc.rows, sc.fresh = sc.rows[rows:], false
	if sc.ended() && sc.full {
		return sc.read()
	}
	return nil
}

func (sc *scan) ended() bool { return len(sc.rows) == 0 }
