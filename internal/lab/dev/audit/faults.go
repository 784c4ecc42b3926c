package audit

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"
)

// fault is a script of dev commands. In it, ZONE, NODE, PRIMARY and ROUTER stand for
// targets that are drawn each time, and SEATS for the three nodes of PRIMARY's shard.
// Three steps are no dev command: "hold" waits for a drawn time, "outlast" for longer
// than any bound that is promised, and "switchover" moves the shard's primary.
type fault struct{ name, script string }

var faults = []fault{
	{"kill-primary", "kill PRIMARY; hold; start PRIMARY"},
	{"pause-primary", "pause PRIMARY; hold; resume PRIMARY"},
	{"cut-primary", "cut PRIMARY; hold; heal PRIMARY"},
	{"wipe-primary", "kill PRIMARY; wipe PRIMARY; hold; start PRIMARY"},
	{"kill-postgres", "kill-postgres NODE; hold"},
	{"reboot-node", "kill NODE; lose-mark NODE; hold; start NODE"},
	{"isolate-node", "cut NODE --to SEATS; outlast; heal NODE"},
	{"slow-node", "slow --delay 100ms NODE --to SEATS; hold; heal NODE"},
	{"kill-router", "kill ROUTER; hold; start ROUTER"},
	{"pause-router", "pause ROUTER; hold; resume ROUTER"},
	{"cut-router", "cut ROUTER; hold; heal ROUTER"},
	{"slow-router-to-shard", "slow --delay 15ms ROUTER --to SEATS; hold; heal ROUTER"},
	{"cut-router-from-shard", "cut ROUTER --to SEATS; hold; heal ROUTER"},
	{"kill-router-and-primary", "slow --delay 15ms ROUTER --to SEATS; hold; kill ROUTER PRIMARY; heal ROUTER; hold; start ROUTER PRIMARY"},
	{"kill-zone", "kill ZONE; hold; start ZONE"},
	{"pause-zone", "pause ZONE; hold; resume ZONE"},
	{"cut-zone", "cut ZONE; hold; heal ZONE"},
	{"slow-zone", "slow --delay 50ms ZONE; hold; heal ZONE"},
	{"cut-then-kill-zone", "cut ZONE; hold; kill ZONE; heal ZONE; start ZONE"},
	{"pause-shard", "pause SEATS; outlast; resume SEATS"},
	{"switchover", "switchover; switchover; hold"},
}

// Faults names the faults that the audit can make in its own cluster.
func Faults() []string {
	var names []string
	for _, f := range faults {
		names = append(names, f.name)
	}
	return names
}

const (
	shortestHold, longestHold = 200 * time.Millisecond, 3 * time.Second
	outlast                   = answerLimit + 2*time.Second
	// faultsPerOutage is how many faults pass, on average, before the services are killed or started again.
	faultsPerOutage = 4
)

// breakFor applies one fault after another for about this long, and leaves the cluster whole.
func (c *cluster) breakFor(ctx context.Context, d time.Duration) error {
	for start := time.Now(); time.Since(start) < d && sleep(ctx, shortestHold); {
		if len(c.deck) == 0 {
			c.deck = slices.Clone(c.faults)
			c.random.Shuffle(len(c.deck), func(i, j int) { c.deck[i], c.deck[j] = c.deck[j], c.deck[i] })
		}
		script := c.deck[0].script
		c.deck = c.deck[1:]
		if c.random.IntN(faultsPerOutage) == 0 {
			action := map[bool]string{false: "kill", true: "start"}[c.servicesDown]
			script, c.servicesDown = action+" control metadata registry; "+script, !c.servicesDown
		}
		if err := c.play(ctx, script, time.Since(start)); err != nil {
			return err
		}
		if err := c.waitWhole(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (c *cluster) play(ctx context.Context, script string, at time.Duration) error {
	shard, zone := strconv.Itoa(c.random.IntN(c.shards)), pick(c.random, []string{"a", "b", "c"})
	seats := []string{"node:" + shard + "a", "node:" + shard + "b", "node:" + shard + "c"}
	router := c.random.IntN(len(c.urls))
	script = strings.NewReplacer(
		"--to SEATS", "--to "+strings.Join(seats, " --to "), "SEATS", strings.Join(seats, " "), "ZONE", "zone:"+zone,
		"NODE", "node:"+shard+zone, "PRIMARY", "primary:"+shard, "ROUTER", "router:"+strconv.Itoa(router),
	).Replace(script)
	fmt.Fprintf(c.out, "%6.1f s  %s\n", at.Seconds(), script)
	for step := range strings.SplitSeq(script, "; ") {
		switch step {
		case "hold":
			sleep(ctx, shortestHold+time.Duration(c.random.Int64N(int64(longestHold-shortestHold))))
		case "outlast":
			sleep(ctx, outlast)
		case "switchover":
			// It may rightly be put off, as by a drill or by a session's lock.
			if _, err := c.command(ctx, "switchover", "--shard", shard, "--url", c.urls[router]); err != nil {
				fmt.Fprintf(c.out, "          %v\n", err)
			}
		default:
			if _, err := c.dev(ctx, step); err != nil {
				return err
			}
		}
	}
	return nil
}
