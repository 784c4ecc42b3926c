package token

import (
	"crypto/sha256"
	"encoding/binary"
	"time"

	"zoneproof/internal/wal"
)

// After a vouch a shard may give its positions again, so a router that has missed one would take new positions for settled.
// A token therefore has a digest of the vouches that its router knew of. See journal/bugs/token-dropped-across-a-vouch.md.

// Vouches is what a router knows of those.
type Vouches interface {
	// LatestVouch never falls, and covers every position that the router has had from the shard. None from before it counts as settled.
	LatestVouch(shard int) uint64
	// ConfirmVouches reports whether that now covers all that some shards had had before the call.
	ConfirmVouches(shards []int) bool
}

const (
	// A digest is written as two more entries of the last shard, with positions below any real one. Earlier releases pass over those.
	digestHalfBits = 20
	// noVouch is not written, and unknownVouches is no router's.
	noVouch, unknownVouches = 0, 1
)

// doubt keeps positions that may follow a vouch which the router has missed, until rule 3 covers them by their age alone.
type doubt struct{ until time.Time }

func newDoubt() *doubt { return &doubt{time.Now().Add(5 * time.Second)} }

func (d *doubt) lasts() bool { return d != nil && time.Now().Before(d.until) }

func (d *doubt) or(other *doubt) *doubt {
	if d == nil || other != nil && other.until.After(d.until) {
		return other
	}
	return d
}

// LatestVouch goes with a sight to another router.
func (t *Session) LatestVouch(shard int) uint64 { return t.codec.latestVouch(shard) }

func (c *Codec) latestVouch(shard int) uint64 {
	if c.Vouches == nil {
		return 0
	}
	return c.Vouches.LatestVouch(shard)
}

func (c *Codec) digest(t *Token) uint64 {
	if t.doubt.lasts() {
		return unknownVouches
	}
	var known []byte
	for _, e := range t.entries {
		if vouch := c.latestVouch(e.shard); vouch != 0 {
			known = binary.AppendUvarint(binary.BigEndian.AppendUint64(known, vouch), uint64(e.shard))
		}
	}
	if known == nil {
		return noVouch
	}
	sum := sha256.Sum256(known)
	return max(binary.BigEndian.Uint64(sum[:])>>(64-2*digestHalfBits), unknownVouches+1)
}

func (c *Codec) appendDigest(raw []byte, t *Token) []byte {
	digest := c.digest(t)
	if digest == noVouch || len(t.entries) == 0 {
		return raw
	}
	for _, half := range [...]uint64{digest >> digestHalfBits, digest % (1 << digestHalfBits)} {
		raw = appendEntry(raw, entry{shard: t.entries[len(t.entries)-1].shard, position: wal.LSN(half + 1)})
	}
	return raw
}

// withHalf adds such an entry's to a digest.
func withHalf(digest, position uint64) uint64 { return digest<<digestHalfBits | (position - 1) }

// checkDigest puts a token that has just been read in doubt, unless this router knows of every vouch that its writer did.
func (c *Codec) checkDigest(t *Token, digest uint64) {
	if digest == noVouch || digest == c.digest(t) {
		return
	}
	var shards []int
	for _, e := range t.entries {
		shards = append(shards, e.shard)
	}
	if c.Vouches == nil || !c.Vouches.ConfirmVouches(shards) {
		t.doubt = newDoubt()
	}
}
