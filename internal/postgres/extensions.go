package postgres

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// PostgreSQL lets a database's owner create only the extensions whose control files call them trusted. So a node gives it a
// folder of control files to search first, each of which includes the real one and adds that word.

const (
	// allowedExtensionsName is given like one of PostgreSQL's settings, and lists more than the harmless ones.
	allowedExtensionsName = "zoneproof.allowed_extensions"
	controlPathName       = "extension_control_path"
	allowedDir            = runDir + "/allowed"
	// everyDir trusts all that the machine has. It is on the path only while zoneproof.trust_extensions has put it there.
	everyDir = allowedDir + "/every"
	// harmlessExtensions reach no file, server or table by themselves, and their scripts call nothing that a user could have made.
	harmlessExtensions = "bloom, vector"
)

var extensionName = regexp.MustCompile(`^[a-z0-9_][a-z0-9_-]*$`)

// takeAllowedExtensions takes them out of the settings.
func (i *Instance) takeAllowedExtensions() error {
	i.allowedExtensions = strings.Fields(strings.ReplaceAll(harmlessExtensions+","+i.settings[allowedExtensionsName], ",", " "))
	delete(i.settings, allowedExtensionsName)
	for _, name := range i.allowedExtensions {
		if !extensionName.MatchString(name) {
			return fmt.Errorf("%s has %q, which is not the name of an extension", allowedExtensionsName, name)
		}
	}
	path, given := i.settings[controlPathName]
	if !given {
		path = "$system"
	}
	i.settings[controlPathName] = i.ws.ProgramPath(allowedDir) + ":" + path
	return nil
}

// allowExtensions writes the control files of those that the machine has.
func (i *Instance) allowExtensions() error {
	system, err := i.ws.Run(context.Background(), "pg_config", "--sharedir")
	if err != nil {
		return err
	}
	folders := strings.Split(strings.ReplaceAll(i.settings[controlPathName], "$system", strings.TrimSpace(system)), ":")[1:]
	for _, dir := range []string{allowedDir, allowedDir + "/extension", everyDir, everyDir + "/extension"} {
		err = errors.Join(err, os.MkdirAll(i.ws.Path(dir), 0o700), i.ws.HandOver(dir))
	}
	for _, folder := range slices.Backward(folders) { // the first prevails
		folder = filepath.Join(folder, "extension")
		files, _ := os.ReadDir(folder) // PostgreSQL too passes over one that it can't read
		for _, file := range files {
			name, isControl := strings.CutSuffix(file.Name(), ".control")
			if !isControl || strings.Contains(name, "--") {
				continue
			}
			text := fmt.Sprintf("directory = '%s'\ninclude_if_exists '%s'\ntrusted = true\n",
				settingQuoter.Replace(folder), settingQuoter.Replace(filepath.Join(folder, file.Name())))
			if err = errors.Join(err, i.ws.WriteFile(everyDir+"/extension/"+file.Name(), text)); slices.Contains(i.allowedExtensions, name) {
				err = errors.Join(err, i.ws.WriteFile(allowedDir+"/extension/"+file.Name(), text))
			}
		}
	}
	return err
}
