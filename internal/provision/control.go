package provision

import (
	"errors"
	"fmt"
	"maps"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"zoneproof/internal/config"
	"zoneproof/internal/creds"
	"zoneproof/internal/frontdoor"
	"zoneproof/internal/topology"
)

const (
	// OperatorDir holds, within a cluster's folder, the credentials that may
	// command the control plane. They are issued to the same name.
	OperatorDir = "operator"
	// Metadata is the kind of a member of etcd.
	Metadata config.Kind = "metadata"
	// EtcdFile holds a member's settings, within its Home, as environment variables.
	EtcdFile = "etcd.env"
)

// MetadataMembers lists the members of etcd, one beside each instance of the control plane.
func MetadataMembers(t *topology.Topology) (members []Process) {
	for i, control := range t.Controls {
		members = append(members, Process{Name: fmt.Sprintf("%s:%d", Metadata, i), Kind: Metadata, Zone: control.Zone, Index: i, Address: control.Metadata})
	}
	return members
}

// serverNames are those in a process's certificate. etcd admits clients and peers
// by the name that their kind shares.
func (p Process) serverNames() []string {
	switch p.Kind {
	case config.Control, Metadata:
		return []string{p.Host(), creds.ServerName(string(p.Kind))}
	case config.Router:
		return append([]string{p.Host()}, frontdoor.Hosts...)
	default:
		return strings.Fields(p.Host()) // an added node may have none yet
	}
}

// SeatCredentials is where the control plane's configuration keeps a node's
// credentials, for the machine that its seat may move to.
func SeatCredentials(configDir, node string) string {
	return string(Process{Name: node}.In(filepath.Join(configDir, "seats")))
}

// EtcdEnvironment configures the member of etcd that has an index among some
// instances of the control plane. Its paths are within home, which may be relative.
func EtcdEnvironment(cluster string, controls []topology.Control, index int, home Home) []string {
	var members []string
	for i, control := range controls {
		members = append(members, MemberName(i)+"="+PeerURL(control))
	}
	own := controls[index].Metadata
	settings := map[string]string{
		"NAME":                         MemberName(index),
		"DATA_DIR":                     home.Data(),
		"INITIAL_CLUSTER":              strings.Join(members, ","),
		"INITIAL_CLUSTER_TOKEN":        cluster,
		"LISTEN_CLIENT_URLS":           etcdURL(own, 0, true),
		"ADVERTISE_CLIENT_URLS":        etcdURL(own, 0, false),
		"LISTEN_PEER_URLS":             etcdURL(own, 1, true),
		"INITIAL_ADVERTISE_PEER_URLS":  PeerURL(controls[index]),
		"CLIENT_CERT_ALLOWED_HOSTNAME": creds.ServerName(string(config.Control)),
		"PEER_CERT_ALLOWED_HOSTNAME":   creds.ServerName(string(Metadata)),
		"ENABLE_GRPC_GATEWAY":          "false",
		"AUTO_COMPACTION_MODE":         "revision",
		"AUTO_COMPACTION_RETENTION":    "100",
		"SNAPSHOT_COUNT":               "5000",
		"LOGGER":                       "zap",
	}
	for _, side := range []string{"", "PEER_"} {
		settings[side+"CLIENT_CERT_AUTH"] = "true"
		settings[side+"TRUSTED_CA_FILE"] = filepath.Join(home.Config(), creds.AuthorityFile)
		settings[side+"CERT_FILE"] = filepath.Join(home.Config(), creds.CertificateFile)
		settings[side+"KEY_FILE"] = filepath.Join(home.Config(), creds.KeyFile)
	}
	var variables []string
	for _, name := range slices.Sorted(maps.Keys(settings)) {
		variables = append(variables, "ETCD_"+name+"="+settings[name])
	}
	return variables
}

// MemberName is what etcd calls the member beside an instance.
func MemberName(index int) string { return fmt.Sprintf("%s-%d", Metadata, index) }

// PeerURL is where etcd's other members reach the one beside an instance.
func PeerURL(control topology.Control) string { return etcdURL(control.Metadata, 1, false) }

// etcdURL adds an offset to an address's port. etcd listens only at IP addresses.
func etcdURL(address string, offset int, listen bool) string {
	host, port, _ := net.SplitHostPort(address) // this package wrote it
	number, _ := strconv.Atoi(port)
	if listen && net.ParseIP(host) == nil {
		host = net.IPv4zero.String()
	}
	return "https://" + net.JoinHostPort(host, strconv.Itoa(number+offset))
}

func writeEtcdEnvironment(home Home, t *topology.Topology, index int) error {
	lines := strings.Join(EtcdEnvironment(t.Cluster, t.Controls, index, "."), "\n") + "\n"
	return os.WriteFile(filepath.Join(string(home), EtcdFile), []byte(lines), 0o600)
}

// JoinEtcd has the member in a machine's folder join the running ones, in place of founding etcd with them.
func JoinEtcd(folder string, t *topology.Topology, index int) error {
	file, err := os.OpenFile(filepath.Join(string(MetadataMembers(t)[index].In(folder)), EtcdFile), os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	_, err = file.WriteString("ETCD_INITIAL_CLUSTER_STATE=existing\n")
	return errors.Join(err, file.Close())
}
