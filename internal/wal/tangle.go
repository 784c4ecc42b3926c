package wal

import (
	"context"
	"maps"
	"slices"
)

// Tangles finds the transactions that delete a row in the midst of an INSERT ON CONFLICT, as only code that an
// index runs can. PostgreSQL may crash when it decodes the commit of one. The zero value has been shown nothing.
type Tangles struct {
	// meanwhile has, for each subtransaction, those that have deleted during one of its inserts.
	// Only a commit tells which of them belong together.
	meanwhile map[uint32]map[uint32]bool
	inserting map[uint32]bool
	blocks    []Block
}

// Show takes the next record, which must have been kept whole.
func (t *Tangles) Show(r *Record) {
	const (
		operationMask, insert, remove, confirm = 0x70, 0x00, 0x10, 0x50
		insertFlagsAt, speculative             = 2, 1 << 2
		removeFlagsAt, withdraws               = 7, 1 << 3
	)
	if t.inserting == nil {
		t.inserting, t.meanwhile = map[uint32]bool{}, map[uint32]map[uint32]bool{}
	}
	switch operation := r.info & operationMask; {
	case r.manager != managerHeap:
		r.Ended(func(xid uint32, _ bool) {
			delete(t.inserting, xid)
			delete(t.meanwhile, xid)
		})
	case operation == insert && t.flags(r, insertFlagsAt)&speculative != 0:
		t.inserting[r.xid] = true
	case operation == confirm || operation == remove && t.flags(r, removeFlagsAt)&withdraws != 0:
		delete(t.inserting, r.xid)
	case operation == remove:
		for inserter := range t.inserting {
			if t.meanwhile[inserter] == nil {
				t.meanwhile[inserter] = map[uint32]bool{}
			}
			t.meanwhile[inserter][r.xid] = true
		}
	}
}

func (t *Tangles) flags(r *Record, at int) byte {
	var main []byte
	if t.blocks, main = r.Parse(t.blocks[:0]); at < len(main) {
		return main[at]
	}
	return 0
}

// Among reports whether a transaction is one, given its id and those of its subtransactions. It must not have been shown its end.
func (t *Tangles) Among(xids []uint32) bool {
	return slices.ContainsFunc(xids, func(first uint32) bool {
		deleters := t.meanwhile[first]
		return deleters != nil && slices.ContainsFunc(xids, func(second uint32) bool { return deleters[second] })
	})
}

// Tangled reports whether an open transaction is one. All its records lie between two positions, and the later is on disk.
func (d Dir) Tangled(ctx context.Context, epoch Epoch, from, to LSN, xid uint32) (bool, error) {
	var tangles Tangles
	var blocks []Block
	own := map[uint32]bool{xid: true}
	err := d.Visit(ctx, Position{Epoch: epoch, LSN: from}, to, func(r *Record) bool {
		var top uint32
		if blocks, _, top = r.parse(blocks[:0]); top == xid || own[r.xid] {
			own[r.xid] = true
			tangles.Show(r)
			r.Ended(func(undone uint32, _ bool) { delete(own, undone) })
		}
		return true
	})
	return tangles.Among(slices.Collect(maps.Keys(own))), err
}
