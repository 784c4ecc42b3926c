package dev

import (
	"os"
	"path/filepath"
)

// BeSteady tells every process not to act on silence or slowness, until the supervisor's next action or start.
func (c *Cluster) BeSteady() error { return os.WriteFile(c.steadyFile(), nil, 0o600) }

// EndSteadiness undoes BeSteady.
func (c *Cluster) EndSteadiness() error { return os.RemoveAll(c.steadyFile()) }

func (c *Cluster) steadyFile() string { return filepath.Join(c.dir, supervisorDir, "steady") }
