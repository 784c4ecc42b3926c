package pick

// pairsSQL joins a row with each place at which its version stands in an array. PostgreSQL takes the series of one row for a
// thousand. So however few rows it expects of the table, a hash join looks cheaper than a loop within a loop.
const pairsSQL = `SELECT FROM (SELECT pg_catalog.unnest($%d::pg_catalog.text[]), pg_catalog.unnest($%d::pg_catalog.text[])
		FROM pg_catalog.generate_series(1, (SELECT 1))) AS zoneproof_pairs (zoneproof_version, zoneproof_place)
	WHERE %s OPERATOR(pg_catalog.=) zoneproof_version`

// TryEach has Last meet each row once for each time that the search has found it, as the join would. A BEFORE trigger that skips the
// row with one partner's values then gets the next one's. After so many arrays of Supply's, Last takes one that numbers the places.
func (c *Claim) TryEach(supplied int) {
	c.placesParam = valuesParam + len(c.found) + supplied
	pairs := c.picker.fragment(pairsSQL, c.params+versionsParam, c.params+c.placesParam, versionOf(rowOf(c.from)))
	(&Change{stmt: c.last}).narrow(pairs.GetWhereClause())
	if update := c.last.GetUpdateStmt(); update != nil {
		update.FromClause = pairs.GetFromClause()
	} else {
		c.last.GetDeleteStmt().UsingClause = pairs.GetFromClause()
	}
}
