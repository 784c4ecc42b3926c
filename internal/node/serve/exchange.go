package serve

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"strings"

	"zoneproof/internal/node/schema"
	"zoneproof/internal/node/serve/backend"
	"zoneproof/internal/node/serve/inert"
	"zoneproof/internal/stepwise"
	"zoneproof/internal/terse"
	"zoneproof/internal/wire"
)

const (
	// partBytes is how much output is collected before it is sent on.
	partBytes   = 32 << 10
	outputBytes = 256
	// A DataRow's first value follows a count and a length.
	firstValue = 6
)

// promotion begins the ParameterStatus that each backend of a standby sends with its
// first answer as a primary. It is no client's doing, so the backend stays in the pool.
var promotion = []byte("in_hot_standby\x00")

// exchange sends the pipeline with a Sync, and reads all that answers it.
func (j *job) exchange(sync backend.Label) {
	b := j.backend
	if !j.startRunning() { // and the unsent pipeline retires the backend
		j.mayEnd = false
		j.refuse(wire.Aborted, j.abortReason())
		return
	}
	defer j.stopRunning()
	b.Sync(sync)
	err := b.Send()
	var message backend.Message
	for err == nil && b.Pending() {
		if message, err = b.Next(); err == nil {
			j.answers().take(message)
		}
	}
	if err != nil {
		j.answers().lose(err, message.Label)
	}
}

// askBackend returns the one value of a call of the node's own, which has an exchange to itself.
func (j *job) askBackend(call schema.Call) string {
	j.value = ""
	if j.backend.Pending() { // the steps keep their own Sync
		j.exchange(stepPart)
	}
	if j.ok() {
		j.queueOwn(valuePart, j.backend.OwnPortal(), call)
		j.exchange(ownPart)
	}
	return j.value
}

func (j answers) take(message backend.Message) {
	kind, label := message.Type(), message.Label
	switch {
	case kind == 'E':
		j.takeError(message)
	case kind == 'G' && !j.copies(): // PostgreSQL waits for rows that no step can bring
		j.backend.Terminate()
		j.mayEnd = false
		j.fail(copyError)
	case kind == 'H' && pausesAtSnapshot(j.Request): // a COPY says this once it has its snapshot
		j.pausing.atSnapshot()
		j.show(message)
	case kind == 'N':
		j.takeNotice(message)
	case kind == 'S' && label == stepPart && !j.maintenance && !bytes.HasPrefix(message.Body(), promotion):
		j.takeSetting(message)
	case kind == 'Z' || kind == 'S' || kind == 'A' || !j.ok():
	case label == stepPart || label == guardedPart || (label == columnsPart && kind == 'T'):
		j.show(message)
	case label == owedPart:
		j.unshield()
	case label == guardPart && kind == 'C':
		j.settled = len(j.output)
	case label == watchPart && kind == 'D' && j.watch != nil:
		j.watch.Former = string(message.Body()[firstValue:])
	case label == readPart && kind == 'D' && j.takesSnapshot() && len(j.output) == 0: // no read has answered yet
		j.filling.Show(string(message.Body()[firstValue:]))
	case (label == checkPart || label == readPart) && kind == 'D':
		j.takeCheck(message.Body()[firstValue:])
	case label == levelPart && kind == 'D':
		j.leveling.take(message.Body()[firstValue:])
	case label == valuePart && kind == 'D':
		j.value = string(message.Body()[firstValue:])
	case label == endPart && kind == 'C' && bytes.HasPrefix(message.Body(), []byte("ROLLBACK")):
		j.mayEnd = false
		j.fail(failedTransactionError)
	case label == endPart && kind == 'C':
		j.ended = true
	}
	// Never after a step's end, which a guard or a failed commit may take back.
	if len(j.output) >= partBytes && j.ok() && !j.endsInTag {
		j.flush()
	}
}

func (j answers) takeCheck(values []byte) {
	values, j.shown, j.told = schema.CutTenure(values)
	j.wrote = schema.Wrote(values)
}

func (j answers) show(message backend.Message) {
	if cap(j.output)-len(j.output) < len(message.Bytes) { // and so for the rows that came with it
		j.output = stepwise.Grow(j.output, len(message.Bytes)+j.backend.Buffered())
	}
	j.output = stepwise.Append(j.output, message.Bytes)
	if message.Type() == 'D' {
		j.output = append(j.output, j.backend.MoreRows(partBytes-len(j.output))...)
	}
	j.endsInTag = strings.IndexByte("CIs", message.Type()) >= 0
	j.showsValues = j.showsValues || strings.IndexByte("DdHNS", message.Type()) >= 0
	if message.Label != guardedPart {
		j.settled = len(j.output)
	}
}

// isProvisional says whether the output may skip the gate (rule 1). Rows are undone
// with their transaction, but a client may keep a sequence's value in any case.
// It may wait to learn that the output has missed no later epoch's write.
func (j *job) isProvisional() bool {
	return j.wrote && (!j.draws.visible || !j.showsValues) && !j.onReplica() && j.duty.Primary.Led(j.asked)
}

// flush sends the output so far, without an outcome.
func (j *job) flush() {
	if j.peer == nil {
		j.refuse(wire.Aborted, "a batch cannot send its output in parts")
		return
	}
	j.spend(len(j.output))
	p := j.parcel(j.output, wire.More)
	p.provisional = !j.mayEnd && j.isProvisional() // or it could hold the result of a commit
	j.release(p)
	if len(j.output) > backend.LargeBytes {
		j.spend(0) // it keeps its room until the client has it
	}
	j.output, j.settled, j.streamed = make([]byte, 0, min(len(j.output), partBytes)+outputBytes), 0, true
}

func (j answers) takeNotice(message backend.Message) {
	notice := decodeError(message)
	j.backend.Ending = j.backend.Ending || isShutdown(notice.Code)
	if notice.Code == schema.NeedsEntry {
		if entry, ok := schema.ParseEntry(notice.Message); ok {
			j.takeEntry(entry)
			return
		}
	}
	if obligation, ok := schema.ParseObligation(notice); ok {
		j.untold = j.untold.with(obligation)
		return
	}
	if j.awaitsEntries && message.Label == endPart && schema.AwaitsEntries(notice) {
		j.releaseCommit()
		return
	}
	j.awaitsEntries = j.awaitsEntries || message.Label == guardPart && notice.Code == schema.WillAwaitEntries
	switch message.Label {
	case ownPart, checkPart, readPart, guardPart, watchPart, levelPart, valuePart, beginPart, afterPart:
		return
	}
	switch {
	case j.watch != nil && j.watch.Take(notice):
		return
	case isShutdown(notice.Code), j.backend.Mentions(notice.Message): // as LOG and DEBUG lines may
		return
	case j.pausing.take(notice):
		return
	}
	j.show(message)
	// The statement may run for long yet, and a notice is often its progress.
	if j.backend.Buffered() == 0 {
		j.flush()
	}
}

// takeSetting passes on a change that the client's statements made.
func (j answers) takeSetting(message backend.Message) {
	j.show(message)
	if name, _, _ := bytes.Cut(message.Body(), []byte{0}); shapesPlans(inert.Code{}.Without(inert.Folded), string(name)) {
		j.mixPlans()
	}
	j.uncached = true
	if j.cached > 0 {
		j.retire = true // one of them may have been parsed after the change
	}
}

// lose handles a backend that can't be read any further. The job's answer waits
// for returnBackend, so the backend has ended before the router hears of it.
func (j answers) lose(err error, reached backend.Label) {
	j.retire = true
	reason := cmp.Or(j.abortReason(), terse.Choose(j.backend.Crashed(err), wire.Crashed, "the connection to the shard's PostgreSQL was lost"))
	j.backend.Terminate()
	if j.mayEnd && !j.ended && reached < endPart && j.backend.DiedWriting() {
		j.mayEnd = false
	}
	switch oversized := j.server.config.Oversized; {
	case j.ended:
	case (!j.mayEnd || errors.Is(err, backend.ErrNotSent)) && oversized != nil && oversized(j.backend.PID()):
		j.mayEnd = false
		j.fail(newError(programLimitExceeded, "the transaction wrote more WAL than a shard keeps for its change stream",
			"Split it into smaller transactions, or raise max_slot_wal_keep_size."))
		j.dropsBackend = true
	case errors.Is(err, backend.ErrNotSent):
		j.mayEnd, j.retry = false, true
		j.refuse(wire.Aborted, reason)
	case j.mayEnd && !j.onReplica():
		j.refuse(wire.InDoubt, reason)
	case errors.Is(err, backend.ErrTooLarge):
		j.fail(newError(programLimitExceeded, fmt.Sprintf("a row or message is larger than %d MiB", wire.MaxMessageBytes>>20),
			"Read a large value in pieces, with substring()."))
		j.dropsBackend = true
	case errors.Is(err, backend.ErrNoRoom):
		j.refuse(wire.Aborted, err.Error())
	case j.failure == copyError, j.exited:
		j.dropsBackend = true
	default:
		j.refuse(wire.Aborted, reason)
	}
}
