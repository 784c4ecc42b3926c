package txn

import (
	"encoding/binary"
	"slices"

	"zoneproof/internal/door/protocol"
	"zoneproof/internal/owners"
	"zoneproof/internal/router/emulate/guc"
	"zoneproof/internal/router/resume"
	"zoneproof/internal/wal"
	"zoneproof/internal/wire"
)

// keeping follows what a door keeps of a session, apart from its statements.
type keeping struct {
	settings guc.Lasting
	token    string
	// sights have the positions that the door lacks.
	sights []sight
	// draws has the shard on which the session last drew from each sequence, and newDraws the entries that the door lacks.
	draws    map[string]int
	newDraws []string
	// evicted has the claims of the evictions that the door knows to be under way.
	evicted []byte
	opening wire.Opening
}

type sight struct {
	shard    int
	position wal.LSN
}

func number(prefix []byte, n uint64) []byte { return binary.AppendUvarint(prefix, n) }

// hear takes each reply.
func (c *Carried) hear(shard int, reply *wire.Reply) {
	if c == nil {
		return
	}
	k, position := &c.kept, max(reply.Durable, reply.Shown)
	if i := slices.IndexFunc(k.sights, func(s sight) bool { return s.shard == shard }); i >= 0 {
		k.sights[i].position = max(k.sights[i].position, position)
	} else if position != 0 {
		k.sights = append(k.sights, sight{shard, max(position, c.co.token.AfterSights(shard, c))})
	}
	for _, level := range reply.Levels {
		if last, drew := k.draws[level.Sequence]; drew && last == shard {
			continue
		}
		if k.draws == nil {
			k.draws = map[string]int{}
		}
		k.draws[level.Sequence], k.newDraws = shard, append(k.newDraws, level.Sequence)
	}
}

// Keeps adds to a list what has changed since the last call.
func (c *Carried) Keeps(keeps []protocol.Keep) []protocol.Keep {
	co, k := c.co, &c.kept
	if settings := co.Config.Lasting(false); settings != k.settings {
		if k.settings == (guc.Lasting{}) || k.settings.Provisional() {
			keeps = append(keeps, protocol.Keep{Key: []byte{resume.KeptStored}, Value: co.Config.EncodeStored()})
		}
		k.settings, keeps = settings, append(keeps, protocol.Keep{Key: []byte{resume.KeptSettings}, Value: settings.Encode(&co.Config)})
	}
	if text := co.token.Widest(co.Config.ReportedToken()); text != k.token {
		k.token, keeps = text, append(keeps, protocol.Keep{Key: []byte{resume.KeptToken}, Value: []byte(text)})
	}
	for _, s := range k.sights {
		const usualBytes = 16
		key := number(append(make([]byte, 0, usualBytes), resume.KeptSight), uint64(s.shard))
		seen := number(number(key[len(key):], uint64(s.position)), uint64(co.View.Map().Tenure(s.shard)))
		keeps = append(keeps, protocol.Keep{Key: slices.Clip(key), Value: number(seen, co.token.LatestVouch(s.shard))})
	}
	for _, name := range k.newDraws {
		keeps = append(keeps, protocol.Keep{Key: append([]byte{resume.KeptDraw}, name...), Value: number(nil, uint64(k.draws[name]))})
	}
	if claims := c.evictedClaims(); !slices.Equal(claims, k.evicted) {
		k.evicted, keeps = claims, append(keeps, protocol.Keep{Key: []byte{resume.KeptEvictions}, Value: claims})
	}
	if s := &co.seniority; s.isOpen() && s.opening != k.opening {
		k.opening = s.opening
		keeps = append(keeps, protocol.Keep{Key: []byte{resume.KeptOpening}, Value: number(number(nil, uint64(s.shard)), uint64(s.opening))})
	}
	k.sights, k.newDraws = k.sights[:0], nil
	return co.Channels.Keeps(keeps)
}

// KeepsIfCommitted adds what a commit would change.
func (c *Carried) KeepsIfCommitted(keeps []protocol.Keep) []protocol.Keep {
	if config := &c.co.Config; config.Changes() {
		keeps = append(keeps, protocol.Keep{Key: []byte{resume.KeptSettings}, Value: config.Lasting(true).Encode(config)})
	}
	return c.co.Channels.KeepsIfCommitted(keeps)
}

// Adopt takes one of those from another router, between transactions.
func (c *Carried) Adopt(kind byte, name, value []byte) error {
	co := c.co
	shards := uint64(max(len(co.View.Topology().Shards), co.View.Map().Shards()))
	switch n, size := binary.Uvarint(value); kind {
	case resume.KeptSettings:
		return co.Config.Adopt(value)
	case resume.KeptStored:
		return co.Config.AdoptStored(value)
	case resume.KeptToken:
		return co.token.Adopt(string(value))
	case resume.KeptSight:
		if shard, _ := binary.Uvarint(name); shard < shards {
			rest := value[max(size, 0):]
			tenure, size := binary.Uvarint(rest)
			vouch, _ := binary.Uvarint(rest[max(size, 0):])
			co.token.AdoptSight(int(shard), wal.LSN(n), owners.Tenure(tenure), vouch)
		}
	case resume.KeptDraw:
		co.unheard.add(int(n%shards), string(name)) // a door's word for a level could use up a sequence
	case resume.KeptOpening:
		if opening, _ := binary.Uvarint(value[max(size, 0):]); n < uint64(co.View.Map().Shards()) {
			co.seniority = seniority{shard: int(n), opening: wire.Opening(opening)}
			c.kept.opening = co.seniority.opening
		}
	case resume.KeptEvictions:
		c.kept.evicted = slices.Clone(value)
		for size := len(wire.Claim{}); len(value) >= size && len(c.evictions) < maxEvictions; value = value[size:] {
			c.evict(wire.Claim(value))
		}
	}
	return nil
}
