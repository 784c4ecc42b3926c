package wire

import (
	"crypto/rand"
	"fmt"
	"strconv"
	"strings"
	"time"

	"zoneproof/internal/footprint"
	"zoneproof/internal/owners"
	"zoneproof/internal/wal"
)

// A GID is this prefix, which carries its version, and then the deciding shard, a
// random name and the footprint, with colons between them. So PostgreSQL keeps the
// footprint through a failover.
const gidPrefix = "zoneproof/1:"

// NewGID names a transaction across shards.
func NewGID(decider int, changes *footprint.Footprint) string {
	return gidPrefix + strconv.Itoa(decider) + ":" + rand.Text() + ":" + changes.Text()
}

// DeciderOf returns the shard that decides a transaction.
func DeciderOf(gid string, shards int) (int, error) {
	rest, ours := strings.CutPrefix(gid, gidPrefix)
	number, _, _ := strings.Cut(rest, ":")
	decider, err := strconv.Atoi(number)
	if !ours || err != nil || decider < 0 || decider >= shards {
		return 0, fmt.Errorf("%q was not named by a router of this release", gid)
	}
	return decider, nil
}

// FootprintOf returns what a transaction may have changed, and whether its router said.
// Those of 0.1.0 don't. One that was prepared by hand is on one shard, so nobody need wait for it.
func FootprintOf(gid string) (changes footprint.Footprint, said bool) {
	const place = 3
	if !strings.HasPrefix(gid, gidPrefix) {
		return changes, false
	}
	if fields := strings.Split(gid, ":"); len(fields) > place {
		return footprint.Parse(fields[place]), true
	}
	return footprint.Everything, false
}

// WithSlice makes a GID that of a step (rule 29). Its footprint can then have up to 15 keys.
func WithSlice(gid string, slice owners.Range) string { return gid + ":" + slice.String() }

// SliceOf returns the hashes that a transaction moves, if it is a step.
func SliceOf(gid string) (_ owners.Range, isStep bool) {
	const colons = 4
	if !strings.HasPrefix(gid, gidPrefix) || strings.Count(gid, ":") != colons {
		return owners.Range{}, false
	}
	return owners.ParseRange(gid[strings.LastIndexByte(gid, ':')+1:])
}

// Stamp places a commit across shards, or a statement's snapshots, in one order that
// all primaries share (rule 20). It counts events, not time. Zero is no stamp.
type Stamp uint64

// Cut is a request's share in taking snapshots on several primaries that each commit
// across shards is wholly before or wholly after (rule 20).
type Cut struct {
	// Hold, in a request with no steps, asks for a Stamp. Commits with later ones then wait
	// until the stream's next request has its snapshot, but for no longer than this.
	Hold time.Duration
	// Stamp, in that next request, is the highest that any of the shards gave.
	Stamp Stamp
	// ReplyHold, in a request that takes a snapshot, keeps the primary from telling anyone of a commit that
	// the snapshot lacks. That lasts until EndReplyHold, but keeps nobody waiting past this time.
	ReplyHold time.Duration
	// Lasting says that the hold or the reply hold lasts while the statement runs. So it lets pass
	// the transactions that have only read its tables.
	Lasting bool
	// Pause says that the request's statement calls zoneproof.pause once it has its snapshot.
	// The node then sends a Reply that says Paused, and the statement waits for a Resume.
	Pause bool
	// Quiet says that only an error is wanted. Any other reply has no Data, and so needs no gate.
	Quiet bool
	// Whole says that the request runs its whole statement under the reply hold, which lasts until EndKeptHold, even if the stream doesn't.
	// Nobody sees a reply that succeeds until that call is answered, so the answer passes the gate in its place.
	Whole bool
	// Errand has the request wait for a courier, who gets it a Stamp and ends its reply hold.
	Errand *Errand
}

// EndKeptHold ends the reply hold of a Cut with Whole, as its Standing names it.
type EndKeptHold struct {
	Epoch wal.Epoch
	Token uint64
}

// EndReplyHold ends that of a stream, whose request may be paused.
type EndReplyHold struct{ Stream StreamID }

// Span is all that a transaction has used, to read or to write. A Commit needs only Written.
type Span struct {
	Rows   footprint.Footprint
	Shards []int
	// Written leaves out the tables that it has only read.
	Written footprint.Tables
}

// HeldReplies answers EndReplyHold.
type HeldReplies struct {
	// Intact says that the reply hold had not been broken.
	Intact bool `cbor:",omitempty"`
	// Tellers are the shards of the transactions that the snapshot may lack, or that may have seen what it lacks.
	Tellers []int `cbor:",omitempty"`
	// Tokens is set if a courier has ended it, to the sum of those whose snapshots that had waited for.
	Tokens uint64 `cbor:",omitempty"`
}

// Standing is a node's answer to a Cut or a Prepare. A replica's has only Paused, Calm and Lag.
type Standing struct {
	// Stamp is proposed for a Hold or a Prepare.
	Stamp Stamp
	// Commits were counted after the request took its snapshots.
	Commits Commits
	// Broken says that the hold did not last until then.
	Broken bool
	Paused bool
	// Again says that another pause will follow this one.
	Again bool
	// Token names the request, if its Cut has Whole or an Errand.
	Token uint64
	// Calm is how long the node had had no commit across shards, after the request took its snapshots. Those have
	// all that any shard had shown, as of Lag before the request came.
	Calm, Lag time.Duration
}

// MaxLag is the most with which any replica answers (rule 3).
const MaxLag = 4 * time.Second

// Commits counts the commits across shards that a primary has begun to make visible.
type Commits struct {
	Epoch wal.Epoch
	// Unstamped are those of All that came with no Stamp, such as the ones of lost routers.
	All, Unstamped uint64
	// Changes moves with every commit, across shards or not.
	Changes uint64
}

// Resume ends a stream's pause.
type Resume struct {
	Stream StreamID
	// Skip makes the statement find no rows.
	Skip bool
	// Levels are to be reached first.
	Levels []Level `cbor:",omitempty"`
}

func (cut *Cut) code(c *coder) {
	number(c, &cut.Hold)
	number(c, &cut.Stamp)
	c.flag(&cut.Pause)
	c.flag(&cut.Quiet)
	number(c, &cut.ReplyHold)
	c.flag(&cut.Lasting)
	if c.flag(&cut.Whole); optional(c, &cut.Errand) {
		cut.Errand.code(c)
	}
}

func (s *Span) code(c *coder) {
	codeFootprint(c, &s.Rows)
	codeTables(c, &s.Written)
	codeShards(c, &s.Shards)
}

func codeShards(c *coder, shards *[]int) {
	for i := range length(c, shards) {
		shard := int64((*shards)[i])
		if number(c, &shard); c.reading {
			(*shards)[i] = int(shard)
		}
	}
}

func (s *Standing) code(c *coder) {
	number(c, &s.Stamp)
	number(c, &s.Commits.Epoch)
	number(c, &s.Commits.All)
	number(c, &s.Commits.Unstamped)
	c.flag(&s.Broken)
	c.flag(&s.Paused)
	number(c, &s.Commits.Changes)
	c.flag(&s.Again)
	number(c, &s.Token)
	number(c, &s.Calm)
	number(c, &s.Lag)
}

// optional reports whether a value follows, and makes room for one that is read.
func optional[T any](c *coder, value **T) bool {
	present := *value != nil
	if c.flag(&present); present && c.reading {
		*value = new(T)
	}
	return present
}

func codeFootprint(c *coder, f *footprint.Footprint) {
	codeMarks(c, f.Keys[:])
	codeTables(c, &f.Tables)
}

func codeTables(c *coder, t *footprint.Tables) {
	codeMarks(c, t.Marks[:])
	number(c, &t.Catalog)
}

// codeMarks leaves out the zeros at the end.
func codeMarks(c *coder, marks []uint32) {
	count := uint64(len(marks))
	for count > 0 && marks[count-1] == 0 {
		count--
	}
	if number(c, &count); count > uint64(len(marks)) {
		c.skip(-1)
		return
	}
	for i := range count {
		number(c, &marks[i])
	}
}
