// Package token keeps what a session has written, in a form that a client can
// carry to any router, so that replica reads see those writes (rule 4).
package token

import (
	"cmp"
	"encoding/base64"
	"encoding/binary"
	"hash/crc32"
	"slices"
	"sync"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/owners"
	"zoneproof/internal/topology"
	"zoneproof/internal/wal"
)

// Token holds a durable position for each of some shards. The zero Token is empty.
type Token struct {
	entries []entry // in order of shard
	doubt   *doubt
}

type entry struct {
	shard    int
	position wal.LSN
	// met says that the session may have met a commit there whose other shards it doesn't know.
	met bool
	// tenure is the shard's, as far as the router that gave the position knew.
	tenure owners.Tenure
}

func (t *Token) find(shard int) (int, bool) {
	return slices.BinarySearchFunc(t.entries, shard, func(e entry, shard int) int { return cmp.Compare(e.shard, shard) })
}

// Add makes the token cover a position, and reports whether it didn't before.
func (t *Token) Add(shard int, position wal.LSN) bool {
	if position <= t.After(shard) {
		return false
	}
	if i, found := t.find(shard); found {
		t.entries[i].position = position
	} else {
		t.entries = slices.Insert(t.entries, i, entry{shard: shard, position: position})
	}
	return true
}

// Include makes the token cover all that another does.
func (t *Token) Include(other *Token) {
	t.doubt = t.doubt.or(other.doubt)
	if len(other.entries) == 0 {
		return
	}
	merged, ours := make([]entry, 0, len(t.entries)+len(other.entries)), t.entries
	for _, e := range other.entries {
		for ; len(ours) > 0 && ours[0].shard <= e.shard; ours = ours[1:] {
			merged = append(merged, ours[0])
		}
		merged = appendOrJoin(merged, e)
	}
	merged = append(merged, ours...)
	t.entries = merged
}

// take is Include for a token that is then given up.
func (t *Token) take(other *Token) {
	if len(t.entries) > 0 {
		t.Include(other)
		return
	}
	t.entries, t.doubt = other.entries, t.doubt.or(other.doubt)
}

// appendOrJoin adds an entry whose shard is no lower than the last one's. A position of zero makes no entry of its own.
func appendOrJoin(entries []entry, e entry) []entry {
	if n := len(entries); n > 0 && entries[n-1].shard == e.shard {
		last := &entries[n-1]
		last.position, last.met, last.tenure = max(last.position, e.position), last.met || e.met, max(last.tenure, e.tenure)
	} else if e.position != 0 {
		entries = append(entries, e)
	}
	return entries
}

// Meet makes the token cover, on every shard, the commits that it covers on this one.
func (t *Token) Meet(shard int) {
	if i, found := t.find(shard); found {
		t.entries[i].met = true
	}
}

// After is how far a replica of the shard must have replayed.
func (t *Token) After(shard int) wal.LSN {
	if i, found := t.find(shard); found {
		return t.entries[i].position
	}
	return 0
}

// Reset empties the token.
func (t *Token) Reset() { *t = Token{} }

// A token's text is the unpadded URL-safe base64 of a version byte, a checksum of
// the cluster's name, a shard and a position as varints for each entry, and a
// checksum of all that. A position of zero follows an entry that is met, and
// earlier releases pass over it. It needs no signature: a forged one can only send its own
// session's reads to a primary.
//
// Once rows have moved, it has a second version, in which a tenure follows each position.
const (
	version       = 1
	movedVersion  = 2
	checksumBytes = 4
	headerBytes   = 1 + checksumBytes
	maxEntryBytes = 2 + 2*binary.MaxVarintLen64
)

var encoding = base64.RawURLEncoding.Strict()

// Codec converts one cluster's tokens to and from text. It is safe for concurrent use.
type Codec struct {
	cluster uint32
	settled func(shard int) wal.LSN
	// Orphaned, if set, reports whether some commit across shards has lately lacked its router. Its
	// parts may then have committed seconds apart.
	Orphaned func() bool
	// Shards counts those that a token may name. At first that is as many as the topology had.
	Shards func() int
	// Map, if set, returns the router's map of owners.
	Map func() *owners.Map
	// Vouches is nil for a router that knows of none.
	Vouches Vouches
}

// NewCodec makes a codec. For each shard, settled returns a position that the
// router has known to be durable for 5 s, which every fresh replica has.
func NewCodec(t *topology.Topology, settled func(shard int) wal.LSN) *Codec {
	return &Codec{cluster: crc32.ChecksumIEEE([]byte(t.Cluster)), Shards: func() int { return len(t.Shards) }, settled: settled}
}

// Unsettled lists the shards on which a fresh replica may lack something that the token covers.
func (c *Codec) Unsettled(t *Token) (shards []int) {
	for _, e := range t.entries {
		if e.position > c.settled(e.shard) || t.doubt.lasts() {
			shards = append(shards, e.shard)
		}
	}
	return shards
}

func (c *Codec) isSettled(t *Token, e entry) bool {
	return e.position <= c.settled(e.shard) && !t.doubt.lasts() && (!e.met || c.Orphaned == nil || !c.Orphaned())
}

// MetElsewhere reports whether a replica of a shard may need more than the token's position for it.
func (c *Codec) MetElsewhere(t *Token, shard int) bool {
	return slices.ContainsFunc(t.entries, func(e entry) bool { return e.met && e.shard != shard && !c.isSettled(t, e) })
}

// Encode drops the token's settled entries, and returns its text.
func (c *Codec) Encode(t *Token) string {
	t.entries = slices.DeleteFunc(t.entries, func(e entry) bool { return c.isSettled(t, e) })
	scratch := scratches.Get().(*[]byte)
	defer scratches.Put(scratch)
	raw := binary.BigEndian.AppendUint32(append((*scratch)[:0], c.noteTenures(t)), c.cluster)
	for _, e := range t.entries {
		if raw = appendEntry(raw, e); e.met {
			raw = appendEntry(raw, entry{shard: e.shard})
		}
	}
	raw = c.appendDigest(raw, t)
	raw = binary.BigEndian.AppendUint32(raw, crc32.ChecksumIEEE(raw))
	*scratch = encoding.AppendEncode(raw, raw)
	return string((*scratch)[len(raw):])
}

var scratches = sync.Pool{New: func() any { return new([]byte) }}

// noteTenures returns the version that the token then needs. A router hears of a step before any position that follows it.
func (c *Codec) noteTenures(t *Token) (needed byte) {
	needed = version
	var moved *owners.Map
	if c.Map != nil && c.Map().Moved() {
		moved = c.Map()
	}
	for i := range t.entries {
		e := &t.entries[i]
		if moved != nil {
			e.tenure = max(e.tenure, moved.Tenure(e.shard))
		}
		if e.tenure > 0 {
			needed = movedVersion
		}
	}
	return needed
}

func appendEntry(raw []byte, e entry) []byte {
	if raw = binary.AppendUvarint(binary.AppendUvarint(raw, uint64(e.shard)), uint64(e.position)); raw[0] == movedVersion {
		return binary.AppendUvarint(raw, uint64(e.tenure))
	}
	return raw
}

// Merge adds a text's entries to the token. An empty text has none. The error is
// a *pgconn.PgError with SQLSTATE 22023, and leaves the token as it was.
func (c *Codec) Merge(t *Token, text string) error {
	if text == "" {
		return nil
	}
	scratch := scratches.Get().(*[]byte)
	defer scratches.Put(scratch)
	raw, err := c.open(scratch, text)
	if err != nil {
		return err
	}
	const usualEntryBytes = 6
	entries := make([]entry, 0, len(raw)/usualEntryBytes)
	var digest uint64
	moved, shards, sorted := raw[0] == movedVersion, uint64(c.Shards()), true
	for raw = raw[headerBytes:]; len(raw) > 0; {
		shard, n := binary.Uvarint(raw)
		position, m := binary.Uvarint(raw[max(n, 0):])
		if n <= 0 || m <= 0 || shard >= shards {
			return invalid("is malformed")
		}
		var tenure uint64
		if raw = raw[n+m:]; moved {
			if tenure, n = binary.Uvarint(raw); n <= 0 {
				return invalid("is malformed")
			}
			raw = raw[n:]
		}
		if last := len(entries) - 1; position != 0 && last >= 0 && entries[last].shard == int(shard) {
			digest = withHalf(digest, position)
			continue
		}
		sorted = sorted && (len(entries) == 0 || entries[len(entries)-1].shard <= int(shard))
		entries = append(entries, entry{int(shard), wal.LSN(position), position == 0, owners.Tenure(tenure)})
	}
	if !sorted {
		slices.SortStableFunc(entries, func(a, b entry) int { return cmp.Compare(a.shard, b.shard) })
	}
	read := Token{entries: entries[:0]}
	for _, e := range entries {
		read.entries = appendOrJoin(read.entries, e)
	}
	c.checkDigest(&read, digest)
	t.take(&read)
	return nil
}

// open checks a text's envelope, and returns its header and entries.
func (c *Codec) open(scratch *[]byte, text string) ([]byte, error) {
	if len(text) > encoding.EncodedLen(headerBytes+topology.MaxShards*maxEntryBytes+checksumBytes) {
		return nil, invalid("is too long")
	}
	raw, err := encoding.AppendDecode((*scratch)[:0], []byte(text))
	*scratch = raw
	end := len(raw) - checksumBytes
	switch {
	case err != nil || end < headerBytes || binary.BigEndian.Uint32(raw[end:]) != crc32.ChecksumIEEE(raw[:end]):
		return nil, invalid("is malformed")
	case raw[0] != version && raw[0] != movedVersion:
		return nil, invalid("is from another release")
	case binary.BigEndian.Uint32(raw[1:]) != c.cluster:
		return nil, invalid("is from another cluster")
	}
	return raw[:end], nil
}

func invalid(problem string) error {
	return &pgconn.PgError{
		Severity: "ERROR", Code: "22023", Message: "the value for zoneproof.token " + problem,
		Hint: "Pass on what SHOW zoneproof.token gave on this cluster, unchanged.",
	}
}
