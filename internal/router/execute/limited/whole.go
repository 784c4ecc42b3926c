package limited

import (
	"zoneproof/internal/router/execute/executor"
	"zoneproof/internal/router/execute/merged"
	"zoneproof/internal/router/plan/pick"
)

// Locked are the rows of a claim. Each is locked, and is still the version that one search saw.
type Locked struct {
	// Versions may name a row several times, as a join may.
	Versions [][]byte
	// Naming and Values are the arrays that the claim's Last takes. Columns describes the latter.
	Naming, Values [][]byte
	Columns
	Pace *Pace
}

// LockAll locks the rows of a claim. Refusal is for values that can't be carried, and paced is as for [Lock].
func LockAll(s *executor.Env, x merged.Execution, queries *pick.Claim, refusal error, paced bool) (Locked, error) {
	return (&write{s: s, x: x, types: x.Params.OIDs, refusal: refusal, paced: paced}).lockAll(queries)
}

// Carried returns a query's columns, or else a refusal.
func Carried(s *executor.Env, x merged.Execution, query string, refusal error) (Columns, error) {
	return (&write{s: s, x: x, types: x.Params.OIDs, refusal: refusal}).carried(query)
}

func (b *write) lockAll(queries *pick.Claim) (Locked, error) {
	values, err := b.carried(queries.Values)
	if err != nil {
		return Locked{}, err
	}
	if err := b.addModifiers(queries.Values, values.Casts); err != nil {
		return Locked{}, err
	}
	c, err := b.newClaiming(queries, values)
	if err != nil {
		return Locked{}, err
	}
	chosen, err := c.lockPick()
	if err != nil {
		return Locked{}, err
	}
	columns := c.columnsOf(chosen)
	rows := Locked{Versions: columns[c.values], Naming: naming(chosen), Columns: values}
	for _, column := range columns[:c.values] {
		rows.Values = append(rows.Values, executor.ArrayOf(column))
	}
	if b.paced {
		rows.Pace = c.pace(chosen)
	}
	return rows, nil
}
