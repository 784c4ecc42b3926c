package audit

import "slices"

// Batches take the first jobs, whichever shards those are on, while others keep updating the same rows.
// Every job always matches, so the right keys are known.

const allJobs = "SELECT " + columns + " FROM jobs"

var jobUpdates = []work{
	{"job update", func(a *attempt) error {
		a.Writes = []int64{pick(a.random, a.firstJobs())}
		return a.exec("UPDATE jobs SET v = v + 1, writer = $2 WHERE k = $1", a.Writes[0], a.ID)
	}},
}

var batches = []work{
	{"one job for update", inBlock(func(a *attempt) error {
		key := pick(a.random, a.firstJobs())
		return a.lockJobs([]int64{key}, allJobs+" WHERE abs(k) = $1 LIMIT 1 FOR UPDATE", key)
	})},
	{"first jobs for share", inBlock(func(a *attempt) error {
		return a.lockJobs(a.firstJobs(), allJobs+" ORDER BY k LIMIT 2 FOR SHARE")
	})},
	{"batch update", func(a *attempt) error {
		a.Writes = a.firstJobs()
		return a.lockJobs(a.Writes,
			"UPDATE jobs SET v = v + 1, writer = $1 WHERE k IN (SELECT k FROM jobs ORDER BY k LIMIT 2 FOR UPDATE) RETURNING "+columns, a.ID)
	}},
	{"batch that skips locked jobs", inBlock((*attempt).workOffJobs)},
}

func (a *attempt) firstJobs() []int64 { return slices.Clone(a.counters["jobs"][:2]) }

// lockRows records each row as a result of its own, since rows are locked at different moments.
func (a *attempt) lockRows(sql string, args ...any) ([]Row, error) {
	rows, err := a.query(sql, args...)
	if err != nil {
		return nil, err
	}
	whole := a.Results[len(a.Results)-1]
	a.Results = a.Results[:len(a.Results)-1]
	for i := range rows {
		whole.Rows = rows[i : i+1]
		a.Results = append(a.Results, whole)
	}
	return rows, nil
}

func (a *attempt) lockJobs(keys []int64, sql string, args ...any) error {
	rows, err := a.lockRows(sql, args...)
	if err != nil {
		return err
	}
	return a.expectKeys(rows, keys)
}

// workOffJobs computes the next versions in the client, which is right only if no job has two holders.
func (a *attempt) workOffJobs() error {
	rows, err := a.lockRows(allJobs + " ORDER BY k LIMIT 2 FOR UPDATE SKIP LOCKED")
	if err != nil {
		return err
	}
	if len(rows) > 2 || len(rows) == 2 && rows[0].Key >= rows[1].Key {
		return wrongAnswer("the first two free jobs were %+v", rows)
	}
	for _, row := range rows {
		if err := a.writeVersion("jobs", row.Key, row.Version+1); err != nil {
			return err
		}
	}
	return nil
}
