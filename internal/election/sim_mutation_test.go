package election_test

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const ledger = "../node/gate/tally.go"

// mutations each remove a rule, or one clause of it, from the machine, the ledger
// or the model of the driver.
var mutations = []struct{ name, file, from, to string }{
	{"1 release without a flush", ledger, "ack.Flushed >= round.Reach &&", ""},
	{"1 release without confirming the epoch", ledger, "&& (round.Barrier || ack.Probe >= round.Probe)", ""},
	{"2 waiters outlive their epoch", "sim_serve_test.go", "n.waiters = nil", "for i := range n.waiters { n.waiters[i].round = 1 }"},
	{"5 vote twice", "vote.go", "p.last.Epoch <= m.state.Epoch {", "p.last.Epoch < m.state.Epoch {"},
	{"5 vote before settling", "vote.go", "backs && p.last.is(Settled)", "backs"},
	{"6 ignore positions", "vote.go", "|| candidate.isBehind(voter)", ""},
	{"6 win alone", "vote.go", "len(votes) == Seats-1 && (lost < 2 || candidate.is(Overruled)) {\n\t\treturn votes", "true {\n\t\treturn []Vote{}"},
	{"7 follow without the prefix check", "rejoin.go", "leader.History.Contains(m.position, leader.Epoch)", "true"},
	{"7 read before the epoch is replayed", "sim_serve_test.go", "&& r.expected[0].durable <= r.watched.replayed.LSN", ""},
	{"8 a crashed primary restarts as one", "sim_tasks_test.go", "pg := h.pg\n", "pg := h.pg\nif pg != nil && pg.promoted { pg.end = h.disk.log; return }\n"},
	{"9 no floor", "rejoin.go", "task.Kind, m.state.Floor = Rewind, m.claim()", "task.Kind = Rewind"},
	{"9 rewind whatever the third seat holds", "rejoin.go", "case m.thirdIsSafe():", "case true:"},
	{"9 rewind beside a log of the same epoch", "rejoin.go", "third.Position.Epoch > m.claim().Epoch", "third.Position.Epoch >= m.claim().Epoch"},
	{"10 trust a disk with no mark", "disk.go", "mark.Incarnation == m.incarnation", "true"},
	{"10 trust a disk below its mark", "disk.go", "|| disk.Before(mark.Position)", ""},
	{"10 count an unproven vote", "vote.go", "arePair(candidate, voter)", "true"},
	{"10 be proven without catching up", "disk.go", "&& !m.position.Before(m.target)", ""},
	{"10 hear from one peer", "pledge.go", ".waived && p.peers", ".waived || p.peers"},
	{"10 follow when two have forgotten", "vote.go", "|| m.mayBothHaveForgotten()", ""},
	{"10 acknowledge unproven", "machine.go", "return m.proven && task == m.task", "return task == m.task"},
	{"era order vouches with no clock", "era.go", "max(now.UnixMicro(), 0)", "min(now.UnixMicro(), 0) + 1<<60"},
	{"era compare epochs first", "era.go", "&& own.Vouch != theirs.Vouch", "&& false"},
	{"era follow on a stray log", "rejoin.go", "|| task.Stray", ""},
	{"era trust a disk from before the marked vouch", "disk.go", "Ancestry.Vouch < mark.Vouch", "Ancestry.Vouch < 0"},
	{"era copy in an epoch of the same number", "era.go", "m.claim().Epoch < leader.Epoch", "true"},
	{"11 move a seat with no new incarnation", "sim_faults_test.go", "topology[h.seat]++", ""},
	{"27 hear the third seat", "machine.go", "if m.state.Shuns(from) {", "if false {"},
	{"27 count its acknowledgements", "sim_serve_test.go", "&& !p.output.State.Shuns(r.seat)", ""},
	{"27 offer before a round has passed", "sim_pledge_test.go", "n.primary.pass(ask)", "ask()"},
	{"27 be free unasked", "machine.go", "m.pledges.withdraw()", "m.pledges.release()"},
	{"27 take any answer for a waiver", "pledge.go", "|| peer.shown != nil", ""},
	{"27 take a waiver from before the offer", "pledge.go", "|| message.Echo[p.self].Sequence <= p.offered", ""},
	{"27 hold a late offer", "holder.go", "&& message.Echo[p.self].Sequence > peer.unoffered", ""},
	{"27 revoke with one notary", "pledge.go", "return all - all/2", "return 1"},
	{"27 redeem with one notary", "pledge.go", "return all/2 + 1", "return 1"},
	{"27 redeem a revoked pledge", "holder.go", "nonces[i] != d.Nonces[i]", "false"},
	{"27 redeem a deed from before the reboot", "pledge.go", "peer.shown != nil && peer.answered", "peer.shown != nil"},
	{"27 be free once redeemed", "pledge.go", "*p.pledge, p.redeemed = pledge, true", "p.pledge.Holder, p.redeemed = pledge.Holder, true"},
	{"27 be proven once redeemed", "disk.go", "|| m.vouched {", "|| m.vouched || m.pledges.redeemed {"},
	{"27 let an old disk undo a pledge", "disk.go", "mark.Pledge != 0 &&", "false &&"},
	{"27 take a new holder's waiver", "pledge.go", "|| s.Incarnations[peer] != s.Pledge.Incarnation", ""},
}

// TestEveryRuleIsNeeded builds the simulator with each mutation in turn, and
// expects it to find a breach of safety.
func TestEveryRuleIsNeeded(t *testing.T) {
	found := regexp.MustCompile(`seed \d+: (lost write|stale read|two primaries|diverged follower|one copy|no progress): .*`)
	for _, mutation := range mutations {
		t.Run(mutation.name, func(t *testing.T) {
			t.Parallel()
			overlay := mutate(t, mutation.file, mutation.from, mutation.to)
			// A seat that goes below its floor is taken for one that has lost data,
			// so only progress depends on the floor.
			progress := fmt.Sprint("-progress=", mutation.name == "9 no floor")
			tests := "^TestSimulation$"
			if strings.HasPrefix(mutation.name, "27 ") {
				tests = "^TestNoDeedOutlivesItsPledge$"
			}
			if strings.HasPrefix(mutation.name, "era ") {
				tests = "^TestNoAbsentSeatUndoesAVouch$"
			}
			output, _ := exec.CommandContext(t.Context(), "go", "test", "-vet=off", "-timeout=3m", "-overlay", overlay,
				"-run", tests, "-failfast", "-seeds=30000", progress).CombinedOutput()
			require.Regexp(t, found, string(output))
			t.Log(found.FindString(string(output)))
		})
	}
}

// mutate returns an overlay for the go command, which changes no file in the tree.
func mutate(t *testing.T, file, from, to string) string {
	path, err := filepath.Abs(file)
	require.NoError(t, err)
	source, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, 1, strings.Count(string(source), from), "%s has changed: update this mutation", file)

	mutant, overlay := filepath.Join(t.TempDir(), "mutant.go"), filepath.Join(t.TempDir(), "overlay.json")
	require.NoError(t, os.WriteFile(mutant, []byte(strings.Replace(string(source), from, to, 1)), 0o600))
	encoded, err := json.Marshal(map[string]map[string]string{"Replace": {path: mutant}})
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(overlay, encoded, 0o600))
	return overlay
}
