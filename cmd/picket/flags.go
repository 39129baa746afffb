package main

import (
	"errors"
	"os"

	"github.com/spf13/cobra"

	"larkmoor.example/picket/client"
)

const dirUsage = "the cluster's directory (required)"

func requireFlags(cmd *cobra.Command, names ...string) {
	for _, name := range names {
		cobra.CheckErr(cmd.MarkFlagRequired(name))
	}
}

// dirFlag adds the required flag --dir.
func dirFlag(cmd *cobra.Command, dir *string) {
	cmd.Flags().StringVar(dir, "dir", "", dirUsage)
	requireFlags(cmd, "dir")
}

// clientFlags say which cluster a command calls, and as whom.
type clientFlags struct {
	dir, caFile string
	urls        []string
}

func addClientFlags(cmd *cobra.Command) *clientFlags {
	f := &clientFlags{}
	cmd.Flags().StringVar(&f.dir, "dir", "", "the cluster's directory, for its gateways and admin key")
	cmd.Flags().StringSliceVar(&f.urls, "url", nil, "instead of --dir: gateways' URLs, called with the key in $PICKET_KEY")
	cmd.Flags().StringVar(&f.caFile, "ca-file", "", "with --url: the certificate to trust")
	cmd.MarkFlagsMutuallyExclusive("dir", "url")
	cmd.MarkFlagsMutuallyExclusive("dir", "ca-file")
	return f
}

// dial reads a key from the environment, because any user can read a command line.
func (f *clientFlags) dial() (*client.Client, error) {
	key := os.Getenv("PICKET_KEY")
	switch {
	case f.dir != "":
		return client.FromDir(f.dir)
	case len(f.urls) == 0:
		return nil, errors.New("name the cluster with --dir DIR, or with --url URL")
	case key == "":
		return nil, errors.New("--url needs a key in the environment variable PICKET_KEY")
	default:
		return client.New(client.Config{URLs: f.urls, Key: key, CAFile: f.caFile})
	}
}

func ignoreColumnFlag(cmd *cobra.Command, names *[]string) {
	cmd.Flags().StringArrayVar(names, "ignore-column", nil,
		"a column to pass over, as NAME, or as NAME=no-end if its dates and notes end nothing; repeat the flag for more")
}
