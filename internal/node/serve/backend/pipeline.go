package backend

import (
	"encoding/binary"
	"hash/maphash"
	"regexp"
	"strconv"
	"strings"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"zoneproof/internal/pgsql"
	"zoneproof/internal/sql/timeword"
	"zoneproof/internal/stepwise"
)

const (
	cachedStatements  = 256
	maxCachedSQLBytes = 16 << 10
)

// Label is the caller's name for a part of a pipeline.
type Label uint8

// NoValues is the end of a Bind message with no parameters and text results.
var NoValues = make([]byte, 6)

var seed = maphash.MakeSeed()

// Statement is SQL to be prepared.
type Statement struct {
	SQL        string
	ParamTypes []uint32
	// Cache lets it be prepared once for each value of Settings.
	Cache    bool
	Settings uint64
}

type cacheKey struct {
	sql     string
	variant uint64
}

func (s Statement) key() cacheKey {
	variant := s.Settings
	for _, oid := range s.ParamTypes {
		variant = maphash.Comparable(seed, [2]uint64{variant, uint64(oid)})
	}
	return cacheKey{s.SQL, variant}
}

// part is one message sent. Exactly one message ends its answer, unless an
// error makes PostgreSQL skip to the next Sync.
type part struct {
	label  Label
	sync   bool
	cached bool
	// For an error to undo: what a Parse adds, and the statement that a Close drops.
	parses *cacheKey
	closes string
}

// pipeline collects messages, and then matches their answers to them.
type pipeline struct {
	out      []byte
	parts    []part
	answered int

	// secret begins every name, so that no function can replace a statement.
	secret     string
	statements *simplelru.LRU[cacheKey, string]
	evicted    []string
	parsed     uint64
}

func (p *pipeline) init(secret string) {
	p.secret = secret
	p.statements, _ = simplelru.NewLRU(cachedStatements, func(_ cacheKey, name string) { // fails only for size 0
		p.evicted = append(p.evicted, name)
	})
}

// Pending reports whether answers are still to come.
func (p *pipeline) Pending() bool { return len(p.parts) > 0 }

// Parsed counts the statements that were ever added to the cache.
func (p *pipeline) Parsed() uint64 { return p.parsed }

// OwnPortal is a name for a portal that no client uses.
func (p *pipeline) OwnPortal() string { return p.secret[:len(p.secret)/4] }

// Mentions reports whether text names a statement of the cache.
func (p *pipeline) Mentions(text string) bool { return strings.Contains(text, p.secret) }

// Unname takes the names of the cache's statements out of a message for a client.
func (p *pipeline) Unname(text string) string {
	if !p.Mentions(text) {
		return text
	}
	return regexp.MustCompile(p.secret+"[0-9a-z]*").ReplaceAllLiteralString(text, "")
}

// Prepare returns the statement's name, after a Parse if that is needed.
func (p *pipeline) Prepare(label Label, statement Statement) string {
	if statement.Cache && len(statement.SQL) <= maxCachedSQLBytes {
		if name, ok := p.statements.Get(statement.key()); ok {
			return name
		}
		if !timeword.MayBeInSQL(statement.SQL) { // PostgreSQL reads a literal when it parses it
			return p.cache(label, statement)
		}
	}
	p.parse(part{label: label}, "", statement)
	return ""
}

func (p *pipeline) cache(label Label, statement Statement) string {
	p.parsed++
	key, name := statement.key(), p.secret+strconv.FormatUint(p.parsed, 36)
	p.statements.Add(key, name)
	for _, old := range p.evicted {
		p.named(part{label: label, closes: old}, 'C', 'S', old)
	}
	p.evicted = p.evicted[:0]
	p.parse(part{label: label, parses: &key}, name, statement)
	return name
}

func (p *pipeline) parse(part part, name string, statement Statement) {
	start := p.begin(part, 'P')
	p.text(name)
	p.text(statement.SQL)
	p.out = binary.BigEndian.AppendUint16(p.out, uint16(len(statement.ParamTypes)))
	for _, oid := range statement.ParamTypes {
		p.out = binary.BigEndian.AppendUint32(p.out, oid)
	}
	p.end(start)
}

// Bind makes a portal. Values is the message after its two names.
func (p *pipeline) Bind(label Label, portal, statement string, values []byte) {
	start := p.begin(part{label: label, cached: statement != ""}, 'B')
	p.text(portal)
	p.text(statement)
	p.out = stepwise.Append(p.out, values)
	p.end(start)
}

// Execute runs a portal.
func (p *pipeline) Execute(label Label, portal string, maxRows uint32) {
	start := p.begin(part{label: label}, 'E')
	p.text(portal)
	p.out = binary.BigEndian.AppendUint32(p.out, maxRows)
	p.end(start)
}

// Describe asks for a statement's parameters and columns.
func (p *pipeline) Describe(label Label, statement string) {
	p.named(part{label: label, cached: statement != ""}, 'D', 'S', statement)
}

// DescribePortal asks for a portal's columns.
func (p *pipeline) DescribePortal(label Label, portal string) {
	p.named(part{label: label}, 'D', 'P', portal)
}

// ClosePortal drops a portal.
func (p *pipeline) ClosePortal(label Label, portal string) {
	p.named(part{label: label}, 'C', 'P', portal)
}

// stayAwake is a Flush, which has no answer. PostgreSQL counts a backend as idle from its
// ReadyForQuery to the next message, so after this no idle timeout of a client's can end it.
const stayAwake = "H\x00\x00\x00\x04"

// Flush has PostgreSQL send the answers so far, without waiting for the rest.
func (p *pipeline) Flush() { p.out = append(p.out, stayAwake...) }

// Sync ends the pipeline.
func (p *pipeline) Sync(label Label) {
	p.end(p.begin(part{label: label, sync: true}, 'S'))
	p.out = append(p.out, stayAwake...)
}

// Query is a statement in the simple protocol, which ends the pipeline as a Sync does.
func (p *pipeline) Query(label Label, sql string) {
	start := p.begin(part{label: label, sync: true}, 'Q')
	p.text(sql)
	p.end(start)
	p.out = append(p.out, stayAwake...)
}

func (p *pipeline) named(part part, kind, object byte, name string) {
	start := p.begin(part, kind)
	p.out = append(p.out, object)
	p.text(name)
	p.end(start)
}

func (p *pipeline) begin(part part, kind byte) (start int) {
	p.parts = append(p.parts, part)
	p.out = append(p.out, kind, 0, 0, 0, 0)
	return len(p.out) - 4
}

func (p *pipeline) text(s string) { p.out = append(stepwise.Append(p.out, s), 0) }

func (p *pipeline) end(start int) {
	binary.BigEndian.PutUint32(p.out[start:], uint32(len(p.out)-start))
}

// advance moves past the parts that a message of this type ends.
func (p *pipeline) advance(kind byte) {
	switch kind {
	case '1', '2', '3', 'T', 'n', 'C', 'I', 's', 'Z':
		if kind == 'Z' || !p.parts[p.answered].sync {
			p.answered++
		}
	case 'E':
		for ; !p.parts[p.answered].sync; p.answered++ {
			p.undo(p.parts[p.answered])
		}
	}
	if p.answered == len(p.parts) {
		p.parts, p.answered = p.parts[:0], 0
	}
}

func (p *pipeline) undo(skipped part) {
	if skipped.parses != nil {
		p.statements.Remove(*skipped.parses)
	}
	if skipped.closes != "" {
		p.evicted = append(p.evicted, skipped.closes)
	}
}

// AppendValues appends the end of a Bind message whose parameters and results
// are all binary. A nil parameter is NULL.
func AppendValues(values []byte, params ...[]byte) []byte {
	values = binary.BigEndian.AppendUint16(append(values, 0, 1, 0, 1), uint16(len(params)))
	for _, param := range params {
		values = pgsql.AppendValue(values, param)
	}
	return append(values, 0, 1, 0, 1)
}
