package serve

import (
	"context"

	"github.com/jackc/pgx/v5/pgconn"
	pg "github.com/pganalyze/pg_query_go/v6"

	"zoneproof/internal/node/schema"
	"zoneproof/internal/sql/parser"
	"zoneproof/internal/wire"
)

// A rewrite or an index's build takes a blank page for an empty one, and its WAL doesn't show what it has read.
// So the node scrubs the sources of such work before that can commit (rule 26).

type sourceLister func(context.Context, *pgconn.PgConn, string) ([]schema.Source, error)

// vetScans comes before the end of a transaction that has run DDL.
func (j *job) vetScans() {
	if scans := j.askBackend(schema.ListScans(j.backend.PID())); scans != "" {
		j.vetSources(schema.ScannedSources, scans)
	}
}

// vetMaintenance comes before a statement that commits as it goes.
func (j *job) vetMaintenance(sql string) {
	parsed, _ := pg.Parse(parser.WithoutComments(sql)) // it has no statements if it fails
	for _, raw := range parsed.GetStmts() {
		tables, builds := rewrittenBy(raw.GetStmt())
		reindex, index := raw.GetStmt().GetReindexStmt(), raw.GetStmt().GetIndexStmt()
		var names []string
		for _, table := range append(tables, reindex.GetRelation(), index.GetRelation()) {
			if table != nil {
				names = append(names, quoteName(table.GetSchemaname(), table.GetRelname()))
			}
		}
		switch {
		case names != nil:
			j.vetSources(schema.NamedSources, j.askBackend(schema.ResolveNames(names)))
		case reindex.GetKind() == pg.ReindexObjectType_REINDEX_OBJECT_SCHEMA:
			j.vetSources(schema.SourcesIn, reindex.GetName())
		case builds || reindex != nil:
			j.vetSources(schema.SourcesIn, "")
		}
	}
}

func (j *job) vetSources(list sourceLister, of string) {
	s, d := j.server, j.duty
	if !j.ok() || s.config.VetSource == nil || j.onReplica() {
		return
	}
	err := j.heeding(func(ctx context.Context) error {
		sources, err := withOwnUntil(ctx, s.own, d, func(ctx context.Context, conn *pgconn.PgConn) ([]schema.Source, error) { return list(ctx, conn, of) })
		for i := 0; i < len(sources) && err == nil; i++ {
			err = s.config.VetSource(ctx, sources[i].Path, sources[i].Pages)
		}
		return err
	})
	if err != nil && j.ok() {
		s.config.Log.Warn("refusing a statement whose table has not passed a scrub", "err", err)
		j.refuse(wire.Aborted, "a table that the statement reads has not passed a scrub of the primary's disk")
	}
}

// heeding runs long work of the node's own, which a cancel or an abort of the job ends.
func (j *job) heeding(work func(context.Context) error) error {
	ctx, cancel := context.WithCancel(j.duty.Postgres)
	defer cancel()
	verdict := make(chan error)
	go func() { verdict <- work(ctx) }()
	for {
		if j.heedSignals(); !j.ok() {
			cancel()
		}
		select {
		case <-j.wake:
		case err := <-verdict:
			return err
		}
	}
}
