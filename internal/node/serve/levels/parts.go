package levels

import (
	"sync"

	"zoneproof/internal/node/schema"
	"zoneproof/internal/wire"
)

// Parts has the last that was read of a shard's parts, under one primary and one catalog. A part can since have only advanced,
// or been reset under a higher number. The zero value is ready, and a nil one learns nothing.
type Parts struct {
	mu    sync.Mutex
	known map[string]schema.Part
}

// Learn takes what was read.
func (p *Parts) Learn(parts []schema.Part) {
	if p == nil {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.known == nil {
		p.known = map[string]schema.Part{}
	}
	for _, part := range parts {
		if last, ok := p.known[part.Sequence]; !ok || last.Before(part.Level) {
			p.known[part.Sequence] = part
		}
	}
}

// Of returns a part that is [schema.Part.Settled] only if it was read so.
func (p *Parts) Of(sequence string) schema.Part {
	if p != nil {
		p.mu.Lock()
		defer p.mu.Unlock()
		if part, ok := p.known[sequence]; ok {
			return part
		}
	}
	return schema.Part{Level: wire.NoLevel(sequence)}
}

// CatchUp returns the fewest calls after which the parts' draws lie beyond some levels.
func (p *Parts) CatchUp(key schema.Key, levels []wire.Level) (calls []schema.Call) {
	var near []schema.Gap
	for _, level := range levels {
		switch gap := (schema.Gap{Part: p.Of(level.Sequence), To: level}); {
		case gap.Closed():
		case gap.Narrow():
			near = append(near, gap)
		default:
			calls = append(calls, key.CatchUp(level))
		}
	}
	if near != nil {
		calls = append(calls, key.CloseGaps(near))
	}
	return calls
}
