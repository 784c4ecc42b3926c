package mover

import (
	"cmp"
	"encoding/json"
	"fmt"
	"strings"

	"zoneproof/internal/catalog"
	"zoneproof/internal/router/plan/foresee"
	"zoneproof/internal/wire"
)

// mostNamed bounds an error's length.
const mostNamed = 50

// foresee takes shard 0's answer as its part begins.
func (j *joining) foresee(begun *wire.Joined) error {
	var stored []foresee.Stored
	if err := json.Unmarshal([]byte(cmp.Or(begun.Definitions, "[]")), &stored); err != nil { // release 0.4.0 gives none
		return fmt.Errorf("decode the policies and views: %w", err)
	}
	after := j.fleet.Catalog()
	if j.shard == 1 {
		after = new(catalog.Catalog)
		if err := json.Unmarshal([]byte(begun.Catalog), after); err != nil {
			return fmt.Errorf("decode the catalog that the join would leave: %w", err)
		}
	}
	err := naming("these depend on the order of a reference table's rows, which differs between shards. "+
		"Define each again in a statement of its own, as PostgreSQL now prints it:", foresee.Unordered(after, stored))
	if err != nil || j.shard > 1 || j.acceptsRefusals {
		return err
	}
	return naming("these work on one shard, but may get 0A000 on several. Change them, or give --accept-refusals:", foresee.Refusals(after, stored))
}

func naming(heading string, lines []string) error {
	if len(lines) == 0 {
		return nil
	}
	if more := len(lines) - mostNamed; more > 0 {
		lines = append(lines[:mostNamed], fmt.Sprintf("and %d more", more))
	}
	return lastingError(heading + "\n" + strings.Join(lines, "\n"))
}
