package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"larkmoor.example/picket/internal/backup"
	"larkmoor.example/picket/internal/operator"
)

func acceptLossCommand() *cobra.Command {
	var hostsOff []string
	cmd := &cobra.Command{
		Use:   "accept-loss --dir DIR",
		Short: "Let a store that has lost a majority of its disks take writes again, with reads on hold",
		Long: `Names the hosts of the processes that the store goes on without, and asks you to affirm
that those are off. If they woke together, cut off from the rest, they would serve what
has been revoked since. Without a terminal, affirm it with --hosts-off.`,
		Args: cobra.NoArgs,
	}
	hostsOffFlag(cmd, &hostsOff)
	return withSession(cmd, func(ctx context.Context, s *operator.Session, _ []string) error {
		return backup.AcceptLoss(ctx, s, func(old backup.OldSide) error {
			s.Say("The store goes on without these processes. If they woke together, cut off from the rest, "+
				"they would serve what has been revoked since.\n%s", old)
			if err := affirmOff(ctx, cmd, old.Hosts(), hostsOff); err != nil {
				return fmt.Errorf("the loss is not accepted: %w", err)
			}
			return nil
		})
	})
}

func hostsOffFlag(cmd *cobra.Command, hostsOff *[]string) {
	cmd.Flags().StringSliceVar(hostsOff, "hosts-off", nil,
		"affirm that the old processes on these `HOSTS` are off, and will stay off")
}

// affirmOff returns nil if the operator affirms that the hosts are off, by --hosts-off or at a terminal.
func affirmOff(ctx context.Context, cmd *cobra.Command, hosts, hostsOff []string) error {
	missing := slices.DeleteFunc(slices.Clone(hosts), func(host string) bool { return slices.Contains(hostsOff, host) })
	switch {
	case len(missing) == 0:
		return nil
	case len(hostsOff) == 0 && isTerminal(cmd.InOrStdin()):
		return askIfOff(ctx, cmd.InOrStdin(), cmd.OutOrStdout())
	}
	return fmt.Errorf("see that the old processes on %s are off for good, and then affirm it with --hosts-off %s",
		strings.Join(missing, ", "), strings.Join(hosts, ","))
}

func isTerminal(in io.Reader) bool {
	file, ok := in.(*os.File)
	return ok && term.IsTerminal(int(file.Fd()))
}

// askIfOff returns nil only if the operator types yes.
func askIfOff(ctx context.Context, in io.Reader, out io.Writer) error {
	fmt.Fprint(out, "Are they off, and will they stay off? Type yes to go on: ")
	typed := make(chan string, 1)
	go func() {
		line, _ := bufio.NewReader(in).ReadString('\n') // the input's end is no yes
		typed <- strings.TrimSpace(line)
	}()
	select {
	case answer := <-typed:
		if answer != "yes" {
			return errors.New("turn them off, and run this again")
		}
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
