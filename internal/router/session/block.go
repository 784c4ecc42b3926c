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
	return s.agree("SELECT zoneproof.branches_taken()", errBranches)
}

// agree returns a refusal unless a query gives one value on all the transaction's parts.
func (s *session) agree(sql string, refusal error) error {
	steps := []wire.Step{quietStep(sql)}
	var taken []*answers
	err := s.onEach(s.tx.parts, func(p *part) *exchange {
		taken = append(taken, new(answers))
		return s.newExchange(p, steps, wire.Stay, taken[len(taken)-1])
	})
	for _, other := range taken {
		if err == nil && !bytes.Equal(other.first(), taken[0].first()) {
			err = refusal
		}
	}
	return err
}
