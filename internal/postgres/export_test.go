package postgres

import "zoneproof/internal/wal"

func (i *Instance) PositionOnDisk() (wal.Position, error) { return i.positionOnDisk() }

func (s *Server) Pid() int { return s.process.cmd.Process.Pid }

func (s *Server) Log() string { return s.process.output.String() }
