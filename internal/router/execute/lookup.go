package execute

import (
	"zoneproof/internal/wire"
)

// lookup is the executor of a scatter that needs only the shards that a global index names.
type lookup struct {
	scattered
	values []wire.Value
	async  bool
}

func (x *lookup) open(s *Session, p *portal) error {
	return x.narrow(s, p, false, func() error { return x.scattered.open(s, p) })
}

func (x *lookup) run(s *Session, p *portal, maxRows uint32) error {
	if x.started {
		return x.scattered.run(s, p, maxRows)
	}
	return x.narrow(s, p, maxRows == 0 && s.Alone(), func() error { return x.scattered.run(s, p, maxRows) })
}

func (x *lookup) narrow(s *Session, p *portal, alone bool, start func() error) error {
	return s.Lookups.With(p.place.Reads && s.ReadsReplicas(alone), func() error {
		shards, err := s.Lookups.Find(x.values, x.async)
		if err != nil {
			return err
		}
		p.place.Shards = shards
		return start()
	})
}
