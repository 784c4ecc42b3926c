package wire

import (
	"encoding/binary"
	"errors"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"zoneproof/internal/link"
	"zoneproof/internal/memo"
	"zoneproof/internal/owners"
	"zoneproof/internal/stepwise"
)

// Every statement costs a Request and a Reply, and encoding those by reflection
// took a tenth of the CPU of routers and nodes. Their fields go in order instead,
// numbers as varints, and lists and strings after their lengths.
//
// A released version's list never changes. A later field goes under a test such
// as c.version >= 6, so a peer that speaks an earlier version never sees it.

var errMalformed = errors.New("the message is malformed")

// coder writes fields or reads them, so that one list of fields serves both ways.
type coder struct {
	data         []byte
	version      link.Version
	reading, bad bool
	// lastContext spares repeating one that several steps have.
	lastContext string
}

func (r *Request) code(c *coder) {
	number(c, &r.Stream)
	if optional(c, &r.Open) {
		r.Open.code(c)
	}
	number(c, &r.Catalog)
	for i := range length(c, &r.Steps) {
		r.Steps[i].code(c)
	}
	number(c, &r.End)
	tagged := r.Tag != Tag{}
	if c.flag(&tagged); tagged {
		c.fixed(r.Tag[:])
	}
	c.text(&r.GID)
	if codeFootprint(c, &r.Footprint); optional(c, &r.Cut) {
		r.Cut.code(c)
	}
	codeEntries(c, &r.Entries)
	for i := range length(c, (*[]uint32)(&r.Share)) {
		number(c, &r.Share[i])
	}
	if optional(c, &r.Span) {
		r.Span.code(c)
	}
	c.flag(&r.OnlyReads)
	c.context(&r.Context)
	codeLevels(c, &r.Levels)
	number(c, &r.Fences)
	codeRouting(c, &r.Routing)
	number(c, &r.ObligationsMet)
	c.flag(&r.TakesObligations)
	for i := range length(c, &r.Resets) {
		c.text(&r.Resets[i])
	}
	c.flag(&r.EndsResets)
	number(c, &r.Sent)
}

func codeRouting(c *coder, r *owners.Routing) {
	number(c, &r.Tenure)
	number(c, &r.Shards)
	number(c, &r.Use)
	others := r.Hashes.Last - r.Hashes.First
	number(c, &r.Hashes.First)
	if number(c, &others); c.reading {
		r.Hashes.Last = r.Hashes.First + others
	}
	for i := range length(c, &r.Keys) {
		number(c, &r.Keys[i])
	}
}

func (o *Open) code(c *coder) {
	number(c, &o.Epoch)
	number(c, &o.After)
	c.common(&o.Role)
	for i := range length(c, &o.Settings) {
		c.common(&o.Settings[i].Name)
		c.text(&o.Settings[i].Value)
		c.flag(&o.Settings[i].Default)
	}
	c.common(&o.Begin)
	number(c, &o.Key)
	number(c, &o.Scope)
	number(c, &o.Waited)
	number(c, &o.Patience)
	number(c, &o.IdleLockTimeout)
	c.flag(&o.Joins)
	number(c, &o.Session)
	number(c, &o.NotBefore)
}

func (s *Step) code(c *coder) {
	number(c, &s.Op)
	if s.Op == Query { // which has its values in it
		c.text(&s.SQL)
	} else {
		c.common(&s.SQL)
	}
	for i := range length(c, &s.ParamTypes) {
		number(c, &s.ParamTypes[i])
	}
	c.text(&s.Portal)
	c.bytes(&s.Values)
	number(c, &s.MaxRows)
	number(c, &s.Flags)
	c.context(&s.Context)
	for i := range length(c, &s.Sequences) {
		c.common(&s.Sequences[i])
	}
	if optional(c, &s.Drawn) {
		c.common(&s.Drawn.Table)
		number(c, &s.Drawn.At)
	}
}

func (c *coder) context(value *string) {
	changes := *value != c.lastContext
	if c.flag(&changes); changes {
		c.text(value)
		c.lastContext = *value
	} else if c.reading {
		*value = c.lastContext
	}
}

func (r *Reply) code(c *coder) {
	number(c, &r.Stream)
	c.bytes(&r.Data)
	number(c, &r.Outcome)
	c.flag(&r.Wrote)
	number(c, &r.Durable)
	c.text(&r.Reason)
	if optional(c, &r.Standing) {
		r.Standing.code(c)
	}
	codeEntries(c, &r.Entries)
	c.flag(&r.Sharable)
	number(c, &r.Shown)
	codeLevels(c, &r.Levels)
	number(c, &r.Time)
	c.flag(&r.Misrouted)
	codeObligations(c, &r.Obligations)
	for i := range length(c, &r.Undrawn) {
		c.text(&r.Undrawn[i])
	}
}

// Encode appends the fields that a link of this version carries.
func (r Request) Encode(data []byte, version link.Version) []byte {
	c := coder{data: data, version: version}
	r.code(&c)
	return c.data
}

// Decode undoes Encode. Fields of a later version are left zero.
func (r *Request) Decode(data []byte, version link.Version) error {
	c := coder{data: data, version: version, reading: true}
	*r = Request{}
	r.code(&c)
	return c.end()
}

// Encode appends the fields that a link of this version carries.
func (r Reply) Encode(data []byte, version link.Version) []byte {
	c := coder{data: data, version: version}
	r.code(&c)
	return c.data
}

// Decode undoes Encode. Fields of a later version are left zero.
func (r *Reply) Decode(data []byte, version link.Version) error {
	c := coder{data: data, version: version, reading: true}
	*r = Reply{}
	r.code(&c)
	return c.end()
}

func (c *coder) end() error {
	if c.bad || len(c.data) > 0 {
		return errMalformed
	}
	return nil
}

// skip passes over n bytes that were read. A negative n says that they were missing.
func (c *coder) skip(n int) {
	if n < 0 {
		c.bad, n = true, len(c.data)
	}
	c.data = c.data[n:]
}

func number[T ~uint8 | ~uint16 | ~uint32 | ~uint64 | ~int64](c *coder, value *T) {
	if !c.reading {
		c.data = binary.AppendUvarint(c.data, uint64(*value))
		return
	}
	read, n := protowire.ConsumeVarint(c.data)
	*value = T(read)
	c.skip(n)
}

func (c *coder) flag(value *bool) {
	bit := protowire.EncodeBool(*value)
	if number(c, &bit); c.reading {
		*value = protowire.DecodeBool(bit)
	}
}

// length codes that of a list. Reading makes the list, whose items take a byte each at least.
func length[T any](c *coder, list *[]T) int {
	count := uint64(len(*list))
	switch number(c, &count); {
	case !c.reading || count == 0:
	case count > uint64(len(c.data)):
		c.skip(-1)
	default:
		*list = make([]T, count)
	}
	return len(*list)
}

func (c *coder) fixed(value []byte) {
	switch {
	case !c.reading:
		c.data = append(c.data, value...)
	case len(c.data) < len(value):
		c.skip(-1)
	default:
		c.skip(copy(value, c.data))
	}
}

func (c *coder) bytes(value *[]byte) {
	if !c.reading {
		c.data = stepwise.Append(binary.AppendUvarint(c.data, uint64(len(*value))), *value)
		return
	}
	read, n := protowire.ConsumeBytes(c.data)
	switch c.skip(n); {
	case len(read) > link.SharedBytes: // the link answers no ping during a copy
		*value = slices.Clip(read)
	case len(read) > 0:
		*value = slices.Clone(read)
	}
}

func (c *coder) text(value *string) {
	if !c.reading {
		c.data = stepwise.Append(binary.AppendUvarint(c.data, uint64(len(*value))), *value)
		return
	}
	read, n := protowire.ConsumeString(c.data)
	*value = read
	c.skip(n)
}

var commonTexts memo.Texts

// common is text, for one that many requests have. They share one copy, which stays in the processor's cache.
func (c *coder) common(value *string) {
	if !c.reading {
		c.text(value)
		return
	}
	read, n := protowire.ConsumeBytes(c.data)
	*value = commonTexts.Of(read)
	c.skip(n)
}
