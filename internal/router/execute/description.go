package execute

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/jackc/pgx/v5/pgtype"

	"zoneproof/internal/router/emulate/usertype"
	"zoneproof/internal/router/execute/executor"
	"zoneproof/internal/router/execute/gather"
	"zoneproof/internal/router/execute/own"
	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/router/txn"
	"zoneproof/internal/sql/effect"
	"zoneproof/internal/wire"
)

// guessed reports whether translateType gave up on a type of the description.
func (d *description) guessed() bool {
	for _, c := range pgmsg.Columns(d.row) {
		if binary.BigEndian.Uint32(c.TypeOID()) == pgtype.UnknownOID {
			return true
		}
	}
	return slices.Contains(d.params, pgtype.UnknownOID)
}

// embeddingColumns returns the type of each binary column that may embed OIDs,
// with zero for the others, or nil if there is none.
func (d *description) embeddingColumns(formats []int16) (types []uint32) {
	if !d.embeds {
		return nil
	}
	for _, c := range pgmsg.Columns(d.row) {
		oid := binary.BigEndian.Uint32(c.TypeOID())
		if !usertype.MayEmbedOIDs(oid) || formats[min(len(types), len(formats)-1)] != pgtype.BinaryFormatCode {
			oid = 0
		}
		types = append(types, oid)
	}
	return types
}

// mayEmbedOIDs spares a plain statement the round trip for its description.
func (st *statement) mayEmbedOIDs(formats []int16) bool {
	return (st.description != nil || st.plan.HasAny(effect.UserTypes, effect.GivesObjects) || slices.ContainsFunc(st.types, usertype.MayEmbedOIDs)) &&
		slices.Contains(formats, pgtype.BinaryFormatCode)
}

// The cache of descriptions holds no more than the product of these.
const (
	maxDescriptions     = 1 << 13
	maxDescriptionBytes = 16 << 10
)

// description is a statement's types, with the OIDs of shard 0. It is shared.
type description struct {
	params []uint32
	// row is a RowDescription or NoData.
	row pgmsg.Message
	// embeds says that a column's binary form may have OIDs in it.
	embeds bool
}

// describeStatement makes sure that a refreshed statement has its description.
func (s *preparer) describeStatement(st *statement) (err error) {
	p := st.plan
	switch {
	case p.Kind == plan.Execute:
		err = s.describeExecute(st)
	case p.Kind == plan.Fetch && s.names.spooled(p.Name) != nil:
		st.description = describeFetch(s.names.spooled(p.Name), st)
	case p.Kind == plan.Fetch: // its rows are those of whichever cursor has the name now
		st.description, err = s.askDescription(st)
	case st.description != nil:
	case p.Kind == plan.Changes:
		st.description = &description{params: p.ParamTypes(st.types), row: own.ChangesRow(p.KnowsMoves())}
	case p.Kind == plan.RestoreShard:
		st.description = &description{params: []uint32{pgtype.TextOID}, row: pgmsg.TextColumns(own.Column(p))}
	case !runsOnShards(p):
		st.description = &description{params: st.types, row: pgmsg.AppendMessage(nil, pgmsg.NoData)}
		if name := own.Column(p); name != "" {
			st.description.row = pgmsg.TextColumns(name)
		}
	case s.Tx.DDL():
		st.description, err = s.askDescription(st)
	case p.Has(effect.Configures): // which may be about to set another role
		err = s.Config.PastLostRole(func() (err error) {
			st.description, err = s.cachedDescription(st)
			return err
		})
	default:
		st.description, err = s.cachedDescription(st)
	}
	return err
}

func (st *statement) key() executor.Key { return executor.KeyOf(st.scope, st.sql, st.types) }

func (s *preparer) cachedDescription(st *statement) (*description, error) {
	key := st.key()
	if d, ok := s.descriptions.Get(key); ok {
		return d, nil
	}
	defer s.Waiting.End(s.Waiting.Begin())
	if s.Tx.Untouched() { // or it would ask its own shard, and may hold locks
		defer s.describing.wait(s.Interrupt.Ctx, key)()
		if d, ok := s.descriptions.Get(key); ok {
			return d, nil
		}
	}
	d, err := s.askDescription(st)
	if err == nil && key.Bytes()+len(d.row)+8*len(d.params) <= maxDescriptionBytes && !d.guessed() {
		s.descriptions.Add(key, d)
	}
	return d, err
}

func (s *preparer) askDescription(st *statement) (*description, error) {
	q := txn.Question{Step: wire.Step{Op: wire.Describe, SQL: gather.Describable(st.plan, st.sql), ParamTypes: st.types, Flags: executor.StepFlags(st.plan) & wire.NoSnapshot}, Catalog: st.scope.Catalog}
	if st.plan.Kind == plan.Fetch {
		if err := s.Co.Flush(); err != nil {
			return nil, err
		}
		at, err := s.locateCursor(txn.Place{}, st.plan.Name)
		if err != nil {
			return nil, err
		}
		q.Shard = at.Shard
	}
	output, err := s.Co.Ask(q)
	if err != nil {
		return nil, err
	}
	d := &description{row: pgmsg.AppendMessage(nil, pgmsg.NoData)}
	for _, m := range output {
		switch m.Kind() {
		case pgmsg.ParameterDescription:
			d.params = (&pgmsg.Fields{Rest: m.Body()}).OIDs()
		case pgmsg.RowDescription:
			d.row = bytes.Clone(m)
		}
	}
	for _, c := range pgmsg.Columns(d.row) {
		d.embeds = d.embeds || usertype.MayEmbedOIDs(binary.BigEndian.Uint32(c.TypeOID()))
	}
	return d, nil
}
