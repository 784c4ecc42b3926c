package serve

import (
	"hash/maphash"
	"strings"
	"time"

	"zoneproof/internal/node/schema"
	"zoneproof/internal/node/serve/backend"
	"zoneproof/internal/node/serve/inert"
	"zoneproof/internal/wire"
)

// cleanupTimeout bounds a rollback and reset, after which the backend is ended.
const cleanupTimeout = 2 * time.Second

// The parts of a pipeline, as they matter to one who reads the answers.
const (
	ownPart     backend.Label = iota // the node's statement: only an error is of interest
	checkPart                        // the same, and its value says whether the transaction wrote
	readPart                         // the check that follows inert reads
	guardPart                        // the node's, and its error replaces the result of a guardedPart
	watchPart                        // the same, but it may not be the last guard. Its value is for the watch
	levelPart                        // the node's, and its value is a sequence's level
	valuePart                        // the node's, and its value is for askBackend
	beginPart                        // BEGIN
	quietPart                        // preparing a client's statement, which shows only notices
	owedPart                         // follows the steps that no cancel may interrupt
	columnsPart                      // describing a Query, which doesn't show NoData
	stepPart                         // shown whole
	guardedPart                      // shown whole unless the next guardPart fails
	endPart                          // COMMIT or PREPARE TRANSACTION
	afterPart                        // all that follows it
)

// session is what a stream knows of its backend.
type session struct {
	// backend is nil before the first request, and if the transaction failed
	// in a way that left none.
	backend  *backend.Conn
	settings []wire.Setting
	// settingsID identifies settings, and is zero for none.
	settingsID uint64
	catalog    uint64
	// steadyAtStart is the node's proof from before the transaction began, if it had one.
	steadyAtStart *steadyCatalog
	// cached counts the client's statements that the stream added to the cache.
	cached uint64

	// clean says that the backend is reset, and has the stream's settings again.
	clean bool
	// retire says that no other stream may have the backend.
	retire bool
	// uncached says that a client's statement may now be parsed differently
	// than another stream would parse it.
	uncached bool
	// distrusted says that a function may drop prepared statements.
	distrusted bool
	// dynamic says that SQL may have run which no router has read.
	dynamic bool
	// hidden says that such SQL may run unannounced, or may have for an earlier stream.
	hidden bool
	// clock and statementStart are the times that the router has given to triggers and checks.
	clock, statementStart string
	// foreignTime says that it has sent judgesTime.
	foreignTime bool
	// mayDefine counts the statements that may have made a custom setting, for all that the node knows.
	mayDefine int
	planning
	auditing
	context givenContext

	// needsReset says that a statement may have left something in the session.
	needsReset bool
	// tagged is in the WAL already. Only a savepoint, which is not tame, could undo that.
	tagged wire.Tag

	maintenance bool
	snapshot    bool // a statement has taken one
	wrote       bool
	needs       needs
	changedDDL  bool
	// portals has the flags of those that need guards when they are executed.
	portals map[string]wire.StepFlags
	// spentPortal says that the unnamed portal is that of a Query which may have used tables.
	spentPortal bool
}

var hashSeed = maphash.MakeSeed()

func identify(settings []wire.Setting) (id uint64) {
	type link struct {
		previous uint64
		setting  wire.Setting
	}
	for _, setting := range settings {
		id = maphash.Comparable(hashSeed, link{id, setting})
	}
	return id
}

// identifyCustoms depends only on the names of the custom settings, in any order.
func identifyCustoms(settings []wire.Setting) (id uint64) {
	for _, setting := range settings {
		if strings.Contains(setting.Name, ".") {
			id += maphash.String(hashSeed, setting.Name)
		}
	}
	return id
}

// takeBackend starts the session. A fresh backend is one that has never been used.
func (st *stream) takeBackend(catalog uint64, fresh bool) (err error) {
	s := st.server
	if st.key, err = s.migration.loadKey(st.duty); err != nil {
		return err
	}
	code, _ := s.judges.codeOf(catalog)
	st.session = session{
		settings: st.open.Settings, settingsID: identify(st.open.Settings),
		catalog: catalog, distrusted: s.roles.use(st.open.Role), hidden: code.Has(inert.Declared), steadyAtStart: s.steady.proof.Load(),
	}
	if fresh {
		st.backend, err = s.pool.Open(st.specFor(catalog))
	} else {
		st.backend, st.supply.lent = st.supply.lent, nil
	}
	if err == nil {
		st.backend.Dedicate(st.supply.spec.Customs)
	}
	return err
}

// returnBackend rolls back what is open. When it returns, the transaction can
// no longer commit, and its locks are free.
func (st *stream) returnBackend() {
	b := st.backend
	if b == nil {
		return
	}
	// No reset undoes all that dynamic SQL can do, or removes a custom setting.
	spent := st.retire || st.dynamic || st.mayDefine > 0
	if !spent && !b.Pending() && (st.clean && !st.needsScrub() || st.cleanUp()) {
		b.Settings = st.settingsID
		st.server.pool.Put(b)
	} else {
		st.server.pool.Discard(b)
	}
	if st.backend = nil; st.changedDDL {
		st.server.steady.endDDL()
	}
}

// needsScrub reports whether unannounced dynamic SQL may have left what no reset clears.
func (s *session) needsScrub() bool { return s.hidden && s.ranCode }

func (s *session) cleanUp() bool {
	b := s.backend
	if b.InTransaction() {
		s.queueOwn(ownPart, "", schema.Call{SQL: "ROLLBACK"})
	}
	s.queueOwn(ownPart, "", schema.Reset())
	if s.needsScrub() {
		s.queueOwn(ownPart, "", schema.Scrub())
	}
	s.queueSettings(ownPart)
	b.Sync(ownPart)
	return s.settle()
}

// settle runs what is queued for no client, and reports whether the node's own statements succeeded.
func (s *session) settle() bool {
	b := s.backend
	timer := time.AfterFunc(cleanupTimeout, b.Terminate)
	err := b.Send()
	failed := false
	for err == nil && b.Pending() {
		var message backend.Message
		if message, err = b.Next(); err == nil && message.Type() == 'E' && message.Label == ownPart {
			failed = true
		}
	}
	return timer.Stop() && err == nil && !failed
}

// queueSettings follows each reset, since the next stream is likely to want the same.
func (s *session) queueSettings(label backend.Label) {
	for _, setting := range s.settings {
		s.queueOwn(label, "", schema.Set(setting))
	}
}

// queueOwn adds one of the node's statements to the pipeline. The unnamed
// portal is cheaper, but only free while the client can have no use for it.
// Dynamic SQL can replace any named statement, and would then be handed the secret.
func (s *session) queueOwn(label backend.Label, portal string, call schema.Call) {
	s.queueStatement(label, portal, backend.Statement{SQL: call.SQL, Cache: !s.distrusted && !s.dynamic && !s.hidden}, call.Params)
}

func (s *session) queueStatement(label backend.Label, portal string, statement backend.Statement, params [][]byte) {
	b := s.backend
	var values [128]byte
	b.Bind(label, portal, b.Prepare(label, statement), backend.AppendValues(values[:0], params...))
	b.Execute(label, portal, 0)
	if portal != "" {
		b.ClosePortal(label, portal)
	}
}
