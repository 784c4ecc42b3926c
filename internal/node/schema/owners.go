package schema

import (
	"context"
	"encoding/json"
	"fmt"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/owners"
)

// movedFormat takes the place of Format at a shard's first step, since no earlier release could run it then.
const movedFormat = 2

// ReadMap returns the map of owners as the shard knows it. It works on a standby too.
func ReadMap(ctx context.Context, conn *pgconn.PgConn) (*owners.Map, error) {
	var holdings []owners.Holding
	row, err := queryRow(ctx, conn, "SELECT zoneproof.read_map()")
	if err == nil {
		err = json.Unmarshal(row[0], &holdings)
	}
	if err != nil {
		return nil, fmt.Errorf("read the map of owners: %w", err)
	}
	return owners.New(holdings)
}
