package chaos

import (
	"bytes"
	"io"
	"math"
	"os"
	"path/filepath"
	"sync"
	"time"

	"zoneproof/internal/lab/dev"
)

// This file times a second fault by what can be seen of a node from outside.

const (
	watchInterval = time.Millisecond
	watchTimeout  = 5 * time.Second

	stateFile                    = "seat.json"
	elected, handingOver         = "elected: ", "handing over"
	startingRewind, startingCopy = "starting to rewind", "starting to copy"

	// About how long each takes, so that the second fault lands anywhere in it.
	electionTime, rebuildTime = 60 * time.Millisecond, 600 * time.Millisecond
)

func midElection(e *episode) {
	nodes := e.nodes()
	moment := oneOf(e, voted(nodes[1:]), logged(nodes[1:], elected))
	cure := e.hit(oneOf(e, kill, pause, cut, crashPostgres), nodes[0].Name)
	if actor, seen := e.await(moment, electionTime); seen {
		e.cureAll(cure, e.hit(oneOf(e, harmless...), oneOf(e, actor, nodes[1].Name, nodes[2].Name)))
		return
	}
	cure()
}

func midSwitchover(e *episode) {
	nodes, router := e.nodes(), e.random.IntN(routers)
	moment := logged(nodes, handingOver)
	var asking sync.WaitGroup
	defer asking.Wait()
	asking.Go(func() { _ = e.switchOver(router) }) // the fault may well spoil it
	if _, seen := e.await(moment, electionTime); seen {
		e.endure(e.hit(oneOf(e, harmless...), oneOf(e, nodes...).Name))
	}
}

// midRewind cuts the primary off from its peers but not from the routers, which
// leaves it WAL that no other seat has.
func midRewind(e *episode) {
	nodes := e.nodes()
	succession, moment := logged(nodes[1:], elected), logged(nodes[:1], startingRewind, startingCopy)
	heal := e.impair(dev.Request{Action: dev.Cut, Targets: names(nodes[:1]), Peers: names(nodes[1:])})
	e.await(succession, time.Second)
	heal()
	e.interrupt(moment, nodes)
}

func midCopy(e *episode) {
	nodes := e.nodes()
	start := e.hit(oneOf(e, wipe, wipeAndReboot, move), oneOf(e, nodes...).Name)
	moment := logged(nodes, startingCopy)
	start()
	e.interrupt(moment, nodes)
}

// interrupt strikes, in the middle of a rebuild, its node or one of the others.
func (e *episode) interrupt(moment sign, nodes dev.Shard) {
	if actor, seen := e.await(moment, rebuildTime); seen {
		e.endure(e.hit(oneOf(e, harmless...), oneOf(e, actor, oneOf(e, nodes...).Name)))
	}
}

// sign says whether something has happened since it was made, and to which node.
type sign func() (node string, seen bool)

// await returns a random part of spread after the sign.
func (e *episode) await(moment sign, spread time.Duration) (node string, seen bool) {
	for deadline := time.Now().Add(watchTimeout); e.err == nil && time.Now().Before(deadline); e.sleep(watchInterval) {
		if node, seen = moment(); seen {
			e.sleep(e.upTo(e.upTo(spread)))
			return node, true
		}
	}
	e.note("shard %d: the awaited moment did not come", e.shard)
	return "", false
}

// watch makes a sign from a test of each node, which is prepared at once.
func watch(nodes dev.Shard, prepare func(dev.Process) func() bool) sign {
	tests := make([]func() bool, len(nodes))
	for i, p := range nodes {
		tests[i] = prepare(p)
	}
	return func() (string, bool) {
		for i, test := range tests {
			if test() {
				return nodes[i].Name, true
			}
		}
		return "", false
	}
}

// voted is the sign that a node has saved a new state, as it does before a vote.
func voted(nodes dev.Shard) sign {
	return watch(nodes, func(p dev.Process) func() bool {
		path := filepath.Join(p.DataDir, stateFile)
		before := readFrom(path, 0)
		return func() bool { return !bytes.Equal(readFrom(path, 0), before) }
	})
}

// logged is the sign that a node has logged one of the phrases.
func logged(nodes dev.Shard, phrases ...string) sign {
	return watch(nodes, func(p dev.Process) func() bool {
		var offset int64
		if info, err := os.Stat(p.Log); err == nil {
			offset = info.Size()
		}
		return func() bool { return containsAny(readFrom(p.Log, offset), phrases...) }
	})
}

func containsAny(text []byte, phrases ...string) bool {
	for _, phrase := range phrases {
		if bytes.Contains(text, []byte(phrase)) {
			return true
		}
	}
	return false
}

// readFrom returns the rest of a file, or nothing if there is none yet.
func readFrom(path string, offset int64) []byte {
	file, err := os.Open(path)
	if err != nil {
		return nil
	}
	defer func() { _ = file.Close() }()
	text, _ := io.ReadAll(io.NewSectionReader(file, offset, math.MaxInt64-offset))
	return text
}
