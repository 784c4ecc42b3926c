package controltest

import (
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"syscall"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/control/api"
	"zoneproof/internal/lab/dev/proctree"
	"zoneproof/internal/provision"
	"zoneproof/internal/topology"
)

// Reopen reads the operator's folder again, as each command does.
func (s *Site) Reopen() {
	var err error
	s.Client, err = api.Open(filepath.Join(s.Dir, provision.OperatorDir))
	require.NoError(s.t, err)
}

// Run runs a command, and returns its output whether it succeeds or not.
func (s *Site) Run(args ...string) string {
	output, _ := exec.Command(s.Binary, args...).CombinedOutput()
	return string(output)
}

// Reboot kills all that runs on a machine, empties what it kept in memory, and starts its host.
func (s *Site) Reboot(machine string) {
	s.Lose(machine)
	require.NoError(s.t, os.RemoveAll(s.runFolder(machine)))
	s.Start(topology.HostName(machine))
}

func (s *Site) runFolder(machine string) string { return filepath.Join(s.Dir, "run", machine) }

// StartDoor starts one with the topology that init wrote. It returns the owner's URL there, and what counts a router's sessions.
func (s *Site) StartDoor(zone string) (_ string, sessions func(router string) int) {
	folder, host := filepath.Join(s.Dir, "door"), s.Machine(0, doorMachine)
	require.NoError(s.t, exec.Command(s.Binary, "door", "init", "--dir", s.Dir, "--out", folder, "--hosts", host).Run())
	address, metrics := net.JoinHostPort(host, "6431"), net.JoinHostPort(host, "8431")
	door := exec.Command(s.Binary, "door", "--config", folder, "--zone", zone, "--listen", address, "--metrics", metrics)
	door.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	wait, err := proctree.Start(door, nil)
	require.NoError(s.t, err)
	s.t.Cleanup(func() { _ = door.Process.Kill(); wait() })
	require.Eventually(s.t, func() bool { _, ready := fetch("http://" + metrics + "/readyz"); return ready }, Patience, tick)
	through, err := url.Parse(s.URLs[0])
	require.NoError(s.t, err)
	through.Host = address
	return through.String(), func(router string) (count int) {
		text, _ := fetch("http://" + metrics + "/metrics")
		if found := regexp.MustCompile(`zoneproof_door_sessions\{router="` + router + `"\} (\d+)`).FindSubmatch(text); found != nil {
			count, _ = strconv.Atoi(string(found[1]))
		}
		return count
	}
}

func fetch(url string) (text []byte, ok bool) {
	response, err := http.Get(url)
	if err != nil {
		return nil, false
	}
	defer func() { _ = response.Body.Close() }()
	text, err = io.ReadAll(response.Body)
	return text, err == nil && response.StatusCode == http.StatusOK
}
