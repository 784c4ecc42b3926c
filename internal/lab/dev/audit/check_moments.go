package audit

import "sort"

// The rows of one result must be of one moment, and a session's moments must follow each other.

// pairing lists the versions that single commits gave to two counters, in the order of the first's.
type pairing map[[2]int64][][2]int64

// writtenTogether pairs the rows of whole commits, or only those of each shard's part.
func (c *checker) writtenTogether(whole bool) pairing {
	p := pairing{}
	for key, rows := range c.versions {
		for _, row := range rows {
			for _, other := range c.applied[row.Writer] {
				if keys := [2]int64{key, other.Key}; other.Key != key && (whole || c.shardOf[row] == c.shardOf[other]) {
					p[keys] = append(p[keys], [2]int64{row.Version, other.Version})
				}
			}
		}
	}
	return p
}

func (c *checker) checkOneMoment(r *Request, result Result, commits, parts pairing) {
	promise, together := OneMoment, commits
	if result.Replica {
		promise, together = ShardWhole, parts
	}
	if result.Sum != nil && *result.Sum != 0 && (result.Local || !result.Replica) {
		c.broken(promise, "%v found the balances off by %d", r, *result.Sum)
	}
	for _, row := range result.Rows {
		for _, other := range result.Rows {
			// A read with a token names its keys, so a step may have left them to two shards' replicas.
			if result.TokenOf != 0 && (c.moved[row.Key] || c.moved[other.Key]) {
				continue
			}
			pairs := together[[2]int64{row.Key, other.Key}]
			n := sort.Search(len(pairs), func(i int) bool { return pairs[i][0] > row.Version })
			if n > 0 && other.Version < pairs[n-1][1] {
				c.broken(promise, "%v was shown %+v and %+v, though one commit wrote their versions %v", r, row, other, pairs[n-1])
				return
			}
		}
	}
}

// checkInOrder requires a result that shows a commit to show all that were acknowledged before that one began.
func (c *checker) checkInOrder(r *Request, result Result, acknowledged knowledge) {
	var latest *Request
	for _, row := range result.Rows {
		if w := c.requests[row.Writer]; w != nil && w != r && c.isTrue(row) && (latest == nil || w.Start > latest.Start) {
			latest = w
		}
	}
	if result.Replica || result.Unordered || latest == nil || latest.Start <= result.Start {
		return
	}
	for _, row := range result.Rows {
		if version, first := acknowledged.before(row.Key, latest.Start); row.Version < version {
			c.broken(InOrder, "%v was shown the write of %v, and %+v, which lacks that of %v", r, latest, row, first.by)
			return
		}
	}
}

// checkSessions requires that no session of replicas is shown an older version than it has seen.
// A session's requests are listed in the order in which it sent them.
func (c *checker) checkSessions() {
	newest := map[[2]int64]int64{}
	for _, r := range c.Requests {
		for _, result := range r.Results {
			if r.Outcome != Committed || !result.Replica {
				continue
			}
			for _, row := range result.Rows {
				seen := [2]int64{r.Session, row.Key}
				if row.Version < newest[seen] {
					c.broken(Forward, "%v was shown %+v, after its session had seen version %d", r, row, newest[seen])
				}
				newest[seen] = row.Version
			}
		}
	}
}
