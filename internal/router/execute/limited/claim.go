package limited

import (
	"errors"
	"fmt"
	"slices"
	"strconv"

	"zoneproof/internal/owners"
	"zoneproof/internal/router/emulate/usertype"
	"zoneproof/internal/router/execute/executor"
	"zoneproof/internal/router/merge"
	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/router/plan/pick"
	"zoneproof/internal/terse"
)

const (
	// maxPickedRows bounds the rows that a statement tries to lock, whose versions the router holds.
	maxPickedRows = 100_000
	// maxSearches bounds how often a statement starts over.
	maxSearches = 1000
	// spareCandidates is the least that a search adds to the LIMIT, once rows may be passed over.
	spareCandidates = 32
	// namingColumns end each row of a search: its version, identity and key.
	namingColumns = 3
)

var errRestless = errors.New("the first rows kept changing before they could be locked")

// candidate is a row as a search saw it.
type candidate struct {
	version, identity, key []byte
	values                 [][]byte
	// spared says that it is in the pick with no lock.
	spared bool
}

// claiming locks a pick. All its rows come from one search, and are still the versions that the search
// saw. So they are what one PostgreSQL would have locked under that search's snapshot.
type claiming struct {
	*write
	*pick.Claim
	wanted int
	// values is how many further columns the search keeps.
	values int
	// under is the map from before the latest search.
	under *owners.Map
	// passed has the versions that PostgreSQL would pass over too: another has locked them, or a policy forbids the lock.
	passed map[string]bool
	// moved has the identities of the rows that have changed between a search and its lock.
	moved map[string]bool
	// reached, if set, gives the versions that need a lock.
	reached string
	// vetted says that after the last search it gave no row outside the pick.
	vetted bool
	// locked names the rows that it may have locked. Unlock frees them all, and unlocks counts its calls.
	locked  map[string]bool
	unlock  func() error
	unlocks int
	// retried counts towards maxRetriedRows.
	retried int
}

func (b *write) newClaiming(queries *pick.Claim, values Columns) (*claiming, error) {
	if slices.Contains(values.Inexact, true) {
		fields, err := b.x.Shards.Describe(queries.Find)
		if err != nil {
			return nil, err
		}
		inexact := make([]bool, len(fields))
		copy(inexact[len(fields)-namingColumns-len(values.Inexact):], values.Inexact)
		queries.Find = merge.SpellExactly(queries.Find, inexact)
	}
	limit, err := b.columns(1, executor.Query{SQL: queries.Limit})
	if err != nil {
		return nil, err
	}
	c := &claiming{write: b, Claim: queries, wanted: maxPickedRows + 1, values: len(values.Names), passed: map[string]bool{}, moved: map[string]bool{}, locked: map[string]bool{}}
	if size, err := strconv.Atoi(string(limit[0][0])); err == nil { // or else it is NULL
		c.wanted = min(size, c.wanted)
	}
	return c, nil
}

// columnsOf returns the values that the search kept of some rows, and then their versions and identities.
func (c *claiming) columnsOf(rows []candidate) [][][]byte {
	columns := make([][][]byte, c.values+2)
	for _, row := range rows {
		for i, value := range append(slices.Clip(row.values), row.version, row.identity) {
			columns[i] = append(columns[i], value)
		}
	}
	return columns
}

func (b *write) claim(queries *pick.Claim) (*executor.Query, error) {
	rows, err := b.lockAll(queries)
	if err != nil {
		return nil, err
	}
	further := slices.Concat(rows.Naming, rows.Values)
	if b.paced {
		queries.Rank()
		further, b.pace = append(further, Ranks(len(rows.Versions))), rows.Pace
	}
	if queries.TryEach(rows.Versions, 0) {
		further = append(further, Ranks(len(rows.Versions)))
	}
	sql, err := queries.Last(rows.Names, rows.Casts)
	return b.filled(sql, further, b.x.Formats), err
}

// addModifiers has the casts of a query's columns also restore lengths and precisions, which clients are told.
func (b *write) addModifiers(query string, casts []string) error {
	if query == "" {
		return nil
	}
	fields, err := b.x.Shards.Describe(query)
	for i, field := range fields {
		if err == nil && field.Modifier >= 0 && field.Type < usertype.FirstUserOID {
			var name string
			name, err = b.s.AskFact(b.x.Scope, fmt.Sprintf("SELECT pg_catalog.format_type(%d, %d)", field.Type, field.Modifier))
			casts[i] += "::" + name
		}
	}
	return err
}

func (c *claiming) firstCount() int {
	if c.Skips && c.wanted > 0 {
		return min(2*c.wanted+spareCandidates, maxPickedRows+1)
	}
	return c.wanted
}

// lockFrom takes the first search's rows, and searches again for as long as it must.
func (c *claiming) lockFrom(found []candidate) ([]candidate, error) {
	count := c.firstCount()
	for range maxSearches {
		chosen, current, err := c.lockFirst(found)
		switch {
		case err != nil:
			return nil, err
		case !current:
		case len(chosen) == c.wanted || len(found) < count:
			return chosen, nil
		default:
			count = min(4*count+spareCandidates, maxPickedRows+1)
		}
		if found, err = c.search(count); err != nil {
			return nil, err
		}
		if err := c.unlockPushedOut(found); err != nil {
			return nil, err
		}
	}
	return nil, errRestless
}

func (c *claiming) search(count int) ([]candidate, error) {
	c.under = c.s.View.Map()
	columns, err := c.columns(c.values+namingColumns, executor.Query{SQL: c.Find, Filled: true}, strconv.AppendInt(nil, int64(count), 10))
	if err != nil {
		return nil, err
	}
	found, names := make([]candidate, len(columns[0])), columns[c.values:]
	for i := range found {
		found[i] = candidate{version: names[0][i], identity: names[1][i], key: names[2][i]}
		for _, column := range columns[:c.values] {
			found[i].values = append(found[i].values, column[i])
		}
	}
	return found, c.spare(found)
}

// lockFirst locks candidates in their order until it has enough. It stops if it finds that the search is not current.
func (c *claiming) lockFirst(found []candidate) (chosen []candidate, current bool, err error) {
	for next := 0; len(chosen) < c.wanted && next < len(found); {
		var tried []candidate
		for ; len(chosen)+len(tried) < c.wanted && next < len(found); next++ {
			if row := found[next]; row.spared {
				chosen = append(chosen, row)
			} else if !c.passed[string(row.version)] {
				tried = append(tried, row)
			}
		}
		if max(next, len(c.passed)+len(c.moved)) > maxPickedRows {
			return nil, false, pgmsg.PastLimit("rows that one statement locks or skips after a search of several shards", maxPickedRows, "Take fewer rows at a time.")
		}
		locked, missed, err := c.lockRows(tried)
		if err != nil {
			return nil, false, err
		}
		chosen = append(chosen, locked...)
		// Whoever has changed a row had it locked, so SKIP LOCKED may pass over that too. But a step changes rows that no client has locked.
		var changed []candidate
		if !c.Skips || c.s.View.Map() != c.under {
			if missed, changed, err = c.sift(c.Check, missed); err != nil {
				return nil, false, err
			}
		}
		for _, row := range slices.Concat(locked, terse.Choose(c.Skips, nil, changed)) { // a lock that has waited for a change stays on the new version
			c.locked[row.name()] = true
		}
		for _, row := range missed {
			c.passed[string(row.version)] = true
		}
		if len(changed) > 0 {
			return nil, false, c.holdRestless(changed)
		}
	}
	return chosen, true, nil
}

// sift divides rows into those whose versions a query gives, and the rest.
func (b *write) sift(sql string, rows []candidate) (given, rest []candidate, err error) {
	if len(rows) == 0 {
		return nil, nil, nil
	}
	columns, err := b.columns(1, executor.Query{SQL: sql, Filled: true}, naming(rows)...)
	given, rest = divide(rows, columns[0])
	return given, rest, err
}

func divide(rows []candidate, list [][]byte) (given, rest []candidate) {
	versions := map[string]bool{}
	for _, version := range list {
		versions[string(version)] = true
	}
	for _, row := range rows {
		if versions[string(row.version)] {
			given = append(given, row)
		} else {
			rest = append(rest, row)
		}
	}
	return given, rest
}

// holdRestless locks the rows that have got away before, so that the next search finds them at rest.
func (c *claiming) holdRestless(changed []candidate) error {
	if c.Skips { // which must not wait
		return nil
	}
	var keys, identities [][]byte
	for _, row := range slices.DeleteFunc(changed, func(row candidate) bool { return row.identity == nil }) {
		if c.moved[string(row.identity)] {
			keys, identities = append(keys, row.key), append(identities, row.identity)
		}
		c.moved[string(row.identity)] = true
	}
	if keys == nil {
		return nil
	}
	_, err := c.columns(1, executor.Query{SQL: c.Hold, Filled: true}, executor.ArrayOf(keys), executor.ArrayOf(identities))
	return err
}

// naming returns the parameters by which a claim's queries name rows.
func naming(rows []candidate) [][]byte {
	var keys, versions [][]byte
	for _, row := range rows {
		keys, versions = append(keys, row.key), append(versions, row.version)
	}
	return [][]byte{executor.ArrayOf(keys), executor.ArrayOf(versions), addressesOf(versions)}
}
