package main

import (
	"fmt"
	"strings"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	"larkmoor.example/picket/client"
	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/cluster/display"
)

// dropType takes a type such as "user:" off an id that was written as grant spells it. An id may really begin
// so, and stays as it is if the cluster knows it, or if the key may not ask.
func dropType(cmd *cobra.Command, c *client.Client, kind string, id *string) error {
	bare, isTyped := strings.CutPrefix(*id, kind)
	if !isTyped || bare == "" {
		return nil
	}
	checked, err := c.CheckNames(cmd.Context(), &picketv1.CheckNamesRequest{Names: []string{kind + *id}})
	if connect.CodeOf(err) == connect.CodePermissionDenied {
		warn(cmd, fmt.Errorf("%q is taken as an id, in full; for the id %q, leave out %q", *id, bare, kind))
		return nil
	}
	if len(checked.GetUnknown()) > 0 {
		*id = bare
	}
	return err
}

// refuseUnknown keeps the answer about a misspelt name from passing for the truth about the right one.
func refuseUnknown(cmd *cobra.Command, c *client.Client, names ...string) error {
	checked, err := c.CheckNames(cmd.Context(), &picketv1.CheckNamesRequest{Names: names})
	switch unknown := checked.GetUnknown(); {
	case len(unknown) == 0:
		return err
	case unknown[0].Similar != "":
		return fmt.Errorf("nothing has ever named %q; %q is known", unknown[0].Name, unknown[0].Similar)
	default:
		return fmt.Errorf("nothing has ever named %q", unknown[0].Name)
	}
}

// warnOfUnknown is refuseUnknown for an answer that stands anyway. A key that may not check names gets no warning.
func warnOfUnknown(cmd *cobra.Command, c *client.Client, names ...string) {
	if err := refuseUnknown(cmd, c, names...); err != nil && connect.CodeOf(err) != connect.CodePermissionDenied {
		warn(cmd, err)
	}
}

func warn(cmd *cobra.Command, err error) {
	fmt.Fprintln(cmd.ErrOrStderr(), "Warning:", display.Safe(err.Error()))
}
