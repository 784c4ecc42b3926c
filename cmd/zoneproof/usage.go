package main

import (
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"
)

// execute runs a command line. If that is refused before its command begins, the error shows how to write it.
func execute(ctx context.Context, root *cobra.Command) error {
	begun := false
	walk(root, func(cmd *cobra.Command) {
		if run := cmd.RunE; run != nil {
			cmd.RunE = func(cmd *cobra.Command, args []string) error {
				begun = true
				if err := setUpLogs(); err != nil {
					return err
				}
				return run(cmd, args)
			}
		}
	})
	cmd, err := root.ExecuteContextC(ctx)
	if err == nil || begun {
		return advise(err, cmd.CommandPath())
	}
	return fmt.Errorf("%s\nFor example:\n%s\nSee %s --help", strings.TrimSpace(err.Error()), cmd.Example, cmd.CommandPath())
}

func walk(cmd *cobra.Command, visit func(*cobra.Command)) {
	visit(cmd)
	for _, child := range cmd.Commands() {
		walk(child, visit)
	}
}

func addGroup(parent *cobra.Command, title string, commands ...*cobra.Command) {
	parent.AddGroup(&cobra.Group{ID: title, Title: title + ":"})
	for _, cmd := range commands {
		cmd.GroupID = title
	}
	parent.AddCommand(commands...)
}

// addBuiltIns adds cobra's own commands early, to give them examples.
func addBuiltIns(root *cobra.Command) {
	root.InitDefaultCompletionCmd()
	root.InitDefaultHelpCmd()
	walk(root, func(cmd *cobra.Command) {
		switch {
		case cmd.Name() == "help":
			cmd.Example = "  zoneproof help dev up"
		case cmd.Name() == "completion":
			cmd.Example, cmd.RunE = "  source <(zoneproof completion bash)", showHelp
		case cmd.HasParent() && cmd.Parent().Name() == "completion":
			cmd.Example = fmt.Sprintf("  %s >zoneproof.%s", cmd.CommandPath(), cmd.Name())
		}
	})
}

// showHelp runs a command that only holds others. Cobra checks arguments only of one that runs.
func showHelp(cmd *cobra.Command, _ []string) error { return cmd.Help() }

// oneArgument is cobra.ExactArgs(1), but says which.
func oneArgument(what string) cobra.PositionalArgs {
	return func(_ *cobra.Command, args []string) error {
		if len(args) != 1 {
			return fmt.Errorf("give one argument, not %d: %s", len(args), what)
		}
		return nil
	}
}

func requireFlags(cmd *cobra.Command, names ...string) {
	for _, name := range names {
		cobra.CheckErr(cmd.MarkFlagRequired(name))
	}
}
