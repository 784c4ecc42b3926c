package main

import (
	"context"
	"errors"
	"slices"

	"github.com/spf13/cobra"

	"zoneproof/internal/move"
	"zoneproof/internal/move/follow"
)

// liveLoad is the part of the command load that takes a running PostgreSQL.
type liveLoad struct {
	follow.Follow
	cutOver, abandon bool
}

func (l *liveLoad) addFlags(cmd *cobra.Command) {
	cmd.Flags().StringVar(&l.Source, "follow", "", "copy the live PostgreSQL at the URL `SOURCE`, and keep applying its changes")
	cmd.Flags().BoolVar(&l.cutOver, "cut-over", false, "with --follow: compare both sides, and move writes from the source to the cluster")
	cmd.Flags().DurationVar(&l.MaxPause, "max-pause", follow.DefaultMaxPause, "how long a cut-over may stop writes before it gives them back to the source")
	cmd.Flags().BoolVar(&l.AcceptValues, "accept-values", false, "cut over although generated columns differ, or values that their text doesn't keep")
	cmd.Flags().BoolVar(&l.abandon, "abandon", false, "with --follow: give the move up, and drop its slot and all else that it made on the source")
	cmd.MarkFlagsMutuallyExclusive("check", "cut-over", "abandon")
	cmd.MarkFlagsMutuallyExclusive("follow", "source-collation")
}

func (l *liveLoad) isAsked(cmd *cobra.Command) bool {
	return slices.ContainsFunc([]string{"follow", "cut-over", "max-pause", "accept-values", "abandon"}, cmd.Flags().Changed)
}

func (l *liveLoad) run(ctx context.Context, load move.Load, check bool, files []string) error {
	l.URL, l.Keys, l.Progress = load.URL, load.Keys, load.Progress
	l.AcceptCollation, l.AcceptSettings, l.AcceptCode = load.AcceptCollation, load.AcceptSettings, load.AcceptCode
	switch {
	case l.Source == "":
		return errors.New("give the source's URL with --follow")
	case len(files) > 0:
		return errors.New("--follow takes no file: it reads the schema from the source")
	case l.MaxPause <= 0:
		return errors.New("--max-pause must be above zero")
	case check:
		return l.Check(ctx)
	case l.cutOver:
		return l.CutOver(ctx)
	case l.abandon:
		return l.Abandon(ctx)
	}
	return l.Run(ctx)
}
