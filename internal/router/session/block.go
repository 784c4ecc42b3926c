package session

import (
	"bytes"

	"zoneproof/internal/router/plan"
	"zoneproof/internal/wire"
)

var errBranches = unsupported("a DO block that runs other DDL on one shard than on another is not supported",
	"Let its conditions depend only on which objects exist, or send the DDL as statements of their own.")

// compareBranches follows DDL that every shard has run, in case it was a DO block.
func (s *session) compareBranches(ddl *plan.Plan) error {
	if !ddl.IsBlock() {
		return nil
	}
	steps := []wire.Step{quietStep("SELECT zoneproof.branches_taken()")}
	var taken []*answers
	err := s.onEach(s.tx.parts, func(p *part) *exchange {
		taken = append(taken, new(answers))
		return s.newExchange(p, steps, wire.Stay, taken[len(taken)-1])
	})
	for _, other := range taken {
		if err == nil && !bytes.Equal(other.first(), taken[0].first()) {
			err = errBranches
		}
	}
	return err
}
