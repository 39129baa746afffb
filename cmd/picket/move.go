package main

import (
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"larkmoor.example/picket/internal/admin/reshard"
	"larkmoor.example/picket/internal/backup"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/cluster/display"
	"larkmoor.example/picket/internal/operator"
)

func moveCommand() *cobra.Command {
	var dir, name, host string
	var m mover
	cmd := &cobra.Command{
		Use:   "move --dir DIR --name NAME --host HOST",
		Short: "Give a node a new address, to replace its machine",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			s, err := operator.Open(cmd.Context(), dir, cmd.OutOrStdout())
			if err != nil {
				return err
			}
			defer s.Close()
			if err := reshard.DrainToMove(cmd.Context(), s, name, host); err != nil {
				return err
			}
			var config *cluster.Config
			if err := cluster.Edit(cmd.Context(), dir, cmd.OutOrStdout(), func(latest *cluster.Config) error {
				config = latest
				return m.move(cmd, config, host, name)
			}); err != nil {
				return err
			}
			if err := cluster.Announce(cmd.Context(), config); err != nil {
				return err
			}
			node, _ := config.Node(name)
			out := cmd.OutOrStdout()
			fmt.Fprintf(out, "%s is now at %s, and its old certificate is revoked.%s\n", name, node.Addr, config.CopyAdvice())
			sayRisks(out, config)
			fmt.Fprintf(out, "Unless %s shares this directory, give it the new keys:\n  %s\n", node.Host(),
				display.Command(os.Args[0], "bundle", "--dir", dir, "--name", name, "--out", "OUT"))
			fmt.Fprintf(out, "Unless picket up runs the node, start it there:\n  %s\n",
				display.Command(os.Args[0], "node", "--dir", dir, "--name", name))
			if node.URL != "" {
				fmt.Fprintf(out, "Its clients must call %s. If the old machine is out of your hands, "+
					"also run picket rotate secret, and picket rotate admin-key if it had that key.\n", node.URL)
				if advice := config.APICertificateAdvice(); advice != "" {
					fmt.Fprintln(out, advice)
				}
			}
			return nil
		},
	}
	dirFlag(cmd, &dir)
	cmd.Flags().StringVar(&name, "name", "", "the node (required)")
	cmd.Flags().StringVar(&host, "host", "", "its new host, as HOST or HOST=ZONE (required)")
	m.addFlags(cmd)
	requireFlags(cmd, "name", "host")
	return cmd
}

// A mover has what the operator has accepted and affirmed of some moves.
type mover struct {
	acceptRisk bool
	hostsOff   []string
}

func (m *mover) addFlags(cmd *cobra.Command) {
	acceptRiskFlag(cmd.Flags(), &m.acceptRisk)
	hostsOffFlag(cmd, &m.hostsOff)
}

// move checks the layout that all the moves would make, before the operator is asked anything. Call it within Edit.
func (m *mover) move(cmd *cobra.Command, config *cluster.Config, host string, names ...string) (err error) {
	planned := config.Clone()
	for _, name := range names {
		m.acceptRisksOf(planned, name)
		if planned, err = planned.Moved(name, host); err != nil {
			return err
		}
	}
	for _, name := range names {
		m.acceptRisksOf(config, name)
		old := config.OldMajority(cmd.Context(), name)
		if err := affirmOldMajority(cmd, old, m.hostsOff); err != nil {
			return fmt.Errorf("%s is not moved: %w", name, err)
		}
		if _, err := config.Move(name, host); err != nil {
			return err
		}
		if len(old) > 0 {
			config.AffirmOff(old)
			if err := config.Save(); err != nil {
				return err
			}
		}
	}
	return nil
}

func (m *mover) acceptRisksOf(config *cluster.Config, name string) {
	if node, ok := config.Node(name); ok && m.acceptRisk {
		config.AcceptRisksOf(node.Group())
	}
}

// affirmOldMajority returns nil if there are no such places, or the operator affirms that they are off.
func affirmOldMajority(cmd *cobra.Command, places []cluster.Place, hostsOff []string) error {
	if len(places) == 0 {
		return nil
	}
	old := backup.OldSide{}
	for _, place := range places {
		old[place.Host()] = append(old[place.Host()], place.Name+" at "+place.Addr)
	}
	fmt.Fprintf(cmd.OutOrStdout(), "With this move, most of a store's replicas have left their places, and these may "+
		"still be running, or start again. Cut off from the rest, they would acknowledge revocations "+
		"that the cluster never has.\n%s\n", old)
	return affirmOff(cmd.Context(), cmd, old.Hosts(), hostsOff)
}
