package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"larkmoor.example/picket/client"
	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/gen/picket/v1/picketv1connect"
)

type credentials = picketv1connect.CredentialServiceClient

// withCredentials gives a command the client flags, and runs it against the credential service.
func withCredentials(cmd *cobra.Command, run func(service credentials, args []string) error) *cobra.Command {
	target := addClientFlags(cmd)
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		c, err := target.dial()
		if err != nil {
			return err
		}
		return run(client.Service(c, picketv1connect.NewCredentialServiceClient), args)
	}
	return cmd
}

func keyCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "key", Short: "Create, list, change and revoke named keys"}
	cmd.AddCommand(createKeyCommand(), listKeysCommand(), setScopesCommand(), revokeKeyCommand())
	return cmd
}

func createKeyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "create --dir DIR --scope SCOPE NAME", Short: "Make a key, and print its secret once",
		Example: "  picket key create --dir DIR --scope search assistant", Args: cobra.ExactArgs(1),
	}
	scopes := addScopeFlag(cmd)
	user := cmd.Flags().String("user", "", "let the key search only as this user")
	to := &picketv1.Confinement{}
	cmd.Flags().StringArrayVar(&to.Prefixes, "prefix", nil, "let it name only documents and folders whose ids begin with this; may be repeated")
	cmd.Flags().StringVar(&to.Source, "source", "", "with --prefix, the one source that it may load as (default NAME)")
	cmd.Flags().StringArrayVar(&to.Folders, "folder", nil, "with --scope search, let it see only what lies below this folder; may be repeated")
	return withCredentials(cmd, func(service credentials, args []string) error {
		if cmd.Flags().Changed("user") && (*user == "" || strings.HasPrefix(*user, "user:")) {
			return fmt.Errorf("--user %q must be a name, such as ana", *user)
		}
		if cmd.Flags().Changed("folder") && slices.ContainsFunc(*scopes, func(scope string) bool { return scope != "search" }) {
			return errors.New("--folder goes with --scope search alone. " +
				"A key that writes can't be confined to folders: give --prefix, with the beginning of its ids")
		}
		if outputGoesNowhere() {
			return fmt.Errorf("standard output is closed or is %s, and a key's secret is printed only once; no key was made", os.DevNull)
		}
		req := &picketv1.CreateKeyRequest{Name: args[0], Scopes: *scopes, User: *user, RequestId: rand.Text()}
		if slices.ContainsFunc([]string{"prefix", "source", "folder"}, cmd.Flags().Changed) {
			req.Confinement = to
		}
		made, err := service.CreateKey(cmd.Context(), req)
		if err != nil {
			return err
		}
		if req.Confinement != nil && !made.Confined {
			return revokeLostKey(cmd.Context(), service, req.Name, errors.New("the gateway's release can't confine a key"))
		}
		surviveClosedPipes()
		if _, err := fmt.Fprintln(cmd.OutOrStdout(), made.Secret); err != nil {
			return revokeLostKey(cmd.Context(), service, req.Name, err)
		}
		return nil
	})
}

// revokeLostKey ends a key whose secret could not be printed, or only in part, and returns the error that says so.
func revokeLostKey(ctx context.Context, service credentials, name string, cause error) error {
	outcome := "The key is revoked"
	if _, err := service.RevokeKey(context.WithoutCancel(ctx), &picketv1.RevokeKeyRequest{Name: name}); err != nil {
		outcome = fmt.Sprintf("Revoking the key failed too (%v), so run picket key revoke", err)
	}
	return fmt.Errorf("the secret of %q is lost: %w\n%s. Create another, under a new name", name, cause, outcome)
}

func addScopeFlag(cmd *cobra.Command) *[]string {
	scopes := cmd.Flags().StringSlice("scope", nil,
		"search, permissions, lift, connect, documents, audit, kept, watch or admin; may be repeated (required)")
	requireFlags(cmd, "scope")
	return scopes
}

func setScopesCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "set-scopes --dir DIR --scope SCOPE NAME", Short: "Replace a key's scopes, and keep its secret",
		Example: "  picket key set-scopes --dir DIR --scope permissions,lift legal", Args: cobra.ExactArgs(1),
	}
	scopes := addScopeFlag(cmd)
	return withCredentials(cmd, func(service credentials, args []string) error {
		saved, err := service.SetKeyScopes(cmd.Context(), &picketv1.SetKeyScopesRequest{Name: args[0], Scopes: *scopes})
		if err == nil {
			fmt.Fprintln(cmd.OutOrStdout(), "Saved. Token:", saved.Token)
		}
		return err
	})
}

func listKeysCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "list --dir DIR", Short: "List the keys, and the provider that staff sign in with", Args: cobra.NoArgs}
	return withCredentials(cmd, func(service credentials, _ []string) error {
		list, err := service.ListKeys(cmd.Context(), &picketv1.ListKeysRequest{})
		if err != nil {
			return err
		}
		table := tabwriter.NewWriter(cmd.OutOrStdout(), 0, 0, 2, ' ', 0)
		fmt.Fprintln(table, "NAME\tSCOPES\tCREATED\tSTATE")
		for _, key := range list.Keys {
			state := "live"
			if key.Revoked {
				state = "revoked"
			}
			rights := strings.Join(key.Scopes, ",")
			if key.User != "" {
				rights += fmt.Sprintf(" as %q", key.User)
			}
			if to := key.Confinement; to != nil && to.Source == "" {
				rights += fmt.Sprintf(" in the folders %q", to.Folders)
			} else if len(to.GetFolders()) > 0 {
				if !key.Revoked {
					state = "refused: replace it with a key that has --prefix"
				}
				rights += fmt.Sprintf(" in the folders %q, as the source %s", to.Folders, to.Source)
			} else if to != nil {
				rights += fmt.Sprintf(" for the prefixes %q, as the source %s", to.Prefixes, to.Source)
			}
			fmt.Fprintf(table, "%s\t%s\t%s\t%s\n", key.Name, rights, key.Created.AsTime().Format(time.RFC3339), state)
		}
		if s := list.SignIn; s != nil {
			fmt.Fprintf(table, "\nStaff sign in at %q, for the audience %q, as their claim %q.\n", s.Issuer, s.Audience, s.UserClaim)
			if len(s.Applications)+len(s.Resources)+len(s.Origins)+len(s.Scopes) > 0 {
				fmt.Fprintf(table, "Further audiences: %q. Resources: %q. Origins: %q. Scopes: %q.\n",
					s.Applications, s.Resources, s.Origins, s.Scopes)
			}
		}
		return table.Flush()
	})
}

func revokeKeyCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "revoke --dir DIR NAME", Short: "Revoke a key, at once and for good", Args: cobra.ExactArgs(1)}
	return withCredentials(cmd, func(service credentials, args []string) error {
		saved, err := service.RevokeKey(cmd.Context(), &picketv1.RevokeKeyRequest{Name: args[0]})
		if err == nil {
			fmt.Fprintln(cmd.OutOrStdout(), "Revoked. Token:", saved.Token)
		}
		return err
	})
}

func signInCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "sign-in --dir DIR --issuer URL --audience CLIENT", Short: "Let staff search as themselves with OIDC tokens", Args: cobra.NoArgs}
	settings := &picketv1.SignIn{}
	cmd.Flags().StringVar(&settings.Issuer, "issuer", "", "the provider's URL")
	audiences := cmd.Flags().StringArray("audience", nil, "the client id of an application; repeat for several")
	cmd.Flags().StringArrayVar(&settings.Resources, "resource", nil,
		"what access tokens may be issued for, besides a gateway's /mcp; repeat for several")
	cmd.Flags().StringArrayVar(&settings.Origins, "origin", nil, "a web origin whose pages may call; repeat for several")
	cmd.Flags().StringArrayVar(&settings.Scopes, "scope", nil,
		"a scope that assistants are told to ask the provider for, in place of openid; repeat for several")
	cmd.Flags().StringVar(&settings.UserClaim, "user-claim", "sub", "the claim that holds a user's id")
	off := cmd.Flags().Bool("off", false, "accept no more OIDC tokens")
	cmd.MarkFlagsRequiredTogether("issuer", "audience")
	cmd.MarkFlagsOneRequired("issuer", "off")
	cmd.MarkFlagsMutuallyExclusive("issuer", "off")
	return withCredentials(cmd, func(service credentials, _ []string) error {
		if *off {
			settings = nil
		} else {
			settings.Audience, settings.Applications = (*audiences)[0], (*audiences)[1:]
		}
		saved, err := service.SetSignIn(cmd.Context(), &picketv1.SetSignInRequest{SignIn: settings})
		if err == nil {
			fmt.Fprintln(cmd.OutOrStdout(), "Saved. Token:", saved.Token)
		}
		return err
	})
}
