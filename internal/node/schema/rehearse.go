package schema

import (
	"fmt"
	"math"
	"slices"
	"strings"

	"zoneproof/internal/catalog"
	"zoneproof/internal/wire"
)

// These compile and plan what a backend's first write would otherwise have to. They are for a read-only transaction.

// customPlans is how often PostgreSQL plans a statement for its values, before it tries a plan that it can keep.
const customPlans = 5

// impatiently keeps a rehearsal from waiting long for a step, or for whoever is setting a sequence.
const impatiently = "SET LOCAL lock_timeout = '20ms'"

// sampleKeys has a value of each type, which no search path can give another meaning.
var sampleKeys = map[catalog.KeyType]string{
	catalog.IntegerKey: "pg_catalog.int8 '0'",
	catalog.TextKey:    "pg_catalog.text ''",
	catalog.UUIDKey:    "pg_catalog.uuid '00000000-0000-0000-0000-000000000000'",
}

// RehearseWrites is a statement that calls the checks of a catalog's rows, and the tag of a commit. It ignores their
// refusals. Each is rolled back, so that it holds no lock while the next waits for one.
func RehearseWrites(c *catalog.Catalog) string {
	calls := []string{"tag(NULL, NULL)"}
	add := func(function string, of catalog.KeyType) {
		if key, known := sampleKeys[of]; known && !slices.Contains(calls, function+key+")") {
			calls = append(calls, function+key+")")
		}
	}
	for i := range c.Relations {
		add("holds(", c.Relations[i].KeyType)
		for _, index := range c.Relations[i].Indexes {
			add("post_entry(0, ", index.Type)
			add("report_entry(0, ", index.Type)
		}
	}
	var sql strings.Builder
	for _, call := range calls {
		sql.WriteString("BEGIN PERFORM zoneproof." + call + "; RAISE no_data_found; EXCEPTION WHEN OTHERS OR assert_failure THEN NULL; END; ")
	}
	return fmt.Sprintf("DO $$ BEGIN %s; FOR i IN 0..%d LOOP %s END LOOP; END $$", impatiently, customPlans, &sql)
}

// RehearseLevels has the calls that surround a draw from an interleaved sequence.
func (k Key) RehearseLevels(sequence string) []Call {
	// PostgreSQL takes its setting for -1. So a part goes far enough to find the level outdated, and draws nothing.
	outdated := wire.Level{Sequence: sequence, Since: math.MaxUint64, Position: math.MaxInt64}
	calls := []Call{k.CatchUp(outdated), k.CloseGaps(nil), k.ReadParts([]Part{{Level: wire.NoLevel(sequence)}})}
	return append([]Call{{SQL: impatiently}}, slices.Repeat(calls, customPlans+1)...)
}
