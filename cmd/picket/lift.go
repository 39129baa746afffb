package main

import (
	"bufio"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"larkmoor.example/picket/internal/cluster/display"
	"larkmoor.example/picket/internal/ingest/importer"
)

func liftCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "lift --dir DIR [--all | NAME | OBJECT RELATION SUBJECT]",
		Short: "List or apply the changes that loads have held back",
		Long: `List or apply the changes that were held back because they would open access:
rows that a person or another source has closed, walls, levels and suspensions whose rows
are missing or lower, those that were kept on leaving a group or folder, the revocations
and ends that still hold for what has moved (relation departure), and what was closed
because a file seems to be, or to have text of, another.

With no arguments it lists them. Given a row, a name or --all, it applies that row, the rows
with that name, or all of them. That needs the scope lift. --all leaves what such a guess
closed, since that may be all that protects a renamed file. picket review
says why, and undoes all that one guess added.`,
		Example: `  picket lift --dir DIR
  picket lift --dir DIR doc:claim-17 blocked user:ben
  picket lift --dir DIR --all --source legal`,
	}
	target := addClientFlags(cmd)
	var filter importer.HeldFilter
	cmd.Flags().StringArrayVar(&filter.Sources, "source", nil, "only what this source asked for; repeat the flag for more")
	all := cmd.Flags().Bool("all", false, "apply everything that is listed, except what a guess closed")
	dryRun := cmd.Flags().Bool("dry-run", false, "list what would be applied, and write nothing")
	asJSON := cmd.Flags().Bool("json", false, "print the changes as JSON")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if len(args) == 2 || len(args) > 3 || *all && len(args) > 0 {
			return errors.New("give one of --all, a name such as user:ben, and the three columns of a row")
		}
		filter.Words = args
		c, err := target.dial()
		if err != nil {
			return err
		}
		held, err := importer.ListHeld(cmd.Context(), importer.Over(c), filter)
		guesses := 0
		if *all && err == nil {
			listed := len(held)
			held, err = importer.WithoutGuesses(cmd.Context(), importer.Over(c), held)
			guesses = listed - len(held)
		}
		summary := fmt.Sprintf("Held back: %d. To apply them, give a row, a name or --all.", len(held))
		switch {
		case err != nil:
			return err
		case len(held) == 0 && len(args) > 0:
			return errors.New("no such change is held back; see picket lift, or use grant, revoke or resume")
		case len(held)+guesses == 0:
			summary = "Nothing is held back."
		case !*dryRun && (*all || len(args) > 0):
			if len(args) == 1 {
				if err := importer.CheckLiftByName(cmd.Context(), importer.Over(c), held); err != nil {
					return err
				}
			}
			lifted, err := importer.Lift(cmd.Context(), importer.Over(c), held)
			if err != nil {
				return err
			}
			summary = fmt.Sprintf("Lifted: %d.", lifted)
		}
		if guesses > 0 {
			summary += fmt.Sprintf(" Left, since a guess closed them and each must be named: %d. picket lift lists them.", guesses)
		}
		if *asJSON {
			return display.JSON(cmd.OutOrStdout(), held)
		}
		out := bufio.NewWriter(cmd.OutOrStdout())
		for _, wish := range held {
			fmt.Fprintf(out, "%s: %s\n", wish.Asker(), wish)
		}
		fmt.Fprintln(out, summary)
		return out.Flush()
	}
	return cmd
}
