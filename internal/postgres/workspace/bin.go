package workspace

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
	// MajorVersion is the only one that is supported.
	MajorVersion = "18"
	binVariable  = "ZONEPROOF_PG_BIN"
	debianBin    = "/usr/lib/postgresql/" + MajorVersion + "/bin"
)

// FindBin returns the folder of PostgreSQL 18's programs: $ZONEPROOF_PG_BIN,
// else that of the postgres on PATH if it is version 18, else the copy that
// "zoneproof setup" installs, else Debian's, which is not on PATH.
func FindBin() (string, error) {
	if bin := os.Getenv(binVariable); bin != "" {
		if err := checkVersion(bin); err != nil {
			return "", fmt.Errorf("%w; point %s at the bin folder of PostgreSQL %s, or unset it", err, binVariable, MajorVersion)
		}
		if err := checkLibraries(bin); err != nil {
			return "", err
		}
		return filepath.Abs(bin)
	}
	var incomplete error
	for _, bin := range []string{binOnPath(), installedBin(), debianBin} {
		if bin == "" || checkVersion(bin) != nil {
			continue
		}
		if incomplete = checkLibraries(bin); incomplete == nil {
			return bin, nil
		}
	}
	if incomplete != nil {
		return "", incomplete
	}
	return "", fmt.Errorf("found no PostgreSQL %s on PATH or in %s; run `zoneproof setup`, or set %s to its bin folder",
		MajorVersion, installedBin(), binVariable)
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
	const below = "zoneproof/pg" + MajorVersion + "/bin"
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
	if version := strings.TrimSpace(string(out)); !strings.Contains(version, "(PostgreSQL) "+MajorVersion+".") {
		return fmt.Errorf("%s is %q", program, version)
	}
	return nil
}

// checkLibraries looks for those that some systems pack apart, or else a seat would learn of it only once it leads.
// They lie beside PL/pgSQL's. It passes a layout that it doesn't know, since pg_config may be packed apart too.
func checkLibraries(bin string) error {
	for _, below := range []string{"lib", "lib/postgresql", "lib64", "lib64/pgsql"} {
		folder := filepath.Join(bin, "..", below)
		if _, err := os.Stat(filepath.Join(folder, "plpgsql.so")); err != nil {
			continue
		}
		for _, library := range []string{"pg_stat_statements.so", "pgrowlocks.so", "pageinspect.so"} {
			if _, err := os.Stat(filepath.Join(folder, library)); err != nil {
				return fmt.Errorf("the PostgreSQL in %s lacks a library: %w; install its contrib package", bin, err)
			}
		}
		break
	}
	return nil
}
