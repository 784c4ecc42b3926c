package main

import (
	"encoding/json"
	"fmt"
	"io"

	"github.com/spf13/cobra"
)

// show prints a report for a person, or as JSON.
func show(cmd *cobra.Command, report interface{ Print(io.Writer) error }, asJSON bool) error {
	if asJSON {
		return json.NewEncoder(cmd.OutOrStdout()).Encode(report)
	}
	return report.Print(cmd.OutOrStdout())
}

// tell returns what prints the one line that a call gave, unless it failed.
func tell(cmd *cobra.Command) func(line string, err error) error {
	return func(line string, err error) error {
		if err == nil {
			fmt.Fprintln(cmd.OutOrStdout(), line)
		}
		return err
	}
}
