package main

import (
	"io"
	"net"
	"regexp"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// dryRun executes a command line with commands that do nothing.
func dryRun(t *testing.T, args ...string) error {
	root := rootCommand()
	walk(root, func(cmd *cobra.Command) {
		if cmd.RunE != nil {
			cmd.RunE = func(*cobra.Command, []string) error { return nil }
		}
	})
	root.SetArgs(args)
	root.SetOut(io.Discard)
	return execute(t.Context(), root)
}

func shownCommands() (commands []*cobra.Command) {
	walk(rootCommand(), func(cmd *cobra.Command) {
		if !cmd.Hidden {
			commands = append(commands, cmd)
		}
	})
	return commands
}

func TestEveryCommandHasAnExampleThatItAccepts(t *testing.T) {
	invocation := regexp.MustCompile(`zoneproof ([^\n|&>)]*)`)
	for _, cmd := range shownCommands() {
		assert.NotEmpty(t, cmd.Short, cmd.CommandPath())
		assert.Contains(t, cmd.Example, cmd.CommandPath())
		for _, found := range invocation.FindAllStringSubmatch(strings.ReplaceAll(cmd.Example, "\\\n", ""), -1) {
			assert.NoError(t, dryRun(t, strings.Fields(found[1])...), found[0])
		}
	}
}

func TestEveryCommandNamesItsHelpWhenMisused(t *testing.T) {
	for _, cmd := range shownCommands() {
		path := strings.Fields(cmd.CommandPath())[1:]
		for _, wrong := range [][]string{{"--no-such-flag"}, {"too", "many", "words"}} {
			if cmd.Name() == "help" && len(wrong) > 1 {
				continue // it takes any words
			}
			err := dryRun(t, append(path, wrong...)...)
			require.ErrorContains(t, err, "See "+cmd.CommandPath()+" --help", wrong)
			require.ErrorContains(t, err, cmd.Example)
		}
	}
}

func TestFailuresNameTheNextStep(t *testing.T) {
	t.Chdir(t.TempDir())
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	require.NoError(t, listener.Close())
	t.Setenv("ZONEPROOF_PG_BIN", t.TempDir())
	for line, step := range map[string]string{
		"status --url junk": "Write postgres://",
		"status --url postgres://app@" + listener.Addr().String(): "try a router of another zone",
		"onsale --url junk --workload junk":                       "choose from",
		"onsale check missing":                                    "zoneproof onsale check --help",
		"setup":                                                   "point ZONEPROOF_PG_BIN at",
	} {
		root := rootCommand()
		root.SetArgs(strings.Fields(line))
		assert.ErrorContains(t, execute(t.Context(), root), step, line)
	}
}
