package release

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/control/api"
	"zoneproof/internal/control/controltest"
	"zoneproof/internal/lab/dev"
	"zoneproof/internal/lab/dev/devtest"
	"zoneproof/internal/lab/onsale"
	"zoneproof/internal/wire"
)

// The release's own supervisor runs the cluster throughout. It starts each process
// from its own path, where the test puts one build or the other.
func TestThePreviousReleaseUpgradesUnderASale(t *testing.T) {
	t.Parallel()
	eachUpgradable(t, upgradeUnderASale)
}

func upgradeUnderASale(t *testing.T, r release) {
	released, current := binaryOf(t, r.commit), devtest.Binary(t)
	u := newUpgrade(t, released)
	before := u.write(r.script())
	u.binary = released
	u.query("CREATE TABLE tallies (k int PRIMARY KEY, n int)")
	u.query("SELECT zoneproof.shard_table('tallies', 'k')")
	u.query("INSERT INTO tallies SELECT k, 0 FROM generate_series(1, 20) k")
	u.query("CREATE TABLE numbered (k int, id bigserial, day text DEFAULT '2030-01-01')")
	u.query("SELECT zoneproof.shard_table('numbered', 'k')")
	u.makeAudited()
	u.query("CREATE TABLE looked_up (k int, buyer int)")
	u.query("SELECT zoneproof.shard_table('looked_up', 'k')")
	u.query("SELECT zoneproof.global_index('looked_up', 'buyer')")
	u.query("INSERT INTO looked_up SELECT n + 100, n FROM generate_series(1, 20) n")

	report := controltest.DuringSale(t, u.urls, func(onsale.Sale) {
		u.obstruct(current)
		u.exercise("the release's primaries lead shards that a new replica has migrated")
		u.dev("kill", "control")
		u.dev("start", "control")
		u.lead(0, "a")
		u.exercise("one primary of each build")
		u.writeIndexAndCopies()
		u.dev("kill", "node:0a")
		u.exercise("the release has taken over from a new primary that died")
		u.dev("start", "node:0a")
		u.replace("b", current, "a")
		u.replace("c", current, "b")
		u.lead(0, "c") // a failover puts in force what waited for all three seats
		u.exercise("the upgrade is done")
		u.makeIndexAndCopies()
		u.awaitSpreadLocks()
		u.replace("a", released, "b")
		u.lead(1, "a")
		u.exercise("a zone is rolled back, and leads a shard")
		u.writeIndexAndCopies()
		u.writeNewIndexAndCopies()
		require.Eventually(t, u.controlSeesAll, controltest.Patience, 100*time.Millisecond)
	})
	t.Logf("the longest stall, with routers and a primary killed: %v", report.Stall.Longest())
	u.replace("a", current, "b")
	u.binary = current
	u.connect(0)
	u.requireCarriesOn(r, before)
}

type upgrade struct {
	*cluster
	installed string
	tally     int
	// hasThisBuild says that of each zone's router.
	hasThisBuild [routers]bool
}

func newUpgrade(t *testing.T, released string) *upgrade {
	u := &upgrade{cluster: &cluster{t: t, binary: filepath.Join(t.TempDir(), "zoneproof"), dir: t.TempDir()}}
	u.installed = u.binary
	u.install(released)
	return u
}

func (u *upgrade) dev(args ...string) {
	run(u.t, u.binary, append(append([]string{"dev"}, args...), "--dir", u.dir)...)
}

// install leaves the running processes their old file.
func (u *upgrade) install(binary string) {
	run(u.t, "cp", binary, u.installed+".new")
	require.NoError(u.t, os.Rename(u.installed+".new", u.installed))
}

func (u *upgrade) awaitWhole() {
	u.await(func(found [shards]dev.Shard) bool { return found[0].Whole() && found[1].Whole() })
}

func (u *upgrade) await(condition func([shards]dev.Shard) bool) {
	for deadline := time.Now().Add(controltest.Patience); ; time.Sleep(50 * time.Millisecond) {
		found := u.shards()
		if condition(found) {
			return
		}
		if time.Now().After(deadline) {
			for _, p := range slices.Concat(found[:]...) {
				u.t.Logf("the end of %s's log:\n%s", p.Name, dev.LogTail(p.Log, 30))
			}
			require.FailNow(u.t, "the shards stay as they are", "%v", found)
		}
	}
}

func (u *upgrade) lead(shard int, zone string) {
	u.awaitWhole()
	if primary, _ := u.shards()[shard].Primary(); primary.Name != fmt.Sprint("node:", shard, zone) {
		run(u.t, u.binary, "switchover", "--url", u.urls[0], "--shard", strconv.Itoa(shard), "--to", zone)
	}
}

// replace moves a zone's primaries to another, and restarts it with a binary.
func (u *upgrade) replace(zone, binary, refuge string) {
	for shard := range shards {
		u.lead(shard, refuge)
	}
	u.restart(zone, binary)
	u.awaitWhole()
}

func (u *upgrade) restart(zone, binary string) {
	u.restartOnly("zone:"+zone, binary)
	u.hasThisBuild[zone[0]-'a'] = binary == devtest.Binary(u.t)
}

func (u *upgrade) restartOnly(target, binary string) {
	u.awaitWhole()
	u.install(binary)
	u.dev("kill", target)
	u.dev("start", target)
}

// blockMigration leaves u.conn in a transaction with a lock that shard 0's migration needs.
// By default the shard would roll that back once it had been idle for a while.
func (u *upgrade) blockMigration() {
	u.connect(2)
	u.query("SET zoneproof.idle_lock_timeout = 0")
	u.query("BEGIN")
	u.query("SELECT zoneproof.layout() FROM pg_class LIMIT 1")
}

// obstruct upgrades zone a while a transaction holds a lock that shard 0's migration
// needs. It then kills that shard's primary, between or amid the attempts.
func (u *upgrade) obstruct(binary string) {
	for shard := range shards {
		u.lead(shard, "b")
	}
	u.blockMigration()
	u.restart("a", binary)
	u.await(func(found [shards]dev.Shard) bool {
		return strings.Contains(found[0][0].Why, "not yet migrated") && found[1].Whole()
	})
	require.False(u.t, u.shards()[0][0].CaughtUp, "an upgrade must not go on")
	u.connect(0)
	u.requireTally(0)
	u.requireOwnFunctionsSpared()
	u.dev("kill", "node:0b")
	u.await(func(found [shards]dev.Shard) bool { return found[0][0].Role == wire.Primary || found[0][0].CaughtUp })
	u.install(u.binary)
	u.dev("start", "node:0b")
	u.install(binary)
	u.awaitWhole()
}

// controlSeesAll reports whether the control plane hears from every seat that all is well.
func (u *upgrade) controlSeesAll() bool {
	printed, err := controltest.Operate(u.installed, filepath.Join(u.dir, "operator"), "control", "status", "--json")
	var status api.Status
	return err == nil && json.Unmarshal([]byte(printed), &status) == nil && controltest.Whole(&status)
}

// exercise does through each router what the sale doesn't: DDL, writes and reads
// across shards, a sequence, and a replica read of its own write.
func (u *upgrade) exercise(when string) {
	u.t.Log(when)
	for router := range routers {
		u.connect(router)
		u.tally++
		u.query(fmt.Sprintf("CREATE VIEW tally_%d AS SELECT 1", u.tally))
		u.query("BEGIN")
		u.query("UPDATE tallies SET n = n + 1")
		u.query("INSERT INTO seats (event_id) VALUES ($1)", 100+u.tally)
		u.query("COMMIT")
		u.requireTally(router)
		u.useWrappers()
		for buyer := 1; buyer <= 20; buyer++ { // whose entries and rows are on every pair of shards
			require.Equal(u.t, []string{strconv.Itoa(buyer + 100)}, u.query("SELECT k FROM looked_up WHERE buyer = $1", buyer))
		}
	}
	u.requireLocksExclude()
}

// writeIndexAndCopies writes those that the release made, through each router.
func (u *upgrade) writeIndexAndCopies() {
	for router := range routers {
		u.connect(router)
		u.requireIndexAndCopiesCarryOn()
	}
}

func (u *upgrade) requireTally(router int) {
	for _, from := range []string{"replica", "primary"} {
		u.query("SET zoneproof.read_from = $1", from)
		var sum int
		ask := func() error { return u.conn.QueryRow(u.t.Context(), "SELECT sum(n) FROM tallies").Scan(&sum) }
		err := ask()
		// See journal/bugs/merged-read-forgets-its-lost-replica.md, which release 0.4.0 has for good.
		if !u.hasThisBuild[router] && err != nil && strings.Contains(err.Error(), "its replica removed rows") {
			err = ask()
		}
		require.NoError(u.t, err, from)
		require.Equal(u.t, 20*u.tally, sum, from)
	}
}

func (u *upgrade) makeIndexAndCopies() {
	u.query("CREATE TABLE claims (k int, owner int)")
	u.query("SELECT zoneproof.shard_table('claims', 'k')")
	u.query("SELECT zoneproof.global_index('claims', 'owner')")
	u.query("ALTER TABLE claims ADD payer int")
	u.query("SELECT zoneproof.global_index('claims', 'payer', async => true)")
	u.query("CREATE TABLE foyers (id int PRIMARY KEY)")
	u.query("SELECT zoneproof.reference_table('foyers')")
}

// requirePayersFound gives each payer one row, so that only the asynchronous index or the token can lead to it.
func (u *upgrade) requirePayersFound(router int) {
	u.query("SET zoneproof.read_from = 'replica'")
	for k := range 10 {
		u.query("INSERT INTO claims (k, payer) VALUES ($1, $2)", k, 10*router+k)
	}
	for payer := range 10 * (router + 1) {
		require.Len(u.t, u.query("SELECT k FROM claims WHERE payer = $1", payer), 1, payer)
	}
	u.query("RESET zoneproof.read_from")
}

// writeNewIndexAndCopies writes those that this build made, through each router.
func (u *upgrade) writeNewIndexAndCopies() {
	for router := range routers {
		u.connect(router)
		u.query("INSERT INTO claims SELECT k, 7 FROM generate_series(1, 10) k")
		u.requirePayersFound(router)
		u.query("INSERT INTO foyers VALUES ($1)", router)
		require.Len(u.t, u.query("SELECT k FROM claims WHERE owner = 7"), 10*(router+1))
		require.Len(u.t, u.query("SELECT id FROM foyers, zoneproof.shards()"), shards*(router+1))
	}
}

// requireOwnFunctionsSpared needs a new router, whose catalog is from a migrated shard while another is not
// migrated. What the release could do must not come to need the new revision's SQL.
func (u *upgrade) requireOwnFunctionsSpared() {
	for round := range 20 { // the router fetches that catalog in the background, so the first rounds may not have it
		u.insist("INSERT INTO numbered (k) SELECT generate_series(1, 20) RETURNING id")
		u.insist("DELETE FROM numbered WHERE ctid IN (SELECT ctid FROM numbered LIMIT 15)")
		require.Len(u.t, u.query("SELECT day::date FROM numbered"), 5*(round+1))
	}
}
