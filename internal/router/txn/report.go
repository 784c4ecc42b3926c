package txn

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

func (co *Coordinator) learnDefaults() {
	if co.defaults.Load() != nil {
		return
	}
	// If this fails, the next session tries again.
	if output, err := co.query(co.outsider(co.AvailableShard(0)), "SHOW server_version"); err == nil {
		defaults := maps.Clone(assumedDefaults)
		defaults["server_version"] = string(output.First())
		co.defaults.Store(&defaults)
	}
}

// Parameter returns the current value of a setting that PostgreSQL reports, other than its version.
func (s *State) Parameter(name string) string { return ParameterIn(s.settings.current, name) }

// ParameterIn is like parameter, for any settings.
func ParameterIn(values *setting.Values, name string) string {
	return values.Get(name, assumedDefaults[name])
}

func (co *Coordinator) reportable(values *setting.Values, name string) string {
	defaults := assumedDefaults
	if learned := co.defaults.Load(); learned != nil {
		defaults = *learned
	}
	return values.Get(name, defaults[name])
}

// reportState is what the client was last told.
type reportState struct {
	settings *setting.Values
	token    string
}

// ReportParameters sends a ParameterStatus for whatever has changed.
func (co *Coordinator) ReportParameters() {
	told := &co.reported
	first := told.settings == nil
	if first {
		co.Out.Send(&pgproto3.ParameterStatus{Name: "session_authorization", Value: co.Role.Name})
	}
	if told.settings != co.settings.current {
		for _, name := range reportedNames {
			lower := strings.ToLower(name)
			if value := co.reportable(co.settings.current, lower); first || value != co.reportable(told.settings, lower) {
				co.Out.Send(&pgproto3.ParameterStatus{Name: name, Value: value})
			}
		}
		told.settings = co.settings.current
	}
	if co.token.changed || first {
		if text := co.Show(setting.Token); text != told.token || first {
			co.Out.Send(&pgproto3.ParameterStatus{Name: setting.Token, Value: text})
			told.token = text
		}
		co.token.changed = false
	}
}
