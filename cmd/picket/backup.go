package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"larkmoor.example/picket/client"
	"larkmoor.example/picket/internal/archive"
	"larkmoor.example/picket/internal/backup"
	"larkmoor.example/picket/internal/operator"
	"larkmoor.example/picket/internal/schema/awaited"
)

func backupCommand() *cobra.Command {
	cmd := withSession(&cobra.Command{
		Use:   "backup --dir DIR BACKUP",
		Short: "Copy one snapshot of permissions and documents into a new directory, while serving",
		Args:  localDirectoryArg,
	}, func(ctx context.Context, s *operator.Session, args []string) error {
		return backup.Take(ctx, s, args[0])
	})
	cmd.AddCommand(&cobra.Command{
		Use:   "verify BACKUP",
		Short: "Check every byte of a backup, without a cluster",
		Args:  localDirectoryArg,
		RunE: func(cmd *cobra.Command, args []string) error {
			manifest, err := backup.Verify(cmd.Context(), args[0])
			if err == nil {
				fmt.Fprintf(cmd.OutOrStdout(), "%s is sound: %s.\n", args[0], manifest)
			}
			return err
		},
	})
	return cmd
}

func restoreCommand() *cobra.Command {
	var options backup.ArchiveOptions
	var keyFile, to string
	cmd := withSession(&cobra.Command{
		Use:   "restore --dir DIR BACKUP|URL",
		Short: "Load a backup or an archive into a new, running cluster, which then refuses reads until picket release",
		Long: `Loads a backup, or the archive at URL, into a new, running cluster, which then refuses reads
until picket release. If the cluster has another embedding model or vector length, the text is
embedded again. An interrupted restore goes on when it is run again.`,
		Args: cobra.MatchAll(cobra.ExactArgs(1), func(cmd *cobra.Command, args []string) (err error) {
			switch hasTime := cmd.Flags().Changed("to"); {
			case archive.IsURL(args[0]) && keyFile == "":
				return errors.New("an archive needs its --key-file")
			case !archive.IsURL(args[0]) && (keyFile != "" || hasTime || options.Standby):
				return errors.New("--key-file, --to and --standby need an archive's URL, s3://BUCKET/PREFIX or file:///DIRECTORY")
			case !hasTime && options.DropLaterRestrictions:
				return errors.New("--drop-later-restrictions needs --to")
			case hasTime:
				options.To, err = parsePastTime(to)
			}
			return err
		}),
	}, func(ctx context.Context, s *operator.Session, args []string) error {
		if archive.IsURL(args[0]) {
			return backup.RestoreArchive(ctx, s, args[0], keyFile, options)
		}
		return backup.Restore(ctx, s, args[0], options.VectorOptions)
	})
	cmd.Flags().BoolVar(&options.AllowMissingVectors, "allow-missing-vectors", false,
		"with another embedding: also restore the documents that can't be embedded again, or give up a model for the built-in embedding")
	cmd.Flags().BoolVar(&options.EmbedAgain, "embed-again", false, "embed the text again, since the endpoint serves another model under the same name")
	cmd.Flags().StringVar(&keyFile, "key-file", "", "the `FILE` with the archive's key")
	cmd.Flags().BoolVar(&options.Standby, "standby", false, "have the gateways go on restoring the archive until picket release")
	cmd.Flags().StringVar(&to, "to", "",
		"restore the archive as it was at this `TIME`, such as 2027-03-01T09:30:00Z; later revocations, retractions and purges still hold")
	cmd.Flags().BoolVar(&options.DropLaterRestrictions, "drop-later-restrictions", false,
		"with --to: serve again what was revoked, retracted or purged after that time")
	cmd.MarkFlagsMutuallyExclusive("standby", "to")
	return cmd
}

func parsePastTime(text string) (time.Time, error) {
	t, err := time.Parse(time.RFC3339, text)
	if err != nil || t.After(time.Now()) || t.Unix() <= 0 {
		return t, fmt.Errorf("--to %q is not a past time with its zone, such as 2027-03-01T09:30:00Z", text)
	}
	return t, nil
}

func catchUpCommand() *cobra.Command {
	var allowUnrecovered bool
	var list string
	cmd := withSession(&cobra.Command{
		Use:   "catch-up --dir DIR OLD...",
		Short: "Bring a restored cluster up to date from what is left of the old one's disks",
		Long: `Reads the data directories of the old cluster's nodes, at or under each OLD. They must be stopped.
If a majority of both stores survives, and the restored cluster is on hold and has not been written
to, it becomes what the old one last was. Otherwise only what was restricted, held or purged since
is listed, in a file. That is applied at once, unless clients have written to the cluster: then
look through it, and pass it to --apply. The command exits with 1 while such a list waits, or if
part of the old history is missing, or kept text, or a newer version or permission.`,
		Args: func(cmd *cobra.Command, args []string) error {
			if list != "" {
				return cobra.NoArgs(cmd, args)
			}
			return cobra.MinimumNArgs(1)(cmd, args)
		},
	}, func(ctx context.Context, s *operator.Session, paths []string) error {
		if list != "" {
			return backup.ApplyList(ctx, s, list)
		}
		return backup.CatchUp(ctx, s, paths, allowUnrecovered)
	})
	cmd.Flags().BoolVar(&allowUnrecovered, "allow-unrecovered", false,
		"only list the versions and permissions that are newer than the backup and can't be recovered, and don't fail for them")
	cmd.Flags().StringVar(&list, "apply", "", "in place of OLD: apply the list of missing restrictions in this `FILE`")
	return cmd
}

func releaseCommand() *cobra.Command {
	var options backup.ReleaseOptions
	cmd := withSession(&cobra.Command{
		Use:   "release --dir DIR",
		Short: "Let a cluster serve after a restore or lost writes, once later revocations and retractions have been repeated",
		Long: `Lets a cluster serve that was restored, is a standby, or has a store that lost writes. Unless it is
known to have every write, this says how much time may be missing, and exits with 1. Repeat that
time's revocations and retractions, and then pass --accept-gap. A cluster that was restored from an
archive takes that over, which fences the old cluster: once that sees it, it serves nothing.`,
		Args: cobra.NoArgs,
	}, func(ctx context.Context, s *operator.Session, _ []string) error {
		return backup.Release(ctx, s, options)
	})
	options.RetractSelection = func(c *client.Client, r awaited.Restriction) error { return repeatSelection(cmd, c, r) }
	cmd.Flags().BoolVar(&options.DropUnmatched, "drop-unmatched", false,
		"wait no longer for the names, documents and versions that were restricted during the hold, and that no load has brought")
	cmd.Flags().BoolVar(&options.AcceptGap, "accept-gap", false,
		"serve although writes may be missing: what was revoked or retracted then, and not repeated, is served again")
	cmd.Flags().BoolVar(&options.OwnerOff, "owner-off", false,
		"affirm that a cluster which has taken the archive but doesn't keep it, and so can't be fenced, is off for good")
	cmd.Flags().BoolVar(&options.NoFence, "no-fence", false,
		"leave the archive and the old cluster as they are: for a drill, or if the archive is lost and that cluster is off")
	return cmd
}
