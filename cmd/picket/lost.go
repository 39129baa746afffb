package main

import (
	"cmp"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"larkmoor.example/picket/internal/admin/reshard"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/cluster/display"
	"larkmoor.example/picket/internal/operator"
)

func lostCommand() *cobra.Command {
	var dir, to string
	var m mover
	cmd := &cobra.Command{
		Use:   "lost --dir DIR HOST",
		Short: "Give up a host that is gone for good, so that the cluster stops waiting for it",
		Long: `Gives up a host that is gone for good, as after a power cut, and revokes its certificates.
Its gateways are retired, with whatever only they have seen and the ends of their audit trails.
Its other nodes are moved, and start with empty disks: on the host that --to names, or else on
a new machine with the old name. It refuses while any process on the host answers.`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			s, err := operator.Open(cmd.Context(), dir, cmd.OutOrStdout())
			if err != nil {
				return err
			}
			defer s.Close()
			var lost reshard.LostHost
			if err := s.Edit(cmd.Context(), func(config *cluster.Config) (err error) {
				if lost, err = reshard.FindLostHost(cmd.Context(), s, config, args[0]); err != nil {
					return err
				}
				if err := m.move(cmd, config, cmp.Or(to, lost.Host), cluster.Names(lost.ToMove)...); err != nil {
					return err
				}
				return lost.Retire(cmd.Context(), config) // last, since nothing undoes it
			}); err != nil {
				return err
			}
			sayLost(s, dir, lost, to == "")
			return nil
		},
	}
	dirFlag(cmd, &dir)
	cmd.Flags().StringVar(&to, "to", "", "the `host` that takes its nodes, as HOST or HOST=ZONE (default: a new machine with its name)")
	m.addFlags(cmd)
	return cmd
}

func sayLost(s *operator.Session, dir string, lost reshard.LostHost, inPlace bool) {
	config := s.Cluster.Config()
	s.Say("Gave up %s, and revoked its nodes' certificates.%s", lost.Host, config.CopyAdvice())
	if len(lost.ToRetire) > 0 {
		s.Say("Retired %s. Once the cluster serves, picket gateway add makes up for that.", strings.Join(cluster.Names(lost.ToRetire), ", "))
	}
	if len(lost.ToMove) > 0 {
		s.Say("Unless picket up runs them, start these, each with a new picket bundle if its host doesn't share this directory:")
	}
	for _, old := range lost.ToMove {
		node, _ := config.Node(old.Name)
		s.Say("  %s    # on %s", display.Command(os.Args[0], "node", "--dir", dir, "--name", node.Name), node.Host())
	}
	if len(lost.ToMove) > 0 && inPlace {
		s.Say("If no machine will have the name %s, run this again with --to.", lost.Host)
	}
	if len(lost.Spares) > 0 {
		s.Say("Once the cluster serves, remove %s with picket spare remove.", strings.Join(cluster.Names(lost.Spares), ", "))
	}
	if lost.HadSecret() {
		s.Say("The host held the gateways' secret. If you can't erase it, run picket rotate secret, and picket rotate admin-key if it had that key.")
		if advice := config.APICertificateAdvice(); advice != "" {
			s.Say("%s", advice)
		}
	}
	s.Say("Then: %s", display.Command(os.Args[0], "status", "--dir", dir, "--wait", "10m"))
}
