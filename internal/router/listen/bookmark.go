package listen

import (
	"maps"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"zoneproof/internal/changes"
	"zoneproof/internal/door/protocol"
	"zoneproof/internal/router/resume"
)

// start says where some channels began. It stays true as the session's positions advance, so it is sent only with the channels.
type start struct {
	_        struct{} `cbor:",toarray"`
	Channels []string
	Since    []cursor
}

// Unkept reports whether Keeps has anything to add.
func (s *Session) Unkept() bool { return s.heard != nil && (s.newChannels || s.newPositions) }

// Keeps adds to a list what a door lacks.
func (s *Session) Keeps(keeps []protocol.Keep) []protocol.Keep {
	if !s.Unkept() {
		return keeps
	}
	if s.newChannels {
		keeps = append(keeps, s.channels.keep(), s.channels.keepStarts(s.given))
	}
	s.newChannels, s.newPositions = false, false
	return append(keeps, s.keepPositions())
}

// KeepsIfCommitted adds what a commit would change.
func (s *Session) KeepsIfCommitted(keeps []protocol.Keep) []protocol.Keep {
	if s.heard == nil || s.next == nil {
		return keeps
	}
	return append(keeps, s.keepPositions(), s.next.keep(), s.next.keepStarts(s.given))
}

// keep has an empty key, for which a router of release 0.3.1 refuses the session. It would ignore any other, and never notify it.
func (c channels) keep() (keep protocol.Keep) {
	if len(c) > 0 {
		keep.Value, _ = cbor.Marshal(slices.Collect(maps.Keys(c))) // texts always encode
	}
	return keep
}

// keepStarts has those that the session's positions have yet to pass.
func (c channels) keepStarts(given []cursor) protocol.Keep {
	together := map[*cursor][]string{}
	for name, since := range c {
		if len(since) > 0 {
			together[&since[0]] = append(together[&since[0]], name)
		}
	}
	var starts []start
	for _, names := range together {
		if since := c[names[0]]; isAhead(since, given) {
			starts = append(starts, start{Channels: names, Since: since})
		}
	}
	keep := protocol.Keep{Key: []byte{resume.KeptStarts}}
	if starts != nil {
		keep.Value, _ = cbor.Marshal(starts) // texts and numbers always encode
	}
	return keep
}

func isAhead(since, given []cursor) bool {
	for shard, c := range since {
		if shard >= len(given) || given[shard].precedes(c) {
			return true
		}
	}
	return false
}

func (s *Session) keepPositions() protocol.Keep {
	value, _ := cbor.Marshal(s.given) // numbers always encode
	return protocol.Keep{Key: []byte{resume.KeptPositions}, Value: value}
}

// Adopt takes one of those from another router, in any order. The session listens once it has its channels and its positions.
func (s *Session) Adopt(keep protocol.Keep) (sound bool) {
	if s.heard == nil {
		s.heard = new(heard)
	}
	switch {
	case len(keep.Key) == 0:
		sound = s.adoptChannels(keep.Value)
	case keep.Key[0] == resume.KeptStarts:
		sound = s.adoptStarts(keep.Value)
	default:
		sound = s.listener != nil || s.adoptPositions(keep.Value)
	}
	if !sound {
		return false
	}
	for name := range s.channels {
		s.channels[name] = s.adopted[name]
	}
	if s.newChannels, s.newPositions = true, true; s.given != nil && s.channels != nil {
		s.subscribe()
	}
	return true
}

func (s *Session) adoptChannels(value []byte) bool {
	var names []string
	if len(value) > 0 && (cbor.Unmarshal(value, &names) != nil || len(names) > maxChannels) {
		return false
	}
	s.channels = channels{}
	for _, name := range names {
		s.channels[name] = nil
	}
	return true
}

func (s *Session) adoptStarts(value []byte) bool {
	var starts []start
	if len(value) > 0 && cbor.Unmarshal(value, &starts) != nil {
		return false
	}
	s.adopted = channels{}
	for _, start := range starts {
		for _, name := range start.Channels {
			s.adopted[name] = start.Since
		}
	}
	return len(s.adopted) <= maxChannels
}

func (s *Session) adoptPositions(value []byte) bool {
	return cbor.Unmarshal(value, &s.given) == nil && len(s.given) <= s.hub.view.Map().Shards() &&
		!slices.ContainsFunc(s.given, func(c cursor) bool { return c.At.Before(changes.SinceJoin) || c.At.InSnapshot() })
}
