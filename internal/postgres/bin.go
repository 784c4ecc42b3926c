package postgres

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"
)

const (
	majorVersion = "18"
	binVariable  = "ZONEPROOF_PG_BIN"
	debianBin    = "/usr/lib/postgresql/" + majorVersion + "/bin"
)

// FindBin returns the folder of PostgreSQL 18's programs: $ZONEPROOF_PG_BIN,
// else that of the postgres on PATH if it is version 18, else the copy that
// "zoneproof setup" installs, else Debian's, which is not on PATH.
func FindBin() (string, error) {
	if bin := os.Getenv(binVariable); bin != "" {
		if err := checkVersion(bin); err != nil {
			return "", fmt.Errorf("%w; point %s at the bin folder of PostgreSQL %s, or unset it", err, binVariable, majorVersion)
		}
		return filepath.Abs(bin)
	}
	for _, bin := range []string{binOnPath(), installedBin(), debianBin} {
		if bin != "" && checkVersion(bin) == nil {
			return bin, nil
		}
	}
	return "", fmt.Errorf("found no PostgreSQL %s on PATH or in %s; run `zoneproof setup`, or set %s to its bin folder",
		majorVersion, installedBin(), binVariable)
}

// binOnPath follows links, since the other programs lie beside the real postgres.
func binOnPath() string {
	path, err := exec.LookPath("postgres")
	if err == nil {
		path, err = filepath.EvalSymlinks(path)
	}
	if err != nil {
		return ""
	}
	return filepath.Dir(path)
}

func installedBin() string {
	const below = "zoneproof/pg" + majorVersion + "/bin"
	if home, err := os.UserHomeDir(); err == nil && os.Geteuid() != 0 {
		return filepath.Join(home, ".cache", below)
	}
	return filepath.Join("/opt", below)
}

func checkVersion(bin string) error {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	program := filepath.Join(bin, "postgres")
	out, err := exec.CommandContext(ctx, program, "--version").Output()
	if err != nil {
		return fmt.Errorf("run %s: %w", program, err)
	}
	if version := strings.TrimSpace(string(out)); !strings.Contains(version, "(PostgreSQL) "+majorVersion+".") {
		return fmt.Errorf("%s is %q", program, version)
	}
	return nil
}
