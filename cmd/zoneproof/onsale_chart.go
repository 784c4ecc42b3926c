package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"zoneproof/internal/disk"
	"zoneproof/internal/lab/onsale"
	"zoneproof/internal/lab/onsale/chart"
)

func onsaleChartCommand() *cobra.Command {
	var marksPath, svgPath string
	cmd := &cobra.Command{
		Use:     "chart REPORT [--marks FILE] [--svg FILE]",
		Short:   "Print a report that --json wrote, with its throughput and latency between faults, and draw them",
		Example: "  zoneproof onsale chart report.json --marks faults.txt --svg sale.svg",
		Args:    oneArgument("a file with what onsale --json printed"),
		RunE: func(cmd *cobra.Command, args []string) error {
			report, marks, err := readChart(args[0], marksPath)
			if err != nil {
				return err
			}
			var picture bytes.Buffer
			if err := chart.WriteSVG(&picture, report, marks); err != nil {
				return err
			}
			if svgPath != "" {
				if err := os.WriteFile(svgPath, picture.Bytes(), 0o644); err != nil {
					return err
				}
			}
			if err := report.Print(cmd.OutOrStdout()); err != nil {
				return err
			}
			fmt.Fprintln(cmd.OutOrStdout())
			return chart.WriteTable(cmd.OutOrStdout(), report, marks)
		},
	}
	cmd.Flags().StringVar(&marksPath, "marks", "", "a `FILE` with a line for each fault: its time, as in 90s or 2027-01-05T09:30:00Z, and a text")
	cmd.Flags().StringVar(&svgPath, "svg", "", "write the chart to this `FILE`")
	return cmd
}

func readChart(reportPath, marksPath string) (*onsale.Report, []chart.Mark, error) {
	text, err := disk.ReadText(reportPath)
	if err != nil {
		return nil, nil, err
	}
	var report onsale.Report
	if err := json.Unmarshal(text, &report); err != nil {
		return nil, nil, fmt.Errorf("%s: give what `zoneproof onsale --json` printed: %w", reportPath, err)
	}
	if report.Version != onsale.ReportVersion {
		return nil, nil, fmt.Errorf("%s has version %d, and this release reads version %d: give what its `zoneproof onsale --json` printed",
			reportPath, report.Version, onsale.ReportVersion)
	}
	if marksPath == "" {
		return &report, nil, nil
	}
	if text, err = disk.ReadText(marksPath); err != nil {
		return nil, nil, err
	}
	marks, err := chart.ReadMarks(bytes.NewReader(text), report.Sale.Start)
	if err != nil {
		return nil, nil, fmt.Errorf("%s: %w", marksPath, err)
	}
	return &report, marks, nil
}
