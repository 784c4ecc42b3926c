package frontend

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5/pgproto3"

	"zoneproof/internal/handshake"
	"zoneproof/internal/wire"
)

// AdminSetting asks for an admin-only session, when on in the startup packet. Such a session can start while the router is
// full or no shard serves. It is off since the session may call only admin functions. Turn it on in operators' tools.
// Nothing was measured, and it has no journal entry.
const AdminSetting = "zoneproof.admin"

const (
	majorVersion = 3
	// Version 3.2 differs from 3.0 only in its longer cancel keys.
	newestMinor = 2
)

// startup is a StartupMessage.
type startup struct {
	minor          uint16
	user, database string
	settings       []wire.Setting
	adminOnly      bool
	// extensions lists the protocol extensions asked for. None is supported.
	extensions []string
}

func parseStartup(version uint32, body []byte) (*startup, error) {
	if version>>16 != majorVersion {
		message := fmt.Sprintf("unsupported frontend protocol %d.%d: server supports 3.0 to 3.%d", version>>16, uint16(version), newestMinor)
		return nil, fatal("0A000", message, "")
	}
	// Each name and value ends in a zero byte, and so does the list.
	fields := strings.Split(string(body), "\x00")
	end := len(fields) - 2
	if end < 0 || end%2 != 0 || fields[end] != "" || fields[end+1] != "" {
		return nil, handshake.Violation("invalid startup packet layout")
	}
	s := &startup{minor: uint16(version)}
	// As in PostgreSQL, a parameter of its own overrides one in options.
	var fromOptions, direct []wire.Setting
	for i := 0; i < end; i += 2 {
		var err error
		switch name, value := fields[i], fields[i+1]; {
		case name == "user":
			s.user = value
		case name == "database":
			s.database = value
		case name == "options":
			fromOptions, err = parseOptions(value)
		case name == "replication":
			err = checkReplication(value)
		case strings.HasPrefix(name, "_pq_."):
			s.extensions = append(s.extensions, name)
		default:
			direct = append(direct, wire.Setting{Name: name, Value: value})
		}
		if err != nil {
			return nil, err
		}
	}
	s.database = cmp.Or(s.database, s.user)
	return s, s.takeSettings(append(fromOptions, direct...))
}

func (s *startup) takeSettings(settings []wire.Setting) error {
	for _, setting := range settings {
		if setting.Name = strings.ToLower(setting.Name); setting.Name != AdminSetting {
			s.settings = append(s.settings, setting)
			continue
		}
		var valid bool
		if s.adminOnly, valid = parseBool(setting.Value); !valid {
			return fatal("22023", `parameter "`+AdminSetting+`" requires a Boolean value`, "")
		}
	}
	return nil
}

func checkReplication(value string) error {
	if on, valid := parseBool(value); on || !valid {
		return fatal("0A000", "replication connections are not supported", "Connect without the replication parameter.")
	}
	return nil
}

func parseBool(text string) (value, valid bool) {
	switch strings.ToLower(text) {
	case "on", "true", "yes", "1":
		return true, true
	case "off", "false", "no", "0":
		return false, true
	}
	return false, false
}

// parseOptions reads "-c name=value", "-cname=value" and "--name=value".
func parseOptions(options string) ([]wire.Setting, error) {
	var settings []wire.Setting
	words := splitOptions(options)
	for i := 0; i < len(words); i++ {
		var assignment string
		switch word := words[i]; {
		case word == "-c" && i+1 < len(words):
			i++
			assignment = words[i]
		case strings.HasPrefix(word, "-c"), strings.HasPrefix(word, "--"):
			assignment = word[2:]
		}
		name, value, found := strings.Cut(assignment, "=")
		if !found || name == "" {
			return nil, fatal("42601", "invalid startup option: "+words[i], "Give each setting as -c name=value.")
		}
		settings = append(settings, wire.Setting{Name: strings.ReplaceAll(name, "-", "_"), Value: value})
	}
	return settings, nil
}

// splitOptions splits at white space. A backslash makes the next byte plain.
func splitOptions(options string) []string {
	var words []string
	var word []byte
	escaped := false
	for _, b := range []byte(options) {
		switch {
		case escaped:
			word, escaped = append(word, b), false
		case b == '\\':
			escaped = true
		case strings.IndexByte(" \t\n\v\f\r", b) < 0:
			word = append(word, b)
		case len(word) > 0:
			words, word = append(words, string(word)), word[:0]
		}
	}
	if len(word) > 0 {
		words = append(words, string(word))
	}
	return words
}

// check applies the packet to its client, unless it must be refused.
func (s *startup) check(c *Client) error {
	if !c.encrypted() && !c.local() && c.Lane == nil { // a door asks the same of its clients
		return fatal("28000", "connections from other machines must use TLS", "Connect with sslmode=verify-full or sslmode=require.")
	}
	if s.user == "" {
		return fatal("28000", "no user name specified in startup packet", "")
	}
	c.Settings, c.AdminOnly, c.minor = s.settings, s.adminOnly, min(s.minor, newestMinor)
	if (s.minor > newestMinor || len(s.extensions) > 0) && (c.Lane == nil || !c.Lane.TakesOver()) {
		c.Send(&pgproto3.NegotiateProtocolVersion{NewestMinorProtocol: majorVersion<<16 | uint32(c.minor), UnrecognizedOptions: s.extensions})
	}
	return nil
}
