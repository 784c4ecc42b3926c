package plan

import "zoneproof/internal/catalog"

// Scope is what gives names their meaning. It is comparable: a Plan holds for
// as long as the Scope that made it stays equal.
type Scope struct {
	Catalog *catalog.Catalog
	// SearchPath is the setting's text, such as `"$user", public`.
	SearchPath string
	Role       string
}

// Statement is one statement of a simple-protocol string.
type Statement struct {
	// SQL is the statement's text, without the semicolon.
	SQL string
	// Offset is the number of characters (not bytes) before SQL in the string:
	// what to add to the position of an error that a shard reports.
	Offset int
}

// Planner plans statements and caches the plans. It is safe for concurrent use.
type Planner struct{}

// New returns a Planner whose cache holds about cacheBytes.
func New(cacheBytes int) *Planner { return &Planner{} }

// Prepare plans the text of a Parse message, which has one statement at most.
func (p *Planner) Prepare(scope Scope, sql string) (*Plan, error) { return &Plan{}, nil }

// Split appends the statements of a Query message to dst, and none if it is
// empty. If there are several, a syntax error in any is reported here, since
// PostgreSQL would run none of them.
func (p *Planner) Split(dst []Statement, sql string) ([]Statement, error) { return dst, nil }

// Plan plans a statement from Split. Queries that differ only in their
// literals share a plan.
func (p *Planner) Plan(scope Scope, s *Statement) (*Plan, error) { return &Plan{}, nil }
