package own

import (
	"github.com/jackc/pgx/v5/pgproto3"

	"zoneproof/internal/router/admin"
	"zoneproof/internal/router/execute/executor"
	"zoneproof/internal/router/feed"
	"zoneproof/internal/router/mover"
	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/router/plan/direct"
	"zoneproof/internal/router/setting"
	"zoneproof/internal/wire"
)

// Column names the one text column of a statement that the router answers
// with a row. It is empty for any other statement.
func Column(p *plan.Plan) string {
	switch {
	case p.Kind == plan.Show && setting.IsOwn(p.Name), p.Kind == plan.Move:
		return p.Name
	case p.Kind == plan.Set && p.Tag == "SELECT":
		return "set_config"
	case p.Kind == plan.Status:
		return "status"
	case p.Kind == plan.Top:
		return "top"
	case p.Kind == plan.Switchover:
		return "switchover"
	case p.Kind == plan.Backup:
		return "backup"
	case p.Kind == plan.RestoreShard:
		return "restore_shard"
	case p.Kind == plan.Vouch:
		return "vouch"
	case p.Kind == plan.RestartChanges:
		return "restart_changes"
	case p.Kind == plan.SweepIndexes:
		return "sweep_global_indexes"
	case p.Kind == plan.RefreshCollations:
		return "refresh_collations"
	case p.Kind == plan.ExportSnapshot:
		return "pg_export_snapshot"
	case p.Kind == plan.Streams:
		return "streams"
	}
	return ""
}

// Names are a session's statements, portals and cursors.
type Names interface {
	DropPortals()
	CloseCursors()
	DropStatements()
	DropStatement(name string) error
}

// Runner answers statements for one session.
type Runner struct {
	*executor.Env
	Names Names
	Feeds *feed.Server
}

// Begin comes before any statement that doesn't end the transaction.
func (s Runner) Begin() error {
	if err := s.Co.Flush(); err != nil {
		return err
	}
	s.Co.NoteInput() // since no shard may hear of this statement
	return nil
}

// Run answers a statement that has no parameters. Simple says that it must describe its row too.
func (s Runner) Run(p *plan.Plan, sql string, simple bool) error {
	tag := p.Tag
	if p.Kind == plan.Commit || p.Kind == plan.Rollback { // which may take the batch along
		if tag = s.Tx.EndingTag(p); !s.Pipelining() {
			s.Client.UntimeStatement() // as in PostgreSQL, a commit takes as long as it takes
		}
	} else if err := s.Begin(); err != nil {
		return err
	}
	if column := Column(p); column != "" {
		return s.answerRow(p, column, simple)
	}
	if p.Kind == plan.Empty {
		s.Out.Message(pgmsg.EmptyQuery)
		return nil
	}
	if err := s.apply(p, sql); err != nil {
		return err
	}
	s.Out.Tag(tag)
	return nil
}

func (s Runner) apply(p *plan.Plan, sql string) error {
	switch p.Kind {
	case plan.SetTransaction:
		s.warnOutsideBlock("SET TRANSACTION")
	case plan.SetConstraints:
		s.warnOutsideBlock("SET CONSTRAINTS")
	case plan.Set, plan.Reset:
		if p.Local {
			s.warnOutsideBlock("SET LOCAL")
		}
	case plan.Close:
		s.Names.DropPortals()
		s.Names.CloseCursors()
		return s.Co.Owe(wire.QuietStep("CLOSE ALL"))
	case plan.Listen:
		if err := s.Co.CheckListener(); err != nil {
			return err
		}
	case plan.Deallocate:
		return s.deallocate(p.Name)
	case plan.Discard:
		return s.discard(p, sql)
	}
	return s.Co.Apply(p, sql)
}

func (s Runner) warnOutsideBlock(statement string) {
	if !s.Tx.InBlock() {
		s.Out.Warn(pgmsg.AsPgError(pgmsg.NeedsBlock(statement)))
	}
}

func (s Runner) answerRow(p *plan.Plan, column string, simple bool) error {
	value, err := s.ownValue(p)
	if err != nil {
		return err
	}
	if simple {
		s.Out.Pass(pgmsg.TextColumns(column))
	}
	s.Out.Send(&pgproto3.DataRow{Values: [][]byte{append([]byte{}, value...)}})
	if p.Kind == plan.Show {
		s.Out.Tag("SHOW")
	} else {
		s.Out.Tag("SELECT 1")
	}
	return nil
}

func (s Runner) ownValue(p *plan.Plan) (string, error) {
	switch p.Kind {
	case plan.Show:
		return s.Config.Show(p.Name), setting.CheckOwn(p.Name)
	case plan.ExportSnapshot:
		return s.Co.ExportSnapshot(p)
	case plan.Streams:
		return s.Feeds.Streams()
	case plan.Set:
		err := s.Co.Apply(p, "")
		return s.Config.Show(p.Name), err
	}
	s.Out.FlushIfDue()
	s.Interrupt.Watch()
	role, err := s.Co.Rights(executor.ProofFor(p.Kind))
	if err != nil {
		return "", err
	}
	if p.Kind != plan.Status && p.Kind != plan.Top {
		if err := s.WarnDoor(); err != nil {
			return "", err
		}
	}
	ctx := s.Interrupt.Ctx
	switch p.Kind {
	case plan.Top:
		return admin.Top(ctx, s.Fleet, role)
	case plan.RefreshCollations:
		return admin.RefreshCollations(ctx, s.Fleet, role, p.Value == "force")
	case plan.Switchover:
		return admin.Switchover(ctx, s.Fleet, role, p.Shard, p.Zone)
	case plan.RestartChanges:
		return admin.RestartChanges(ctx, s.Fleet, role, p.Shard)
	case plan.SweepIndexes:
		return admin.SweepIndexes(ctx, s.Fleet, role)
	case plan.Move:
		return admin.Move(ctx, s.Fleet, role, mover.Call{Function: p.Name, Args: p.Move.Args, Key: p.Move.Key})
	case plan.Backup:
		return admin.Backup(ctx, s.Fleet, role, p.Value == "full")
	case plan.Vouch:
		return admin.Vouch(ctx, s.Fleet, role, p.Shard, p.Zone)
	}
	return admin.Status(ctx, s.Fleet, role)
}

func (s Runner) deallocate(name string) error {
	if name == "" {
		s.Names.DropStatements()
		return nil
	}
	return s.Names.DropStatement(name)
}

func (s Runner) discard(p *plan.Plan, sql string) error {
	if p.Name == "sequences" {
		s.Co.DiscardDraws()
		return s.Co.Owe(wire.QuietStep(sql))
	}
	if p.Name != "all" {
		return nil // a session has no plans or temporary tables of its own
	}
	if s.Tx.InBlock() {
		return pgmsg.NewError(pgmsg.CodeActiveTransaction, "DISCARD ALL cannot run inside a transaction block")
	}
	s.Names.DropStatements()
	s.Names.CloseCursors()
	return s.Co.Apply(p, sql)
}

// Configure answers a statement that only calls set_config, given the change that each call makes.
func (s Runner) Configure(calls []direct.Call, changes []*plan.Plan, simple bool) error {
	var columns []string
	var row pgproto3.DataRow
	for i, change := range changes {
		value, err := s.configure(change)
		if err != nil {
			return err
		}
		columns, row.Values = append(columns, calls[i].Column), append(row.Values, []byte(value))
	}
	if simple {
		s.Out.Pass(pgmsg.TextColumns(columns...))
	}
	s.Out.Send(&row)
	s.Out.Tag("SELECT 1")
	return nil
}

// configure returns the setting's new value.
func (s Runner) configure(change *plan.Plan) (string, error) {
	if change.Kind == plan.Set {
		return s.ownValue(change)
	}
	if err := s.Co.Apply(change, ""); err != nil || setting.IsOwn(change.Name) {
		return s.Config.Show(change.Name), err
	}
	output, err := s.QueryCatalogs(setting.CurrentSQL(change.Name)) // only PostgreSQL knows the default
	return string(output.First()), err
}
