package serve

import (
	"context"
	"strings"
	"sync/atomic"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/node/duty"
	"zoneproof/internal/node/schema"
)

const (
	staleWordsAdvice = "an earlier upgrade changed which letters text search knows, so searches may miss older rows: " +
		"compute any stored tsvector again, and then end this notice with SELECT zoneproof.use_all_alphabets()"
	lostEntriesAdvice = ", so some lookups ask every shard: unless a seat that is away returns and ends this, run zoneproof.drop_global_index and then zoneproof.global_index"
	doubtedAdvice     = "a vouch may have lost writes, so this shard refuses to use these reference tables until zoneproof.reference_table has compared their copies: "
	constraintsAdvice = "a vouch or a restore may have broken constraints that span shards, so run zoneproof.check_constraints on each of these tables: "
	displacedAdvice   = "some moved rows were not taken back, since older rows have their unique values: zoneproof.displaced_rows has them, for these tables: "
	stoppedAdvice     = "a vouch may have lost draws, so these sequences give no values until setval moves them past all that any shard or client has: "
)

// advice is what a primary has for the operator, at one version of the catalog, in one run of PostgreSQL.
// Once the primary serves, only DDL changes it, unless it awaits a setval, an absent seat or a repeated step.
type advice struct {
	run     context.Context
	version uint64
	text    string
	mayEnd  bool
}

// adviser keeps the advice current.
type adviser struct {
	server *Server
	advice atomic.Pointer[advice]
}

func (a *adviser) pollAdvice(d *duty.Duty) error {
	if d.Primary == nil || !a.server.migration.migrated(d) || a.server.meetsBacklog(d) {
		return nil
	}
	now := advice{run: d.Postgres, version: a.server.version.Load()}
	if known := a.advice.Load(); known != nil && known.run == now.run && known.version == now.version && !known.mayEnd {
		return nil
	}
	var err error
	if now.mayEnd, err = withOwn(a.server.own, d, schema.DisplacedMayChange); err != nil {
		return err
	}
	if now.text, err = withOwn(a.server.own, d, a.findAdvice); err == nil {
		now.mayEnd = now.mayEnd || strings.HasPrefix(now.text, stoppedAdvice) || strings.Contains(now.text, lostEntriesAdvice) || strings.Contains(now.text, constraintsAdvice)
		a.advice.Store(&now)
	}
	return err
}

func (a *adviser) findAdvice(ctx context.Context, conn *pgconn.PgConn) (string, error) {
	var all []string
	sequences, err := schema.SequencesStillStopped(ctx, conn)
	if err != nil {
		return "", err
	} else if sequences != "" {
		all = append(all, stoppedAdvice+sequences)
	}
	copies, err := schema.DoubtedCopies(ctx, conn)
	if err != nil {
		return "", err
	} else if copies != "" {
		all = append(all, doubtedAdvice+copies)
	}
	tables, err := schema.DoubtedConstraints(ctx, conn)
	if err != nil {
		return "", err
	} else if tables != "" {
		all = append(all, constraintsAdvice+tables)
	}
	if tables, err = schema.DisplacedTables(ctx, conn); err != nil {
		return "", err
	} else if tables != "" {
		all = append(all, displacedAdvice+tables)
	}
	indexes, err := schema.IndexesWithLostEntries(ctx, conn)
	if indexes != "" {
		all = append(all, "a vouch may have lost entries of the global index on "+indexes+lostEntriesAdvice)
	}
	if err == nil && a.server.config.Shard == 0 { // which speaks for the cluster, since all shards were changed alike
		var stale bool
		if stale, err = schema.MayHaveStaleWords(ctx, conn); stale {
			all = append(all, staleWordsAdvice)
		}
	}
	return strings.Join(all, "; "), err
}

func (a *adviser) currentAdvice(d *duty.Duty) string {
	if known := a.advice.Load(); known != nil && known.run == d.Postgres && d.Primary != nil {
		return known.text
	}
	return ""
}
