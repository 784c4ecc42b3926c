package executor

import (
	"cmp"

	"zoneproof/internal/router/txn"
)

// WithSetting gives the shards one of our own settings for the length of a statement.
func (s *Env) WithSetting(name, value string, statement func() error) error {
	err := s.Co.Obligations().Set(name, value)
	if err == nil {
		err = statement()
	}
	if err != nil && !txn.IsStale(err) {
		return err
	}
	return cmp.Or(s.Co.Obligations().Set(name, ""), err)
}
