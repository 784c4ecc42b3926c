// Package guc keeps a session's settings, as one PostgreSQL backend would. A session has no backend of its
// own, so PostgreSQL is only asked to check a value, and each participant of a transaction is told of each change.
package guc

import (
	"cmp"
	"encoding/json"
	"slices"
	"strings"
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"

	"zoneproof/internal/pgsql"
	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/router/setting"
	"zoneproof/internal/router/token"
	"zoneproof/internal/sql/effect"
	"zoneproof/internal/wire"
)

const (
	maxSpellings     = 1 << 12
	maxSpellingBytes = 1 << 10
)

// Backends are those of the session's transaction.
type Backends interface {
	// Flush runs the statements that are waiting to be sent.
	Flush() error
	// Broadcast runs a statement that can't fail on every participant, present or future.
	Broadcast(sql string) error
	// ShareSetting gives them all one of our own settings.
	ShareSetting(name, value string) error
	// ShareIdleLimit tells the present ones of a change of that setting.
	ShareIdleLimit()
	// Owe runs a step that can't fail on each present one, before its next statement.
	Owe(step wire.Step) error
	// QueryOn asks the participant on a shard.
	QueryOn(shard int, sql string) (pgmsg.Answers, error)
	// QueryAny asks any backend. Steps is told whether that is the transaction's.
	QueryAny(steps func(inTransaction bool) []wire.Step) (pgmsg.Answers, error)
	// QueryApart asks one that sees the transaction's catalog, and is not the transaction's unless it must be.
	QueryApart(steps ...wire.Step) (pgmsg.Answers, error)
	// ConfirmRoles returns once the router's catalog has all the DDL that was acknowledged before the running command.
	ConfirmRoles() error
}

// Client is the session whose settings they are.
type Client interface {
	Output() *pgmsg.Output
	// Identity gives its role, and its catalog's version. Own says that its transaction has changed that catalog.
	Identity() (role string, version uint64, own bool)
	// RoleVersion is the catalog version in which roles have the names that its transaction sees.
	RoleVersion() uint64
	// CheckRole fails if the catalog shows that it can't have the role of some settings, and ProvesRole reports whether that shows that it can.
	CheckRole(values *setting.Values) error
	ProvesRole(values *setting.Values) bool
}

// Shared holds what the sessions of one router have learned from PostgreSQL.
type Shared struct {
	spellings *lru.Cache[spellingKey, string]
	defaults  atomic.Pointer[parameters]
}

// NewShared returns one that knows nothing.
func NewShared() *Shared {
	spellings, _ := lru.New[spellingKey, string](maxSpellings) // it fails only for a size below 1
	return &Shared{spellings: spellings}
}

// Session holds one client's settings as of several moments.
type Session struct {
	shared   *Shared
	backends Backends
	client   Client
	token    *token.Session
	reported reportState
	// startup is what RESET returns to.
	startup *setting.Values
	// given are those of the startup message.
	given []wire.Setting
	// provisional and adminOnly are as in [Checks].
	provisional, adminOnly bool
	// stored are those of its values that are the role's or the database's.
	stored []wire.Setting
	// committed is how the transaction began, and session how it would end if
	// it committed now. Current includes SET LOCAL.
	committed, session, current *setting.Values
	// customs are the custom settings that it has ever set.
	customs []string
}

// Defaults returns a session that has the default settings. It can change none until it is attached.
func Defaults() Session {
	return Session{committed: setting.Defaults, session: setting.Defaults, current: setting.Defaults}
}

// Attach gives it the means to.
func (st *Session) Attach(shared *Shared, b Backends, c Client, t *token.Session) {
	st.shared, st.backends, st.client, st.token = shared, b, c, t
}

// Current returns the settings in force.
func (st *Session) Current() *setting.Values { return st.current }

// Committed returns those with which the transaction began.
func (st *Session) Committed() *setting.Values { return st.committed }

// Saved is the settings as a savepoint keeps them. It is comparable.
type Saved struct{ session, current *setting.Values }

// Len counts the values that it holds.
func (s Saved) Len() int { return len(s.session.List) + len(s.current.List) }

// Save returns them as they are now.
func (st *Session) Save() Saved { return Saved{st.session, st.current} }

// AtBegin returns them as they were when the transaction began.
func (st *Session) AtBegin() Saved { return Saved{st.committed, st.committed} }

// Restore goes back to some.
func (st *Session) Restore(s Saved) { st.session, st.current = s.session, s.current }

// CheckCommit refuses a commit after which the session's settings would be in doubt.
func (st *Session) CheckCommit() error {
	if doubted := st.session.Doubted; len(doubted) > 0 {
		return errDoubtedSetting(doubted[0])
	}
	return nil
}

// End follows a transaction.
func (st *Session) End(committed bool) {
	if committed {
		st.committed = st.session
	}
	st.session, st.current = st.committed, st.committed
}

// spellingKey names a question that PostgreSQL has answered: whether a role may
// give a setting a value, and how it is spelled then.
type spellingKey struct {
	version           uint64
	role, name, value string
	// beside has the session's other settings. A name is looked up by search_path, and a value may give only half of DateStyle.
	beside string
}

// Checks says how the settings with which a session starts are checked.
type Checks struct {
	// Ask says that a shard can do it, and Moved that the session comes from another router.
	Ask, Moved bool
	// Provisional says that StartAgain must come before any reaches a shard. None ever does if the session is AdminOnly.
	Provisional, AdminOnly bool
}

// Start applies the settings of the startup message, and the stored ones.
func (st *Session) Start(startup, stored []wire.Setting, how Checks) error {
	if st.given, st.provisional, st.adminOnly = startup, how.Provisional, how.AdminOnly; how.Ask {
		st.learnDefaults()
	}
	for _, given := range startup {
		if err := st.startGiven(given, how); err != nil {
			return err
		}
	}
	err := st.applyStored(stored, how)
	st.startup = st.committed
	return err
}

// Provisional reports whether the session still needs StartAgain.
func (st *Session) Provisional() bool { return st.provisional }

// StartAgain is Start, with the stored settings as they are now and with all checks. The session has changed only the router's own.
func (st *Session) StartAgain(stored []wire.Setting) error {
	if st.adminOnly {
		st.provisional = false
		return nil
	}
	before := *st
	st.session, st.stored = setting.Defaults, nil
	st.End(true)
	err := st.Start(st.given, stored, Checks{Ask: true})
	if err != nil {
		*st = before
		return err
	}
	st.session = st.session.Like(setting.ReadFrom, before.session).Like(setting.IdleLockTimeout, before.session)
	st.End(true)
	return nil
}

func (st *Session) startSetting(name, value string, how Checks) (err error) {
	var changed *setting.Values
	switch name {
	case setting.Token:
		return st.token.Merge(value)
	case setting.Role:
		changed, err = st.startRole(value, how)
	default:
		changed, err = st.startOther(name, value, how.Ask)
	}
	if err == nil {
		st.session = changed
		st.End(true)
	}
	return err
}

func (st *Session) startOther(name, value string, canAsk bool) (_ *setting.Values, err error) {
	if canAsk {
		value, err = st.spell(name, value)
	} else {
		value, err = plan.SpellDefaultMode(name, value)
	}
	if err != nil {
		return nil, err
	}
	if err := st.define(name); err != nil {
		return nil, err
	}
	return st.session.With(name, value)
}

// Set is SET, or SET LOCAL.
func (st *Session) Set(name, value string, local bool) error {
	switch name {
	case setting.Token:
		return st.token.Merge(value)
	case setting.Role:
		return st.setRole(value, local)
	}
	value, err := st.spell(name, value)
	if err != nil {
		return err
	}
	changed, err := st.current.With(name, value)
	if err != nil {
		return err
	}
	return st.adopt(name, changed, local)
}

// hides reports whether a SET LOCAL may account for the value that a backend has after a statement, as may a change for the session.
func (st *Session) hides(change plan.SettingChange, value string) bool {
	name := change.Name
	if change.Local || st.session.Agrees(name, st.current) {
		return false
	}
	return value == st.current.Get(name, "") || !st.current.Has(name) && !IsCustom(name)
}

func errDoubtedSetting(name string) error {
	return pgmsg.Unsupported("the router cannot tell whether a statement after SET LOCAL has set "+name+" for the session",
		"Set it only locally in this transaction, or only for the session.")
}

// ReadBack makes the session's own what the last statement has done to settings on one shard. It reports whether that has defined a custom one.
func (st *Session) ReadBack(shard int, changes []plan.SettingChange) (defined bool, _ error) {
	known := len(st.customs)
	for _, change := range changes {
		if err := st.readBack(shard, change); err != nil {
			return false, err
		}
	}
	return len(st.customs) > known, nil
}

func (st *Session) readBack(shard int, change plan.SettingChange) error {
	if err := st.backends.Flush(); err != nil {
		return err
	}
	output, err := st.backends.QueryOn(shard, setting.CurrentSQL(change.Name))
	if err != nil {
		return err
	}
	value := output.First()
	if value == nil {
		return nil
	}
	if err := st.refuseReset(shard, change, string(value)); err != nil {
		return err
	}
	if st.hides(change, string(value)) {
		st.session, change.Local = st.session.Doubting(change.Name), true
	}
	if slices.Contains(st.current.List, wire.Setting{Name: change.Name, Value: string(value)}) {
		return nil
	}
	if err := plan.CheckSetting(change.Name, string(value)); err != nil {
		return err
	}
	return st.Set(change.Name, string(value), change.Local)
}

// ShareStartup comes before a statement that may change settings. If that may call set_config with a null value, it gives the shards what such a call returns to.
func (st *Session) ShareStartup(p *plan.Plan) error {
	startup := st.startup
	resets := func(c plan.SettingChange) bool {
		return c.MayReset && (startup.Has(c.Name) || setting.OtherNames[c.Name] != "")
	}
	if !p.HasAny(effect.Dynamic, effect.Declared) && !slices.ContainsFunc(p.Settings, resets) {
		return nil
	}
	values := map[string]string{}
	for _, given := range startup.List {
		values[given.Name], values[cmp.Or(setting.OtherNames[given.Name], given.Name)] = given.Value, given.Value
	}
	if len(values) == 0 {
		return nil
	}
	text, _ := json.Marshal(values) // strings always encode
	return st.backends.ShareSetting("zoneproof.startup", string(text))
}

// refuseReset fails dynamic SQL that has given a setting the backend's default, where PostgreSQL would give it the start-up value.
func (st *Session) refuseReset(shard int, change plan.SettingChange, value string) error {
	name := change.Name
	if !change.Dynamic || value == st.startup.Get(name, value) {
		return nil
	}
	output, err := st.backends.QueryOn(shard, "SELECT source FROM pg_catalog.pg_settings WHERE pg_catalog.lower(name) OPERATOR(pg_catalog.=) "+pgsql.Literal(name))
	if source := string(output.First()); err != nil || source == "session" || source == "" && value != "" { // a custom one is not listed
		return err
	}
	st.client.Output().RetractTag()
	return pgmsg.Unsupported("in dynamic SQL, resetting "+name+", which the connection gave at start-up, is not supported",
		"Use set_config with a null value, or send RESET as a statement of its own.")
}

// Reset is RESET, or SET TO DEFAULT.
func (st *Session) Reset(name string, local bool) error {
	switch {
	case name == setting.Token:
		st.token.Reset(local)
		return nil
	case name == "session_authorization": // which never changes, but resets the role with it
		name = setting.Role
	case setting.IsOwn(name):
		if err := setting.CheckOwn(name); err != nil {
			return err
		}
	case name != setting.Role && !IsCustom(name) && st.current.Get(name, "") == "":
		// PostgreSQL must know the name, or the participants would fail on it later.
		if err := st.checkReset(name); err != nil {
			return err
		}
	}
	return st.adopt(name, st.current.Like(name, st.startup), local)
}

func (st *Session) checkReset(name string) error {
	_, err := st.backends.QueryAny(func(bool) []wire.Step { return []wire.Step{wire.QuietStep(setting.Defaults.LocalSQL(name))} })
	return err
}

// ResetRole is what DISCARD ALL does besides.
func (st *Session) ResetRole() error {
	if st.current.Agrees(setting.Role, st.startup) {
		return nil
	}
	return st.adopt(setting.Role, st.current.Like(setting.Role, st.startup), false)
}

// ResetAll is RESET ALL, which leaves the role.
func (st *Session) ResetAll() error {
	for _, given := range slices.Concat(st.current.List, st.session.List, st.startup.List) {
		if given.Name == setting.Role {
			continue
		}
		if err := st.adopt(given.Name, st.current.Like(given.Name, st.startup), false); err != nil {
			return err
		}
	}
	st.session, st.current = st.startupWithRoleOf(st.session), st.startupWithRoleOf(st.current)
	st.token.Reset(false)
	st.backends.ShareIdleLimit()
	return nil
}

func (st *Session) startupWithRoleOf(values *setting.Values) *setting.Values {
	if values.Agrees(setting.Role, st.startup) {
		return st.startup
	}
	return st.startup.Like(setting.Role, values)
}

// adopt makes one setting's change current, on the transaction's participants too. They
// get it as SET LOCAL, since later transactions start from the router's copy.
func (st *Session) adopt(name string, changed *setting.Values, local bool) error {
	if err := st.define(name); err != nil {
		return err
	}
	switch {
	case local:
	case st.session == st.current:
		st.session = changed
	default:
		st.session = st.session.Like(name, changed)
	}
	if st.current = changed; name == setting.IdleLockTimeout {
		st.backends.ShareIdleLimit()
	}
	if setting.IsOwn(name) {
		return nil
	}
	// A RESET takes no snapshot, however the startup message spelled the value.
	if sql, exact := plan.SetList(name, changed.Get(name, "")); sql != "" && changed.Has(name) && (exact || st.startup.Agrees(name, changed)) {
		return st.backends.Broadcast(sql)
	}
	return st.backends.Broadcast(changed.LocalSQL(name))
}

// SetCharacteristics is SET SESSION CHARACTERISTICS.
func (st *Session) SetCharacteristics(modes plan.Modes) error {
	for _, mode := range []wire.Setting{
		{Name: setting.DefaultIsolation, Value: modes.Isolation},
		{Name: setting.DefaultReadOnly, Value: modes.ReadOnly},
		{Name: setting.DefaultDeferrable, Value: modes.Deferrable},
	} {
		if mode.Value == "" {
			continue
		}
		if err := st.Set(mode.Name, mode.Value, false); err != nil {
			return err
		}
	}
	return nil
}

// Show returns the value of a setting that the router keeps.
func (st *Session) Show(name string) string {
	switch {
	case name == setting.Token:
		return st.token.Text()
	case setting.IsOwn(name):
		return st.current.ShowOwn(name)
	}
	return st.current.Get(name, "")
}

// spell has PostgreSQL check a value, and returns it as SHOW would.
func (st *Session) spell(name, value string) (spelled string, err error) {
	err = st.PastLostRole(func() error {
		spelled, err = st.askSpelling(name, value)
		return err
	})
	return spelled, err
}

func (st *Session) askSpelling(name, value string) (string, error) {
	library := libraryOf(name)
	if setting.IsOwn(name) || IsCustom(name) && library == "" || name == "application_name" && plainName(value) {
		return value, nil
	}
	role, version, own := st.client.Identity()
	key := spellingKey{version: version, role: role, name: name, value: value, beside: st.builtInSettings()}
	if spelled, ok := st.shared.spellings.Get(key); ok {
		return spelled, nil
	}
	spelled := value
	if library == "" {
		output, err := st.backends.QueryAny(func(inTransaction bool) []wire.Step { return spellingSteps(name, value, inTransaction) })
		if err != nil {
			return "", err
		}
		spelled = string(output.First())
	} else if _, err := st.backends.QueryApart(loadingStep(library), wire.Step{Op: wire.Query, SQL: setting.ConfigSQL(name, value)}); err != nil {
		return "", err
	}
	if len(name)+len(value)+len(spelled) <= maxSpellingBytes && len(key.beside) <= maxSpellingBytes && !own {
		st.shared.spellings.Add(key, spelled)
	}
	return spelled, nil
}

// builtInSettings writes out those that may bear on the spelling of one.
func (st *Session) builtInSettings() string {
	var text strings.Builder
	for _, given := range st.current.List {
		if !IsCustom(given.Name) && given.Name != "application_name" {
			text.WriteString(given.Name + "\x00" + given.Value + "\x00")
		}
	}
	return text.String()
}

// spellingSteps take no snapshot on a transaction's own backend, where a LOCK may be still to come.
func spellingSteps(name, value string, inTransaction bool) []wire.Step {
	sql, exact := plan.SetList(name, value)
	if sql == "" {
		sql, exact = setting.SetSQL(name, value), true
	}
	if !inTransaction || !exact { // only set_config gives such a list, and that takes one too
		return []wire.Step{{Op: wire.Query, SQL: setting.ConfigSQL(name, value)}}
	}
	return []wire.Step{wire.QuietStep(sql), wire.QuietStep("SHOW " + pgsql.Identifier(name))}
}

// plainName reports whether PostgreSQL keeps an application's name as it is.
func plainName(name string) bool {
	const maxNameLength = 63
	return len(name) <= maxNameLength && !strings.ContainsFunc(name, func(r rune) bool { return r < ' ' || r > '~' })
}
