package dynamic

import (
	"bytes"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"

	"zoneproof/internal/catalog"
	"zoneproof/internal/pgsql"
	"zoneproof/internal/router/emulate/advisory"
	"zoneproof/internal/router/emulate/guc"
	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/router/setting"
	"zoneproof/internal/wire"
)

// givenSQL lists the settings that were given. PostgreSQL lists no custom ones, so it is asked for them by name.
const givenSQL = `SELECT pg_catalog.lower(name), pg_catalog.current_setting(name, true) FROM (
	SELECT name FROM pg_catalog.pg_settings WHERE source OPERATOR(pg_catalog.=) 'session'
	UNION (SELECT pg_catalog.unnest($names::pg_catalog.text[]) EXCEPT SELECT name FROM pg_catalog.pg_settings)) AS given`

// notesSQL reads what the shard has noted of the statement.
const notesSQL = `SELECT pg_catalog.current_setting('zoneproof.settings_growth', true), pg_catalog.current_setting('zoneproof.set_constraints', true),
	pg_catalog.current_setting('zoneproof.asked_for_lock', true), pg_catalog.current_setting('zoneproof.ran_ddl', true)`

// heldCursorsSQL finds only those of code, since the router keeps the client's own.
const heldCursorsSQL = "SELECT EXISTS (SELECT FROM pg_catalog.pg_cursors WHERE is_holdable)"

var (
	namedCustom = regexp.MustCompile(`(?i)(?:^|'|\b(?:set|reset|show|local|session)\s+)([a-z_][\w$]*(?:\.[a-z_][\w$]*)+)`)
	// notGiven are those that a BEGIN sets, and those that a node sets and guards for its watch or for a shared time.
	notGiven = append([]string{"transaction_isolation", "transaction_read_only", "transaction_deferrable", "backtrace_functions"}, plan.WatchSettings...)

	errDynamicLock = pgmsg.Unsupported("a session's advisory lock in dynamic SQL is not supported",
		"Take the lock in a SELECT of its own, or use pg_advisory_xact_lock.")
)

func errDynamicSet(name string) error {
	return pgmsg.Unsupported("changing "+name+" in dynamic SQL is not supported, unless its text starts with a literal SET of that name",
		"Use set_config with a literal name, or send SET as a statement of its own.")
}

// Tx is what a transaction remembers of dynamic SQL.
type Tx struct {
	// ran says that some has run since the last check.
	ran bool
	// shown says that a node has been asked to watch for some.
	shown bool
	// names are the custom settings that its statements and their values have mentioned.
	names []string
	// declared are those that they openly change.
	declared []string
}

// Use notes a statement's flags.
func (d *Tx) Use(flags wire.StepFlags) {
	d.ran, d.shown = d.ran || flags&wire.Unkeyed != 0, d.shown || flags&wire.ShowsSQL != 0
}

// Excuse says that what has run needs no further check.
func (d *Tx) Excuse() { d.ran = false }

// Ran reports whether CheckDynamic is due.
func (d *Tx) Ran() bool { return d.ran }

// Shown reports whether a node has been asked to watch one of the transaction's statements.
func (d *Tx) Shown() bool { return d.shown }

// Host is the transaction, as a Guard uses it.
type Host interface {
	Catalog() *catalog.Catalog
	Settings() *setting.Values
	Output() *pgmsg.Output
	ShareSetting(name, value string) error
	QueryOn(shard int, sql string) (pgmsg.Answers, error)
	// OfProcess makes a query about a backend name that of the transaction.
	OfProcess(sql string) string
	// Confine is told whether a statement may run SET CONSTRAINTS. It fails if one has, and another shard than 0 is in use.
	Confine(now bool) error
	// HoldsLocks reports whether the session has advisory locks.
	HoldsLocks() bool
	// Reach sends what is pending, and reports whether shard 0 has an open part. Examine runs steps on that.
	Reach() (open bool, err error)
	Examine(steps []wire.Step) (pgmsg.Answers, error)
}

// Guard checks one session's dynamic SQL.
type Guard struct {
	host   Host
	tx     *Tx
	config *guc.Session
	inCode *Names
}

// NewGuard returns one whose host clears tx after each transaction.
func NewGuard(host Host, tx *Tx, config *guc.Session, inCode *Names) Guard {
	return Guard{host, tx, config, inCode}
}

func appendCustomNames(names []string, text string) []string {
	for _, match := range namedCustom.FindAllStringSubmatch(text, -1) {
		if name := strings.ToLower(match[1]); guc.IsCustom(name) {
			names = append(names, name)
		}
	}
	return names
}

// ExpectDynamic comes before a statement that may run dynamic SQL.
func (g *Guard) ExpectDynamic(p *plan.Plan, sql string, params [][]byte) error {
	d, confines := g.tx, false
	for _, change := range p.Settings {
		if guc.IsCustom(change.Name) && !slices.Contains(d.declared, change.Name) {
			d.declared = append(d.declared, change.Name)
		}
	}
	for _, text := range append(slices.Clip(params), []byte(sql)) {
		d.names = appendCustomNames(d.names, string(text))
		confines = confines || plan.NamesSetConstraints(string(text))
	}
	if err := g.host.Confine(confines); err != nil {
		return err
	}
	slices.Sort(d.names)
	d.names = slices.Compact(d.names)
	known := slices.Compact(slices.Sorted(slices.Values(slices.Concat(g.config.Customs(), d.declared))))
	if len(known) == 0 {
		return nil
	}
	return g.host.ShareSetting("zoneproof.customs", strings.Join(known, ","))
}

// hidesCustom reports whether a backend's memory for unknown settings has grown by enough for a custom one.
func hidesCustom(growth []byte) bool {
	const customBytes = 256 // what PostgreSQL allocates for one, beside its name and value
	grown, _ := strconv.Atoi(string(growth))
	return grown >= customBytes
}

// Names keeps those of a router's latest catalog.
type Names struct{ latest atomic.Pointer[namesInCode] }

func (n *Names) of(c *catalog.Catalog) []string {
	inCode := n.latest.Load()
	if inCode == nil || inCode.of != c {
		inCode = &namesInCode{c, customNamesIn(c)}
		n.latest.Store(inCode)
	}
	return inCode.names
}

// namesInCode are the custom settings that a catalog's code may read or set.
type namesInCode struct {
	of    *catalog.Catalog
	names []string
}

func customNamesIn(c *catalog.Catalog) []string {
	var names []string
	for _, f := range c.Functions {
		names = appendCustomNames(names, f.Body)
	}
	for _, r := range c.Relations {
		names = appendCustomNames(names, r.Definition)
		for _, hook := range r.Hooks {
			names = appendCustomNames(names, hook.SQL)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// CheckDynamic follows a statement that has run dynamic SQL, which only shard 0 does. It reports whether that had DDL.
func (g *Guard) CheckDynamic() (ranDDL bool, _ error) {
	g.tx.Excuse()
	if open, err := g.host.Reach(); err != nil || !open {
		return false, err
	}
	names := slices.Concat([]string{"role"}, g.config.Customs(), g.tx.declared, g.tx.names, g.inCode.of(g.host.Catalog()))
	// Only a session's locks are freed here, so the counts differ if it took one.
	count := wire.QuietStep(g.host.OfProcess(advisory.CountSQL))
	steps := []wire.Step{
		count, wire.QuietStep("SELECT pg_catalog.pg_advisory_unlock_all()"), count,
		wire.QuietStep(notesSQL),
		wire.QuietStep(heldCursorsSQL),
		wire.QuietStep(strings.Replace(givenSQL, "$names", pgsql.Literal("{"+strings.Join(names, ",")+"}"), 1)),
	}
	output, err := g.host.Examine(steps)
	if err == nil {
		err = g.judge(output.Rows())
	}
	if err != nil {
		g.host.Output().RetractTag()
		return false, err
	}
	return string(output.Rows()[3][3]) == "on", nil
}

// judge takes the rows of the steps of CheckDynamic.
func (g *Guard) judge(rows [][][]byte) error {
	switch {
	case !bytes.Equal(rows[0][0], rows[2][0]):
		return errDynamicLock
	case g.host.HoldsLocks() && (string(rows[0][0]) != "0" || string(rows[3][2]) == "on"):
		return advisory.ErrBothKinds
	case string(rows[4][0]) == "t":
		return plan.ErrHoldInCode
	}
	switch err := g.compareSettings(rows[5:]); {
	case err != nil:
		return err
	case hidesCustom(rows[3][0]):
		return errDynamicSet("a custom setting")
	case string(rows[3][1]) == "on":
		return g.host.Confine(true)
	}
	return nil
}

// compareSettings refuses a backend's settings, as names and values, unless they are the session's.
func (g *Guard) compareSettings(rows [][][]byte) error {
	wanted := map[string]string{"role": "none"}
	for _, given := range g.config.ForBackend(g.host.Settings()) {
		wanted[given.Name] = given.Value
	}
	for _, row := range rows {
		name, found := string(row[0]), row[1]
		value, given := wanted[name]
		if found == nil {
			continue
		}
		if delete(wanted, name); slices.Contains(notGiven, name) {
			continue
		}
		if given && value != string(found) { // perhaps only in its spelling
			spelled, err := g.host.QueryOn(0, setting.ConfigSQL(name, value))
			if err != nil {
				return err
			}
			value = string(spelled.First())
		}
		if !given || value != string(found) {
			return errDynamicSet(name)
		}
	}
	for name, value := range wanted {
		if value != "" {
			return errDynamicSet(name) // it was reset
		}
	}
	return nil
}
