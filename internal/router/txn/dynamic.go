package txn

import (
	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/wire"
)

// dynamicHost is a [dynamic.Host].
type dynamicHost struct{ *Coordinator }

func (h dynamicHost) OfProcess(sql string) string { return h.Tx.OfProcess(sql) }

func (h dynamicHost) HoldsLocks() bool { return h.Locks.Held() }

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
