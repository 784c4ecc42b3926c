// Package dynamic finds out what a statement's dynamic SQL has done. No router can read that, so
// PostgreSQL is asked to show the node the tree of each statement that it parses, before it runs it.
// The shard's zoneproof.judge_dynamic has the rules (journal/decisions/watching-dynamic-sql.md).
package dynamic

import (
	"encoding/json"
	"regexp"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgproto3"

	"zoneproof/internal/sql/timeword"
	"zoneproof/internal/sql/tree"
)

// Findings are what some trees use, in the form that the judge takes.
type Findings struct {
	// Keyed says that the statement may use sharded tables too, and may run on any shard.
	Keyed bool `json:"keyed"`
	// ForeignTime says that the shard's own time may not be the transaction's. Clock says that a keyword reads it.
	ForeignTime bool `json:"foreign_time"`
	Clock       bool `json:"clock"`
	// Numbers says that it has an OID as a number.
	Numbers bool `json:"numbers"`
	// Garbled says that a tree could not be read.
	Garbled bool        `json:"garbled"`
	Uses    set[Use]    `json:"uses"`
	Scans   set[Scan]   `json:"scans"`
	Columns set[Column] `json:"columns"`
	// Objects are the OIDs of all functions, and of users' types, operators and the like.
	Objects  set[uint32]  `json:"objects"`
	Settings set[Setting] `json:"settings"`
	// Shown has the names that SHOW is given.
	Shown set[string] `json:"shown"`
	// Made has the types that may be made of text as a statement runs.
	Made set[int64] `json:"made"`
	// Commands are the kinds of the statements that are no queries, as PostgreSQL's source names them.
	Commands set[string] `json:"commands"`
}

// Use is a mention of a relation.
type Use struct {
	Relation int64 `json:"relation"`
	// Privileges are the bits of those that it takes.
	Privileges int64 `json:"privileges"`
}

// Scan is a part of a plan that reads a relation.
type Scan struct {
	Relation int64 `json:"relation"`
	// Confined has a space and the number of each column that must equal a value which, as a key, would be this shard's.
	Confined string `json:"confined"`
}

// Column is one that is read of a system relation. Zero stands for the whole row.
type Column struct {
	Relation int64 `json:"relation"`
	Number   int64 `json:"number"`
}

// Setting is one that is changed. Its name is empty if it is computed.
type Setting struct {
	Name  string `json:"name"`
	Reset bool   `json:"reset"`
}

// set keeps its order, so that a statement gives the same findings each time.
type set[T comparable] struct {
	items []T
	has   map[T]bool
}

func (s *set[T]) add(item T) {
	if s.has == nil {
		s.has = map[T]bool{}
	}
	if !s.has[item] {
		s.items, s.has[item] = append(s.items, item), true
	}
}

func (s set[T]) MarshalJSON() ([]byte, error) { return json.Marshal(append([]T{}, s.items...)) }

// Watch follows one statement.
type Watch struct {
	// Former has the values that the watch's settings had before it, client_min_messages first.
	Former                 string
	findings               Findings
	found, setsConstraints bool
	owns                   func(hash uint64) bool
}

// NewWatch takes the hashes of the shard's keys, and two fields of [Findings].
func NewWatch(owns func(hash uint64) bool, keyed, foreignTime bool) *Watch {
	return &Watch{owns: owns, findings: Findings{Keyed: keyed, ForeignTime: foreignTime}}
}

// Keyed returns what the watch was made with.
func (w *Watch) Keyed() bool { return w.findings.Keyed }

// MaySetSequence reports whether some tree has a call of setval.
func (w *Watch) MaySetSequence() bool {
	return slices.ContainsFunc(setvalOIDs, func(oid uint32) bool { return w.findings.Objects.has[oid] })
}

// AsksForLock reports whether some tree calls pg_advisory_xact_lock or its like.
func (w *Watch) AsksForLock() bool {
	return slices.ContainsFunc(w.findings.Objects.items, func(oid uint32) bool { return firstLockOID <= oid && oid <= lastLockOID })
}

// SetsConstraints reports whether some tree is of SET CONSTRAINTS, which then holds on this shard alone.
func (w *Watch) SetsConstraints() bool { return w.setsConstraints }

// unwantedAt has the severities that each value of client_min_messages holds back, from LOG up.
var unwantedAt = map[string][]string{
	"info": {"LOG"}, "notice": {"LOG"}, "warning": {"LOG", "NOTICE"}, "error": {"LOG", "NOTICE", "WARNING"},
}

var (
	executes = regexp.MustCompile(`(?m) line \d+ at (EXECUTE|FOR over EXECUTE statement)$`)
	// defersOwn matches the statements by which our own triggers defer their checks.
	defersOwn = regexp.MustCompile(`^SQL statement "SET CONSTRAINTS zoneproof\.\w+ DEFERRED"\n`)
	// keepsKey matches the queries by which PostgreSQL keeps a foreign key, whose rows are always on one shard.
	keepsKey = regexp.MustCompile(`^SQL statement "(SELECT 1 FROM|DELETE FROM|UPDATE) (ONLY )?"[^\n'*]* OPERATOR\([^\n'*]*"\nSQL statement "`)
)

// Take reports whether a notice came only because of the watch, and so is not for the client.
func (w *Watch) Take(notice *pgproto3.ErrorResponse) bool {
	isPlan := notice.Message == "plan:"
	isStored := notice.Message == "zoneproof: stored query" && notice.SeverityUnlocalized == "LOG" // a forged one can only add to the findings
	if !isStored && (notice.Routine != "elog_node_display" || !isPlan && notice.Message != "rewritten parse tree:") {
		level, _, _ := strings.Cut(w.Former, ",")
		return slices.Contains(unwantedAt[level], notice.SeverityUnlocalized)
	}
	if isPlan && !w.findings.Keyed || !w.concerns(notice.Where) {
		return true
	}
	w.found = true
	switch nodes, ok := tree.Parse(notice.Detail); {
	case !ok:
		w.findings.Garbled = true
	case isPlan:
		w.findings.readPlan(nodes, w.owns)
	default:
		w.findings.readQuery(nodes)
		if slices.ContainsFunc(nodes, func(n *tree.Node) bool { return n.Kind == "CONSTRAINTSSETSTMT" }) && !defersOwn.MatchString(notice.Where) {
			w.setsConstraints = true
		}
		if _, statement, _ := strings.Cut(notice.Where, `"`); timeword.TimeInSQL(statement) {
			w.findings.readConstants(nodes)
		}
	}
	return true
}

// concerns tells by a tree's context whether it may be of a statement that no router has read. A context quotes
// statements, whose text can pass for further frames. So only how it begins can show a tree to be static.
//
// Beside a key, routers allow no dynamic SQL but PL/pgSQL's EXECUTE, and the judge lets that reach no other code.
func (w *Watch) concerns(context string) bool {
	if !w.findings.Keyed {
		return context != ""
	}
	static := strings.HasPrefix(context, `PL/pgSQL expression "`) || strings.HasPrefix(context, `PL/pgSQL assignment "`) ||
		strings.HasPrefix(context, `SQL function "`) || keepsKey.MatchString(context)
	return !static && executes.MatchString(context)
}

// Findings returns them as JSON, or nil if no tree was of concern.
func (w *Watch) Findings() []byte {
	if !w.found {
		return nil
	}
	document, _ := json.Marshal(&w.findings) // numbers and strings always encode
	return document
}
