package datadir

import (
	"zoneproof/internal/postgres/relfile"
	"zoneproof/internal/postgres/workspace"
)

// ForgetLastUsed keeps each SP-GiST index from naming pages past its end. It is for data whose pages
// and whose files' sizes were read at different times or from different seats, before PostgreSQL starts on it.
func (d Dir) ForgetLastUsed() error {
	files, err := d.Pages().Files()
	for _, file := range files {
		if file.Fork != "" || file.Part != 0 {
			continue
		}
		first, err := d.Pages().ReadPage(relfile.Place{File: file})
		if logged := first.WithoutLastUsed(); err == nil && logged != nil {
			err = workspace.Overwrite(d.Path(file.Path), 0, logged)
		}
		if err != nil {
			return err
		}
	}
	return err
}
