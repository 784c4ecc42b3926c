package session

import (
	"maps"
	"strings"

	"github.com/jackc/pgx/v5/pgproto3"

	"zoneproof/internal/router/setting"
)

// parameters has the defaults of the settings that PostgreSQL reports, by their
// names in lower case.
type parameters map[string]string

var reportedNames = []string{
	"application_name", "client_encoding", "DateStyle", "default_transaction_read_only", "in_hot_standby",
	"integer_datetimes", "IntervalStyle", "is_superuser", "scram_iterations", "search_path",
	"server_encoding", "server_version", "standard_conforming_strings", "TimeZone",
}

// assumedDefaults are those of every node, but for the minor version. They stand
// in until a shard has been asked.
var assumedDefaults = parameters{
	"client_encoding": "UTF8", "datestyle": "ISO, MDY", setting.DefaultReadOnly: "off", "in_hot_standby": "off",
	"integer_datetimes": "on", "intervalstyle": "postgres", "is_superuser": "off", "scram_iterations": "4096",
	setting.SearchPath: `"$user", public`, "server_encoding": "UTF8", "server_version": "18.0",
	"standard_conforming_strings": "on", "timezone": "UTC",
}

func (s *session) learnDefaults() {
	if s.defaults.Load() != nil {
		return
	}
	// If this fails, the next session tries again.
	if output, err := s.query(s.outsider(s.availableShard(0)), "SHOW server_version"); err == nil {
		defaults := maps.Clone(assumedDefaults)
		defaults["server_version"] = string(output.first())
		s.defaults.Store(&defaults)
	}
}

// parameter returns the current value of a setting that PostgreSQL reports.
func (s *session) parameter(name string) string { return s.parameterIn(s.settings.current, name) }

func (s *session) parameterIn(values *setting.Values, name string) string {
	defaults := assumedDefaults
	if learned := s.defaults.Load(); learned != nil {
		defaults = *learned
	}
	return values.Get(name, defaults[name])
}

// reportState is what the client was last told.
type reportState struct {
	settings *setting.Values
	token    string
}

// reportParameters sends a ParameterStatus for whatever has changed.
func (s *session) reportParameters() {
	told := &s.reported
	first := told.settings == nil
	if first {
		s.out.send(&pgproto3.ParameterStatus{Name: "session_authorization", Value: s.client.Role.Name})
	}
	if told.settings != s.settings.current {
		for _, name := range reportedNames {
			lower := strings.ToLower(name)
			if value := s.parameter(lower); first || value != s.parameterIn(told.settings, lower) {
				s.out.send(&pgproto3.ParameterStatus{Name: name, Value: value})
			}
		}
		told.settings = s.settings.current
	}
	if s.token.changed || first {
		if text := s.show(setting.Token); text != told.token || first {
			s.out.send(&pgproto3.ParameterStatus{Name: setting.Token, Value: text})
			told.token = text
		}
		s.token.changed = false
	}
}
