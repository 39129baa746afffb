package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"larkmoor.example/picket/client"
	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/gen/picket/v1/picketv1connect"
	"larkmoor.example/picket/internal/base/release"
	"larkmoor.example/picket/internal/gateway/adapters/mcp"
)

func mcpCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "mcp --url URL",
		Short: "Serve search, get and check to an assistant, over standard input and output",
		Args:  cobra.NoArgs,
	}
	target := addClientFlags(cmd)
	user := cmd.Flags().String("user", "", "whom the assistant acts for, if the credential names nobody")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		c, err := target.dial()
		if err != nil {
			return err
		}
		if err := dropType(cmd, c, "user:", user); err != nil {
			return err
		}
		credentials := client.Service(c, picketv1connect.NewCredentialServiceClient)
		who, err := credentials.WhoAmI(cmd.Context(), &picketv1.WhoAmIRequest{})
		switch {
		case err != nil:
			return err
		case who.User == "" && *user == "":
			return fmt.Errorf("%s names no user: pass --user, or use a key from picket key create --user", who.Caller)
		case who.User != "" && *user != "" && who.User != *user:
			return fmt.Errorf("%s may not ask as %q", who.Caller, *user)
		}
		err = mcp.ServeLines(cmd.Context(), mcp.NewServer(c, *user, release.Version()), cmd.InOrStdin(), cmd.OutOrStdout())
		if errors.Is(err, context.Canceled) {
			return nil
		}
		return err
	}
	return cmd
}
