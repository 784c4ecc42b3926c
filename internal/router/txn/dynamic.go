package txn

import (
	"zoneproof/internal/router/emulate/dynamic"
	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/wire"
)

// dynamicHost is a [dynamic.Host].
type dynamicHost struct{ *Coordinator }

func (h dynamicHost) OfProcess(sql string) string { return h.Tx.OfProcess(sql) }

func (h dynamicHost) Confine(now bool) error {
	h.Tx.confined = h.Tx.confined || now
	if h.Tx.confined && (h.Tx.UsesOtherThan(0) || h.Tx.spanning.deferred != nil) {
		return errConfined
	}
	return nil
}

func (h dynamicHost) Reach() (bool, error) {
	err := h.Flush()
	p := h.Tx.part(0)
	return p != nil && p.stream != nil, err
}

func (h dynamicHost) Examine(steps []wire.Step) (pgmsg.Answers, error) {
	var output pgmsg.Answers
	err := h.newExchange(h.Tx.part(0), append(steps, h.requireTaken()...), wire.Stay, &output).run()
	return output, err
}

// checkHiddenCursors comes before a commit, in which a part that has only read may just be rolled back.
func (co *Coordinator) checkHiddenCursors() error {
	tx := &co.Tx
	if !tx.Dynamic.Hidden() || tx.Only(tx.last) {
		return nil
	}
	if err := co.flush(wire.Stay); err != nil {
		return err
	}
	for _, p := range tx.parts {
		if p.wrote || p.stream == nil || p.stream.OnReplica() {
			continue
		}
		output, err := co.query(p, dynamic.HeldCursorsSQL)
		if err == nil && string(output.First()) == "t" {
			err = plan.ErrHoldInCode
		}
		if tx.ending = err != nil; tx.ending {
			return err
		}
	}
	return nil
}
