package executor

import (
	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/catalog"
	"zoneproof/internal/footprint"
	"zoneproof/internal/owners"
	"zoneproof/internal/router/emulate/clock"
	"zoneproof/internal/router/emulate/sequence"
	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/router/txn"
	"zoneproof/internal/waits"
	"zoneproof/internal/wire"
)

// Tx is the client's transaction, as executors use it. All that they send to shards passes
// through it. [txn.Coordinator] explains each method.
type Tx interface {
	// Statements for one shard gather in a pipeline.
	Enqueue(at *txn.Place, step wire.Step, offset int) error
	Flush() error

	// These run a statement on several shards. No pipeline may be pending.
	Run(f txn.Fan) error
	TakeSnapshots(opener *plan.Plan) error
	ExportSnapshot(p *plan.Plan) (string, error)
	Trial(shards []int, whole, quick bool, run func() error) (passed bool, err error)
	Cut(shards []int, rows *footprint.Footprint, whole bool, snapshot func(shard int) txn.Request) error
	RunPaused(f txn.Fan, rows *footprint.Footprint, whole bool) error
	StartUpload(shard int, r txn.Request) (txn.Upload, error)

	// These ask a shard about a statement, and leave no trace.
	Ask(q txn.Question) (pgmsg.Answers, error)
	Rehearse(under *catalog.Catalog, step wire.Step) (*pgconn.PgError, error)
	ProbeCopy(under *catalog.Catalog, bind wire.Step) (pgmsg.Message, error)

	AskEach(sql string) ([]pgmsg.Answers, error)
	// Confirm checks a catalog by which the router is about to answer by itself.
	Confirm(under *catalog.Catalog) error
	// These check the session's role for what no shard will.
	Rights(proof txn.Proof) (catalog.Acting, error)
	CheckListener() error
	ConfirmLogin() error

	// These keep a shard key's values rising.
	TakeKeys(order sequence.Order) ([][]byte, waits.Moment, error)
	AnnounceResets(p *plan.Plan) error
	ExpectDraws(p *plan.Plan)
	OutlastKeys()
	MayHoldSequence(p *plan.Plan) bool
	// DiscardDraws forgets from which sequences the transaction has drawn.
	DiscardDraws()

	// Obligations is for constraints that span shards.
	Obligations() txn.Obligations

	// NoteInput keeps the transaction from counting as idle while its client sends data.
	NoteInput()

	// These spare a statement that can't start over the steps that would fail it.
	KeepStepsOut() error
	ConfirmMap(basis *owners.Basis) error

	// These keep the transaction's state the same on all its shards.
	Isolate(p *plan.Plan, at *txn.Place) error
	Apply(p *plan.Plan, sql string) error
	Owe(step wire.Step) error
	Now() string
	FirstInMessage() bool
	ExpectStart() error
	HoldsStart() bool
	FixStart() error
	OnOneClock(p *plan.Plan, at clock.Site, sql string) (string, error)
	ExpectDynamic(p *plan.Plan, sql string, params [][]byte) error
	SharePID() error
	IsObjectType(shard int, oid uint32) bool
	HoldsRows(shard int, oid uint32) bool
	ShareDDLStart(at clock.Site) error
	SetLocal(name, value string) error
	ReadBack(shard int, changes []plan.SettingChange) error
	Defined() error
	Tentatively(work func(undo func() error) error) error
	Settle(commit bool)
	Irrevocably(run func() error) error
	Commit() error
}

// Client is what the protocol knows of the commands around the running one.
type Client interface {
	// SyncsNext reports whether the next command would end an implicit transaction.
	SyncsNext() bool
	// OthersMayPrecede looks ahead from a Bind to the Execute of its portal.
	OthersMayPrecede(portal string) bool
	// RunsWhole reports whether that Execute follows at once, and has no row limit.
	RunsWhole(portal string) bool
	// ExecutesNext reports whether the very next command is a portal's Execute.
	ExecutesNext(portal string) bool
	// ReadCopyData returns data that is valid until the next call, or io.EOF after the last.
	ReadCopyData() ([]byte, error)
	// UntimeStatement lifts statement_timeout from the running statement.
	UntimeStatement()
}
