package plan

import (
	"errors"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"zoneproof/internal/router/plan/naming"
	"zoneproof/internal/router/setting"
	"zoneproof/internal/sql/effect"
	"zoneproof/internal/sql/parser"
)

// Scope is what gives names their meaning. A Plan holds for as long as the Scope that made it stays equal.
type Scope = naming.Scope

// Planner plans statements and caches the plans. It is safe for concurrent use.
type Planner struct {
	cache  *cache
	parser *parser.Parser
}

// New returns a Planner whose cache holds about cacheBytes.
func New(cacheBytes int) *Planner { return &Planner{cache: newCache(cacheBytes), parser: parser.New()} }

var emptyPlan = &Plan{Kind: Empty, Effects: effect.Of(effect.NoSnapshot)}

// Prepare plans the text of a Parse message, which has one statement at most.
func (p *Planner) Prepare(scope Scope, sql string) (*Plan, error) {
	if strings.IndexByte(sql, 0) >= 0 { // it could pass for a shape
		return nil, parser.ErrBadEncoding
	}
	if plan := p.cache.get(scope, sql); plan != nil {
		return plan, nil
	}
	return p.build(scope, &Statement{SQL: sql, source: sql, shape: sql})
}

// Split appends the statements of a Query message to dst, and none if it is
// empty. If there are several, a syntax error in any is reported here, since
// PostgreSQL would run none of them.
func (p *Planner) Split(dst []Statement, sql string) ([]Statement, error) {
	all, atomic, err := split(dst, sql, nil)
	statements := all[len(dst):]
	if len(statements) < 2 || (!atomic && p.cache.parsed(statements)) {
		return all, err
	}
	ends := map[int]bool{}
	err = p.parser.WithTree(sql, func(tree []*pg.RawStmt) error {
		for _, raw := range tree {
			ends[int(raw.GetStmtLocation()+raw.GetStmtLen())] = true
		}
		return nil
	})
	switch {
	case err != nil:
		return dst, err
	case atomic:
		all, _, err = split(dst, sql, ends)
	default:
		p.cache.markParsed(statements)
	}
	return all, err
}

// Plan plans a statement from Split. Queries that differ only in their
// literals share a plan.
func (p *Planner) Plan(scope Scope, s *Statement) (*Plan, error) {
	if plan := p.cache.get(scope, s.shape); plan != nil {
		if plan.setsToken() {
			return plan.withToken(s), nil
		}
		return plan, nil
	}
	if plan := p.cache.get(scope, s.SQL); plan != nil {
		return plan, nil
	}
	return p.build(scope, s)
}

func (p *Planner) build(scope Scope, s *Statement) (plan *Plan, err error) {
	parsed := false
	err = p.parser.WithTree(s.SQL, func(tree []*pg.RawStmt) (err error) {
		parsed = true
		switch len(tree) {
		case 0:
			plan = emptyPlan
		case 1:
			names := naming.New(p.cache.indexOf(scope.Catalog), scope)
			if plan, err = classify(names, s, tree[0].GetStmt()); err == nil && plan.Has(effect.KeyParams) {
				plan.NamedRows = namedRowsOf(names, plan, s.SQL, tree[0].GetStmt())
			}
		default:
			err = parser.ErrSeveralCommands
		}
		return err
	})
	if !parsed && s.source != s.SQL && !errors.Is(err, parser.ErrBusy) { // PostgreSQL words its error for the whole string
		if whole := p.parser.WithTree(s.source, func([]*pg.RawStmt) error { return nil }); whole != nil {
			err = whole
		}
	}
	if err != nil {
		return nil, err
	}
	if plan != emptyPlan {
		plan.Spared = plan.sparedSteps(scope.Catalog)
	}
	p.remember(scope, s, plan)
	return plan, nil
}

func (p *Planner) remember(scope Scope, s *Statement, plan *Plan) {
	switch {
	case plan.Kind == DDL: // it runs once, and may hold a password
	case plan.setsToken(): // no two are alike, and they would push out every other plan
		if plan.Tag == "SET" && len(s.literals) == 1 && string(s.literals[0].Value) == plan.Value {
			p.cache.put(scope, s.shape, plan)
		}
	case plan.placement.forShape:
		p.cache.put(scope, s.shape, plan)
	default:
		p.cache.put(scope, s.SQL, plan)
	}
}

func (p *Plan) setsToken() bool { return p.Kind == Set && p.Name == setting.Token }

// withToken is for a statement with the shape of the one that p was made for.
func (p *Plan) withToken(s *Statement) *Plan {
	return &Plan{Kind: Set, Tag: p.Tag, Name: p.Name, Local: p.Local, Effects: p.Effects, Value: string(s.literals[0].Value)}
}
