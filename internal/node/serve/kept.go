package serve

import (
	"iter"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"

	"zoneproof/internal/wire"
)

// A request's output goes to the WAL with its tag, so that a failover can't lose
// the answer to a commit that it keeps. That takes a second exchange with
// PostgreSQL, during which the rows stay locked. So while writers queue for one
// key, each commits in one exchange, and the next tag carries its output.
//
// After its tag, a message has its own output, and then pairs of an earlier tag and
// its output. Each output follows its length. A pair is no proof of a commit.

const (
	// maxKeptBytes bounds one output, and maxOwedBytes those that wait for a tag.
	maxKeptBytes = 2 << 10
	maxOwedBytes = 16 << 10
)

// owedOutputs are those of commits whose own tags lack them.
type owedOutputs struct {
	mu    sync.Mutex
	pairs []byte
}

func (o *owedOutputs) add(tag wire.Tag, output []byte) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if len(output) > 0 && len(o.pairs) < maxOwedBytes {
		o.pairs = protowire.AppendBytes(append(o.pairs, tag[:]...), output)
	}
}

// after returns what follows a tag whose own output is given.
func (o *owedOutputs) after(output []byte) []byte {
	o.mu.Lock()
	defer o.mu.Unlock()
	kept := append(keep(output), o.pairs...)
	o.pairs = o.pairs[:0]
	return kept
}

// keep returns what follows a tag that carries only its own output.
func keep(output []byte) []byte { return protowire.AppendBytes(nil, output) }

// keptOutputs yields a message's own tag first.
func keptOutputs(content []byte) iter.Seq2[wire.Tag, []byte] {
	return func(yield func(wire.Tag, []byte) bool) {
		for tag := (wire.Tag{}); copy(tag[:], content) == len(tag); {
			output, n := protowire.ConsumeBytes(content[len(tag):])
			if !yield(tag, output) || n < 0 {
				return
			}
			content = content[len(tag)+n:]
		}
	}
}

func (j *job) keepable() []byte {
	if j.streamed || len(j.output) > maxKeptBytes {
		return nil
	}
	return j.output
}
