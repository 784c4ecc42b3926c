package admin

import (
	"context"

	"zoneproof/internal/catalog"
	"zoneproof/internal/router/fleet"
)

// SweepIndexes removes now the entries of global indexes that no row needs.
func SweepIndexes(ctx context.Context, f *fleet.Fleet, role catalog.Acting) (string, error) {
	if err := authorize(role); err != nil {
		return "", err
	}
	switch err := f.SweepAll(ctx); {
	case ctx.Err() != nil:
		return "", context.Cause(ctx)
	case err != nil:
		return "", failure("55000", "Run it again once long transactions and changes of the schema have ended.", "the sweep stopped: %v", err)
	}
	return "the global indexes have no stale entries", nil
}
