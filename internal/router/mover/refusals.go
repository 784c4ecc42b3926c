package mover

import (
	"encoding/json"
	"fmt"
	"strings"

	"zoneproof/internal/catalog"
	"zoneproof/internal/router/plan/foresee"
)

// mostNamed bounds an error's length.
const mostNamed = 50

// requireNoRefusals takes the catalog that a lone shard would have after a join.
func requireNoRefusals(document string) error {
	var after catalog.Catalog
	if err := json.Unmarshal([]byte(document), &after); err != nil {
		return fmt.Errorf("decode the catalog that the join would leave: %w", err)
	}
	refusals := foresee.Refusals(&after)
	if len(refusals) == 0 {
		return nil
	}
	if more := len(refusals) - mostNamed; more > 0 {
		refusals = append(refusals[:mostNamed], fmt.Sprintf("and %d more", more))
	}
	return lastingError("these work on one shard, but may get 0A000 on several. Change them, or give --accept-refusals:\n" + strings.Join(refusals, "\n"))
}
