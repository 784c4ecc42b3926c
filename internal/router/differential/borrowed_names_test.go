package differential

import (
	"strings"
	"testing"
)

// ORDER BY prefers an output to a column, so no output that a router adds may have the name of either.
func testNamesOfAddedOutputs(t *testing.T, s servers) {
	w := s.twins(t, "added_outputs")
	w.create("CREATE SCHEMA added_outputs; CREATE TABLE jobs (k int PRIMARY KEY, zoneproof_key int, zoneproof_version int, zoneproof_1 int, zoneproof_2 int)", "jobs")
	w.must("INSERT INTO jobs SELECT g, -g, -g, -g, -g FROM generate_series(1, 30) g")
	for _, name := range []string{"zoneproof_key", "zoneproof_version", "zoneproof_1", "zoneproof_2"} {
		w.sameInOrder(lines(strings.ReplaceAll(`SELECT k FROM jobs ORDER BY NAME LIMIT 2 FOR UPDATE
			SELECT -k AS NAME FROM jobs ORDER BY NAME LIMIT 2 FOR UPDATE
			SELECT k FROM jobs ORDER BY NAME LIMIT 2
			UPDATE jobs SET NAME = NAME WHERE ctid IN (SELECT ctid FROM jobs ORDER BY NAME LIMIT 1) RETURNING k
			UPDATE jobs SET NAME = NAME WHERE k IN (SELECT k FROM jobs ORDER BY NAME LIMIT 1) RETURNING k`, "NAME", name))...)
	}
}
