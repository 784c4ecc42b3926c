package transfer

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/pgsql"
	"zoneproof/internal/wire"
)

// Adopt answers the call AdoptMap. In the same transaction it deletes the rows that the shard had given away (rule 35).
func Adopt(ctx context.Context, connect func(context.Context, map[string]string) (*pgconn.PgConn, error), call *wire.AdoptMap) (wire.Fate, error) {
	conn, err := connect(ctx, settings)
	if err != nil {
		return wire.Unknown, err
	}
	defer hangUp(conn)
	s := &session{conn: conn}
	if err := conn.Exec(ctx, "BEGIN").Close(); err != nil {
		return wire.NotApplied, err
	}
	former, err := s.repeatSteps(ctx, call.Former, call.Lost, call.Holdings)
	if errors.Is(err, errAdopted) {
		return wire.NotApplied, nil
	} else if err != nil {
		return wire.NotApplied, err
	}
	known, _ := json.Marshal(call.Holdings) // numbers always encode
	shrank, err := s.first(ctx, fmt.Sprintf("SELECT zoneproof.adopt_map(%s, %d)", pgsql.Literal(string(known)), former))
	if err != nil || shrank[0] == "" {
		return wire.NotApplied, err
	}
	if shrank[0] == "t" {
		if err := s.deleteStrangers(ctx); err != nil {
			return wire.NotApplied, err
		}
	}
	return wire.Applied, conn.Exec(ctx, "CLOSE ALL; COMMIT").Close() // a commit would run the cursors that users' code has left
}

func (s *session) deleteStrangers(ctx context.Context) error {
	if _, err := s.findTables(ctx); err != nil {
		return err
	}
	if err := s.makeRunners(ctx); err != nil {
		return err
	}
	if err := s.deleteWhere(ctx, func(hash string) string {
		return fmt.Sprintf("%s <> '' AND NOT zoneproof.is_own_hash(%[1]s)", hash)
	}); err != nil {
		return err
	}
	return s.finish(ctx)
}

// deleteWhere deletes from every table the rows whose hashes meet a condition.
func (s *session) deleteWhere(ctx context.Context, condition func(hash string) string) error {
	for i := range s.tables {
		t := &s.tables[i]
		sql := fmt.Sprintf(`WITH gone AS (DELETE FROM ONLY %s AS t WHERE %s RETURNING 1)
			SELECT NULL::tid, NULL::xid, count(*)::text, ''::bytea FROM gone`, t.Name, condition(t.hash()))
		if err := s.run(ctx, t, sql, nil, func(r row) error {
			s.counted.moving += integer(string(r.line))
			return nil
		}); err != nil {
			return err
		}
	}
	return nil
}
