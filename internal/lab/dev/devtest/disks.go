package devtest

import "zoneproof/internal/lab/dev"

// StallDisk makes the writes and syncs of nodes and their PostgreSQL hang, until
// MendDisk or Kill. It needs Options.DiskFaults.
func (c *Cluster) StallDisk(targets ...string) []string { return c.do(dev.StallDisk, targets) }

// FillDisk is like StallDisk, but they fail with ENOSPC.
func (c *Cluster) FillDisk(targets ...string) []string { return c.do(dev.FillDisk, targets) }

// ExhaustDisk is like FillDisk, but overwrites and syncs succeed, as on a full ext4 or XFS.
func (c *Cluster) ExhaustDisk(targets ...string) []string { return c.do(dev.ExhaustDisk, targets) }

// MendDisk undoes StallDisk, FillDisk and ExhaustDisk.
func (c *Cluster) MendDisk(targets ...string) []string { return c.do(dev.MendDisk, targets) }

// SaveDisk keeps a copy of killed targets' disks.
func (c *Cluster) SaveDisk(targets ...string) []string { return c.do(dev.SaveDisk, targets) }

// RollBack gives killed targets the disks that SaveDisk kept.
func (c *Cluster) RollBack(targets ...string) []string { return c.do(dev.RollBack, targets) }
