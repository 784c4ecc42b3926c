package audit

import (
	"cmp"
	"slices"
	"sort"
	"time"
)

const stalenessLimit = 5 * time.Second

// Every write names its version, so the order of each counter's writes is known, and
// linearizability needs no search. A result must hold a version that was really
// written, by a request that had begun, and that is no older than any that some client
// knew of before the statement was sent.

// sighting is a moment at which a client learnt that a version was committed.
type sighting struct {
	at time.Duration
	by *Request
	// key is the counter that it saw, which may be another of the same commit.
	key int64
}

// knowledge has, for each counter, the first sighting of each version, as far as there is one.
type knowledge map[int64][]sighting

// before returns the highest version that was known before a time.
func (k knowledge) before(key int64, t time.Duration) (version int64, first sighting) {
	n := sort.Search(len(k[key]), func(i int) bool { return k[key][i].at >= t })
	if n == 0 {
		return 0, sighting{}
	}
	return int64(n - 1), k[key][n-1]
}

// learn notes a sighting of a version, and so of all earlier ones, and of all that their commits wrote.
// Sightings must come in the order of their times.
func (c *checker) learn(k knowledge, seen Row, s sighting) {
	for todo := []Row{seen}; len(todo) > 0; todo = todo[1:] {
		row := todo[0]
		for v := int64(len(k[row.Key])); v <= row.Version && v < int64(len(c.versions[row.Key])); v++ {
			k[row.Key] = append(k[row.Key], s)
			todo = append(todo, c.applied[c.versions[row.Key][v].Writer]...)
		}
	}
}

// knowledge gathers what acknowledgements revealed, and with reads what primaries' results did too.
func (c *checker) knowledge(reads bool) knowledge {
	type event struct {
		sighting
		row Row
	}
	var events []event
	for _, r := range c.Requests {
		if r.Outcome != Committed {
			continue
		}
		for _, row := range c.applied[r.ID] {
			events = append(events, event{sighting{r.End, r, row.Key}, row})
		}
		for _, result := range r.Results {
			for _, row := range result.Rows {
				if reads && !result.Replica && c.isTrue(row) {
					events = append(events, event{sighting{result.End, r, row.Key}, Row{Key: row.Key, Version: othersVersion(r, row)}})
				}
			}
		}
	}
	slices.SortFunc(events, func(a, b event) int { return cmp.Compare(a.at, b.at) })
	k := knowledge{}
	for _, e := range events {
		c.learn(k, e.row, e.sighting)
	}
	return k
}

// othersVersion is the last version by another transaction that a row shows.
func othersVersion(r *Request, row Row) int64 {
	if row.Writer == r.ID {
		return row.Version - 1
	}
	return row.Version
}

func (c *checker) isTrue(row Row) bool {
	versions := c.versions[row.Key]
	return row.Version >= 0 && row.Version < int64(len(versions)) && versions[row.Version] == row
}

// checkResults judges the results of the transactions that committed. The others' are void.
func (c *checker) checkResults() {
	acknowledged, seen := c.knowledge(false), c.knowledge(true)
	commits, parts := c.writtenTogether(true), c.writtenTogether(false)
	for _, r := range c.Requests {
		if r.Outcome != Committed {
			continue
		}
		if r.Repeats && !slices.Equal(r.Results[0].Rows, r.Results[1].Rows) {
			c.broken(Exclusive, "%v read %+v, and then %+v", r, r.Results[0].Rows, r.Results[1].Rows)
		}
		for _, result := range r.Results {
			c.checkOneMoment(r, result, commits, parts)
			c.checkInOrder(r, result, acknowledged)
			for _, row := range result.Rows {
				switch writer := c.requests[row.Writer]; {
				case c.versions[row.Key] == nil: // a parcel, or already reported
				case !c.isTrue(row) || writer != nil && writer.Start > result.End:
					c.broken(TrueRows, "%v was shown %+v, which had not been committed", r, row)
				case result.Replica:
					c.checkReplicaRow(r, result, row, acknowledged)
				default:
					c.checkPrimaryRow(r, result, row, seen)
				}
			}
		}
	}
}

func (c *checker) checkPrimaryRow(r *Request, result Result, row Row, seen knowledge) {
	version, first := seen.before(row.Key, result.Start)
	if othersVersion(r, row) >= version {
		return
	}
	promise := Linearizable
	if first.key != row.Key {
		promise = SeenWhole
	}
	c.broken(promise, "%v asked at %.4f s and was shown %+v, though %v had seen version %d, or its commit's effect on key %d, at %.4f s",
		r, result.Start.Seconds(), row, first.by, version, first.key, first.at.Seconds())
}

func (c *checker) checkReplicaRow(r *Request, result Result, row Row, acknowledged knowledge) {
	if version, first := acknowledged.before(row.Key, result.Start-stalenessLimit); row.Version < version {
		c.broken(Fresh, "%v was shown %+v, though version %d was committed by %.4f s", r, row, version, first.at.Seconds())
	}
	for _, written := range c.applied[result.TokenOf] {
		if written.Key == row.Key && written.Version > row.Version {
			c.broken(Token, "%v was shown %+v, with the token of the write %+v", r, row, written)
		}
	}
}
