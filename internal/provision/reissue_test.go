package provision_test

import (
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/backup"
	"zoneproof/internal/catalog"
	"zoneproof/internal/control/api"
	"zoneproof/internal/control/controltest"
	"zoneproof/internal/creds"
	"zoneproof/internal/host"
	"zoneproof/internal/link"
	"zoneproof/internal/provision"
	"zoneproof/internal/router/doorway/ticket"
	"zoneproof/internal/topology"
)

func run(t *testing.T, program string, args ...string) {
	t.Helper()
	output, err := exec.Command(program, args...).CombinedOutput()
	require.NoError(t, err, string(output))
}

// rollOut follows docs/operations.md.
func rollOut(t *testing.T, site *controltest.Site, flags ...string) {
	dir := filepath.Join(t.TempDir(), "new")
	current := filepath.Join(site.Folder(site.Machine(0, controltest.NodeMachine)), "host/data", topology.File)
	run(t, site.Binary, append([]string{"reissue", "--topology", current, "--dir", dir}, flags...)...)
	run(t, "cp", "-r", dir+"/.", site.Dir)
	var err error
	site.Client, err = api.Open(filepath.Join(site.Dir, provision.OperatorDir))
	require.NoError(t, err)

	listed := site.Await("it admits the new operator", controltest.Whole).Topology
	for zone, name := range listed.Zones {
		site.Operator("drain", "zone:"+name)
		for _, p := range append(listed.Processes(), topology.Process(provision.MetadataMembers(listed)[0])) {
			if p.Zone != topology.Zone(zone) || p.Kind == topology.NodeKind || p.Kind == topology.RouterKind {
				continue
			}
			site.Signal(syscall.SIGTERM, p.Name)
			if home := site.Home(p.Name); p.Kind == topology.HostKind {
				run(t, site.Binary, "host", "stop", "--config", home.Config(), "--data", home.Data())
			}
			site.Start(p.Name)
		}
		site.Await("the zone is back", controltest.Whole)
		site.Operator("drain", "zone:"+name, "--undo")
	}
}

func TestReplacingTheAuthorityZoneByZoneShutsOutOldKeys(t *testing.T) {
	t.Parallel()
	site := controltest.StartSmall(t, controltest.Options{Shards: 1, ControlFlags: []string{"--drills", "0"}}, "")
	old, listed := site.Client.Identity, site.Await("it is whole", controltest.Whole).Topology
	successor := filepath.Join(t.TempDir(), "authority")
	ask := func(identity creds.Identity) error {
		identity.Authority = site.Client.Identity.Authority // so that only the host can refuse
		_, err := host.Ask(t.Context(), link.NewEndpoint(&identity, nil), listed.Machines[0])
		return err
	}

	rollOut(t, site, "--authority", filepath.Join(site.Dir, provision.AuthorityDir), "--new-authority", successor)
	require.NoError(t, ask(*old))
	rollOut(t, site, "--authority", successor)
	require.NoError(t, ask(*site.Client.Identity))
	require.ErrorContains(t, ask(*old), "tls")

	stranger, err := creds.NewAuthority("another")
	require.NoError(t, err)
	foreign := t.TempDir()
	require.NoError(t, stranger.Save(foreign))
	require.ErrorContains(t, provision.Reissue(filepath.Join(t.TempDir(), "new"), listed, foreign, ""), "not an authority of cluster")
}

var oneRouter = &topology.Topology{Cluster: "tickets", Routers: []topology.Router{{Address: "127.0.0.1:6432"}}}

// replaceAuthority makes the authorities old and next, and the credentials from before that and of its first and second reissues.
func replaceAuthority(t *testing.T, backups backup.Settings) (dir string) {
	dir = t.TempDir()
	old, err := creds.NewAuthority(oneRouter.Cluster)
	require.NoError(t, err)
	require.NoError(t, old.Save(filepath.Join(dir, "old")))
	require.NoError(t, backups.Write(filepath.Join(dir, "old", backup.SettingsFile)))
	require.NoError(t, provision.Reissue(filepath.Join(dir, "before"), oneRouter, filepath.Join(dir, "old"), ""))
	require.NoError(t, provision.Reissue(filepath.Join(dir, "first"), oneRouter, filepath.Join(dir, "old"), filepath.Join(dir, "next")))
	require.NoError(t, provision.Reissue(filepath.Join(dir, "second"), oneRouter, filepath.Join(dir, "next"), ""))
	return dir
}

func TestANewAuthorityKeepsTheSettingsOfBackups(t *testing.T) {
	settings := backup.Settings{Place: "/backups", Every: "1h"}
	inherited, err := backup.ReadSettings(filepath.Join(replaceAuthority(t, settings), "next", backup.SettingsFile))
	require.NoError(t, err)
	require.Equal(t, settings, inherited)
}

func TestTicketsPassBetweenRoutersWhileTheAuthorityIsReplaced(t *testing.T) {
	dir, role := replaceAuthority(t, backup.Settings{}), catalog.Role{Name: "app"}
	officeOf := func(reissue string) *ticket.Office {
		router := provision.OnMachine(filepath.Join(dir, reissue))(provision.Processes(oneRouter)[0])
		identity, err := creds.Load(router.Config())
		require.NoError(t, err)
		return ticket.NewOffice(identity)
	}
	move := func(from, to string) error {
		issued, err := officeOf(from).Issue(ticket.Door{}, role, time.Now())
		require.NoError(t, err)
		_, err = officeOf(to).Redeem(ticket.Door{}, issued, &catalog.Catalog{Roles: []catalog.Role{role}}, time.Now())
		return err
	}
	for _, pair := range [][2]string{{"before", "first"}, {"first", "first"}, {"first", "second"}} {
		require.NoError(t, move(pair[0], pair[1]), pair)
		require.NoError(t, move(pair[1], pair[0]), pair)
	}
	require.ErrorContains(t, move("before", "second"), "not from a router of this cluster")
}
