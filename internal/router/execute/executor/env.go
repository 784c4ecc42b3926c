package executor

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/jackc/pgx/v5/pgtype"

	"zoneproof/internal/catalog"
	"zoneproof/internal/pgsql"
	"zoneproof/internal/router/emulate/advisory"
	"zoneproof/internal/router/execute/spool"
	"zoneproof/internal/router/fleet"
	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/router/txn"
	"zoneproof/internal/sql/effect"
	"zoneproof/internal/terse"
	"zoneproof/internal/wire"
)

// Shared holds what the executors of one router share.
type Shared struct {
	// Fleet is only for what no transaction holds, such as operators' functions.
	Fleet   *fleet.Fleet
	Planner *plan.Planner
	Spools  spool.Budget
	Dealer  *advisory.Dealer

	facts *lru.Cache[Key, string]
	quick *quickPlans
	held  heldRows
}

// NewShared returns that of a router.
func NewShared(f *fleet.Fleet, planner *plan.Planner) *Shared {
	return &Shared{Fleet: f, Planner: planner, Dealer: advisory.NewDealer(f), quick: newQuickPlans(), facts: NewCache[string](maxFacts)}
}

// Env is one session, as an executor sees it.
type Env struct {
	*Shared
	*txn.State
	Co     Tx
	Client Client
	Nested Nested
	// AdminOnly says that the client may call only admin functions.
	AdminOnly bool
	// Since is when the session came to this router.
	Since time.Time
}

// LastStatement reports whether the transaction ends with the running command.
func (s *Env) LastStatement() bool { return !s.Tx.Explicit() && s.Client.SyncsNext() }

// Alone reports whether the running statement is all of its transaction, and may drop the parts that only read.
func (s *Env) Alone() bool {
	return s.LastStatement() && !s.Tx.InBlock() && s.Tx.Untouched() && !s.Serializable() && !s.Tx.Wide()
}

// QueryCatalogs returns the output of SQL about the system catalogs, as the transaction sees them.
func (s *Env) QueryCatalogs(sql string) (pgmsg.Answers, error) {
	return s.Co.Ask(txn.Question{Step: wire.Step{SQL: sql}})
}

// RunOn makes one request.
func (s *Env) RunOn(shard int, r txn.Request) error {
	return s.Co.Run(txn.Fan{Shards: []int{shard}, Request: func(int) txn.Request { return r }})
}

// ConfirmError takes the error of a command that can start over, and that began under a catalog.
func (s *Env) ConfirmError(under *catalog.Catalog, err error) error {
	if err == nil || s.AdminOnly || s.Tx.Failed() {
		return err
	}
	if e := pgmsg.AsPgError(err); e.File == "" && slices.Contains([]string{"0A", "22", "23", "42"}, e.Code[:2]) {
		if unconfirmed := s.Co.Confirm(under); unconfirmed != nil {
			return unconfirmed
		}
	}
	return err
}

// WritesLossyText reports whether floats, times or arrays may not read back as they were.
func (s *Env) WritesLossyText() bool {
	digits, _ := strconv.Atoi(s.Settings().Get("extra_float_digits", "1")) // a shard has checked it
	return digits < 1 || !strings.HasPrefix(s.Config.Parameter("datestyle"), "ISO") || !s.ReadsArrayNulls()
}

// ReadsArrayNulls is the setting array_nulls.
func (s *Env) ReadsArrayNulls() bool { return s.Settings().Get("array_nulls", "on") == "on" }

// CloseStep closes a portal.
func CloseStep(portal string) wire.Step {
	return wire.Step{Op: wire.ClosePortal, Portal: portal}
}

// Where returns some of a list of shards.
func Where(shards []int, keep func(shard int) bool) []int {
	return slices.DeleteFunc(slices.Clone(shards), func(shard int) bool { return !keep(shard) })
}

// IsRefusal is true only of the router's own, which leaves room for another way. A shard's
// names its source file, and has aborted the transaction there.
func IsRefusal(err error) bool {
	if err == nil || txn.IsStale(err) {
		return false
	}
	e := pgmsg.AsPgError(err)
	return e.Code == pgmsg.CodeUnsupported && e.File == ""
}

var arrayEscapes = strings.NewReplacer(`\`, `\\`, `"`, `\"`)

// ArrayOf writes values in text format as an array in text format.
func ArrayOf(values [][]byte) (array []byte) {
	for _, value := range values {
		array = AppendElement(array, value)
	}
	return EndArray(array)
}

// AppendElement adds a value to such an array, which starts as nil and needs an [EndArray].
func AppendElement(array, value []byte) []byte {
	if array = append(array, terse.Choose[byte](array == nil, '{', ',')); value == nil {
		return append(array, "NULL"...)
	}
	return append(append(append(array, '"'), arrayEscapes.Replace(string(value))...), '"')
}

// EndArray follows the last [AppendElement].
func EndArray(array []byte) []byte { return append(array, terse.Choose(array == nil, "{}", "}")...) }

// StepFlags tells a node what a statement may do.
func StepFlags(p *plan.Plan) (flags wire.StepFlags) {
	if p.Has(effect.Writes) {
		flags |= wire.Writes
	}
	if p.Has(effect.Dynamic) {
		flags |= wire.Unkeyed
	}
	if p.HasAny(effect.Dynamic, effect.Declared) {
		flags |= wire.ShowsSQL
	}
	if p.Has(effect.Draws) || (p.Tag == "COPY" && p.Has(effect.Writes)) {
		flags |= wire.Draws
	}
	if p.Has(effect.DrawsUnnamed) {
		flags |= wire.DrawsUnnamed
	}
	if p.Has(effect.Recalls) {
		flags |= wire.Recalls
	}
	if p.Has(effect.CallsSetval) {
		flags |= wire.CallsSetval
	}
	if p.Has(effect.NoSnapshot) {
		flags |= wire.NoSnapshot
	}
	if p.Kind == plan.Call {
		flags |= wire.NeedsBlock
	}
	if p.Kind == plan.DDL {
		flags |= wire.DDL | wire.Writes
	}
	return flags | auditFlags(p)
}

// CursorPlan is for an Execute message that names a cursor.
var CursorPlan = &plan.Plan{Kind: plan.Query}

// BinaryRows are the result formats that ask for every column in binary. It is never changed.
var BinaryRows = []int16{pgtype.BinaryFormatCode}

const schemaOfSQL = `SELECT nspname FROM pg_catalog.pg_class c JOIN pg_catalog.pg_namespace n ON n.oid OPERATOR(pg_catalog.=) relnamespace
	WHERE c.oid OPERATOR(pg_catalog.=) %s::pg_catalog.regclass`

// SchemaOf asks which schema's table a quoted name means, since the role may not use all those of its path.
func (s *Env) SchemaOf(scope plan.Scope, name string) (string, error) {
	return s.AskFact(scope, fmt.Sprintf(schemaOfSQL, pgsql.Literal(name)))
}
