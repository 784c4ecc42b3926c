package move

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/url"
	"os/exec"
	"path/filepath"
	"strings"

	"zoneproof/internal/postgres/workspace"
)

// section has pg_dump read a part of the schema from shard 0's catalogs.
func (w *dumper) section(name string) func(context.Context) error {
	return func(ctx context.Context) error {
		args := []string{"--section=" + name, "--no-publications", "--restrict-key=unused", // a random one may not read as a token
			"--exclude-extension=pg_stat_statements",
			"--exclude-schema=zoneproof", "--exclude-schema=zoneproof_load"}
		if w.NoRoles {
			args = append(args, "--no-owner", "--no-privileges")
		}
		text, err := pgDump(ctx, w.URL, w.config.Password, args...)
		if err == nil {
			text, err = w.quoteNotNulls(ctx, text)
		}
		if err != nil {
			return err
		}
		statements, err := w.definitions(ctx, newScript(strings.NewReader(text), 0))
		for i := 0; i < len(statements) && err == nil; i++ {
			if !statements[i].isClusters() {
				err = w.define(statements[i])
			}
		}
		return err
	}
}

// definitions reads what pg_dump has written of the client's database.
func (c *client) definitions(ctx context.Context, dump *script) (statements []*statement, _ error) {
	for {
		st, err := dump.next()
		if errors.Is(err, io.EOF) {
			return c.inKeysOrder(ctx, statements)
		} else if err != nil {
			return nil, err
		}
		statements = append(statements, st)
	}
}

func (w *dumper) define(st *statement) error {
	if plain := cmp.Or(w.undeal(st), st.withoutGuards()); plain != st.sql {
		if st = new(statement); !st.parse(plain) {
			return fmt.Errorf("taking the cluster's own parts out of a statement has left half of one: %s", plain)
		}
	}
	st = w.withWholeConstants(st)
	w.defined.WriteString(st.sql)
	w.handOverEarly(st)
	sql := w.withRightBody(w.handover.take(st))
	if w.path.schemas != "" && sql != "" && st.hidesOperator() {
		sql = fmt.Sprintf("SET search_path = %s;\n%s\nSET search_path = %s;", w.path.schemas, w.path.Pin(sql), emptyPath.schemas)
	}
	if w.namesIndexes && st.makesIndex() {
		fmt.Fprintf(&w.head, "%s\n\n", sql)
	} else if sql != "" {
		w.write(sql)
	}
	return nil
}

func pgDump(ctx context.Context, target, password string, args ...string) (string, error) {
	bin, err := workspace.FindBin()
	if err != nil {
		return "", err
	}
	if parsed, err := url.Parse(target); err == nil && parsed.User != nil { // other users can read a command line
		parsed.User = url.User(parsed.User.Username())
		target = parsed.String()
	}
	var complaints bytes.Buffer
	cmd := exec.CommandContext(ctx, filepath.Join(bin, "pg_dump"), append(args, "--no-password", "--dbname", target)...)
	cmd.Env, cmd.Stderr = append(cmd.Environ(), "PGPASSWORD="+password), &complaints
	text, err := cmd.Output()
	if err != nil {
		return "", fmt.Errorf("pg_dump: %w: %s", err, bytes.TrimSpace(complaints.Bytes()))
	}
	return string(text), nil
}

// isClusters is true of the statements for what a shard adds to a database by itself.
func (st *statement) isClusters() bool {
	if on := st.tokens; on.begin("COMMENT", "ON", "CONSTRAINT", "") && isGuard(on[3].text) {
		return true
	}
	altered := st.tree.GetAlterTableStmt().GetCmds()
	return st.tree.GetCreateEventTrigStmt() != nil || st.isClustersTrigger() ||
		len(altered) == 1 && (altered[0].GetAlterTableCmd().GetDef().GetReplicaIdentityStmt() != nil ||
			isGuard(altered[0].GetAlterTableCmd().GetDef().GetConstraint().GetConname()))
}

// isClustersTrigger matters to a load too: after a rollback, release 0.1.0 dumps the triggers that it doesn't know, and 0.2.0 the modes of event triggers.
func (st *statement) isClustersTrigger() bool {
	function := st.tree.GetCreateTrigStmt().GetFuncname()
	return len(function) == 2 && function[0].GetString_().GetSval() == "zoneproof" ||
		strings.HasPrefix(st.tree.GetAlterEventTrigStmt().GetTrigname(), "zoneproof_")
}

// isStatistics is true of the statements for pg_stat_statements, which each shard has already. Release
// 0.1.0 dumps them once it has been upgraded and rolled back.
func (st *statement) isStatistics() bool {
	return st.tokens.begin("CREATE", "EXTENSION", "IF", "NOT", "EXISTS", "pg_stat_statements") ||
		st.tokens.begin("COMMENT", "ON", "EXTENSION", "pg_stat_statements")
}

func isGuard(constraint string) bool {
	return constraint == "zoneproof_guard" || constraint == "zoneproof_awaits_key"
}

// withoutGuards takes the cluster's constraints out of a table, and its setting out of a function.
func (st *statement) withoutGuards() string {
	for _, option := range st.tree.GetCreateFunctionStmt().GetOptions() {
		if strings.EqualFold(option.GetDefElem().GetArg().GetVariableSetStmt().GetName(), "zoneproof.keeps_to_shard") {
			setting := st.tokens.at(option.GetDefElem().GetLocation())
			value := setting.from("TO", "")
			return splice(st.sql, edit{len(strings.TrimSpace(st.sql[:setting[0].start])), value[1].end, ""})
		}
	}
	return withoutElements(st.sql, st.tokens, func(element tokens) bool {
		return element.begin("CONSTRAINT", "", "CHECK") && isGuard(element[1].text)
	})
}
