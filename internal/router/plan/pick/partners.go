package pick

import (
	"fmt"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// partnerNumber is a column that counts a row's partners in a join.
const partnerNumber = "zoneproof_partner"

// TryEach has Last meet each row once for each time that a search has found it, as the join would. A BEFORE trigger that
// skips the row with one partner's values then gets the next one's. It returns one more array for Last, after so many of Supply's.
func (c *Claim) TryEach(versions [][]byte, supplied int) (pairs [][]byte) {
	met, most := map[string]int{}, 0
	for _, version := range versions {
		address := AddressOf(string(version))
		met[address]++
		pairs, most = append(pairs, fmt.Appendf(nil, "%s %d", address, met[address])), max(most, met[address])
	}
	if most < 2 {
		return nil
	}
	const spareTests = 500_000 // every row is tested for each number
	most = min(most, (len(versions)+spareTests)/len(met))
	c.pairsParam = valuesParam + len(c.found) + supplied
	from := c.picker.fragment("SELECT FROM pg_catalog.generate_series(1, %d) AS %s", most, partnerNumber).GetFromClause()
	found := &pg.NullTest{Arg: c.lookUp(c.pairsParam, c.pairsParam, pairOf(rowOf(c.from)), ""), Nulltesttype: pg.NullTestType_IS_NOT_NULL}
	(&Change{stmt: c.last}).narrow(&pg.Node{Node: &pg.Node_NullTest{NullTest: found}})
	if update := c.last.GetUpdateStmt(); update != nil {
		update.FromClause = from
	} else {
		c.last.GetDeleteStmt().UsingClause = from
	}
	return pairs
}

func pairOf(row string) string {
	return fmt.Sprintf("pg_catalog.concat(zoneproof.address(%[1]s.tableoid, %[1]s.ctid), ' ', %s)", row, partnerNumber)
}
