package main

import (
	"errors"
	"fmt"
	"strconv"

	"github.com/spf13/cobra"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/display"
)

const relationsHelp = `Objects and subjects are written TYPE:ID.

  OBJECT               RELATION   SUBJECT
  group                member     user or group
  doc or folder        viewer     user or group
  doc or folder        blocked    user or group (a wall: it beats every grant)
  doc or folder        parent     folder`

func grantCommand() *cobra.Command {
	return permissionCommand(&cobra.Command{
		Use:     "grant --dir DIR OBJECT RELATION SUBJECT",
		Short:   "Add a relationship, or set a level",
		Long:    "Add a relationship, or set a level. " + relationsHelp + "\n  user, doc or folder  level      0 to 255",
		Example: "  picket grant --dir DIR folder:claims viewer group:adjusters\n  picket grant --dir DIR user:ana level 2",
		Args:    cobra.ExactArgs(3),
	}, func(args []string) (*picketv1.PermissionChange, error) {
		if args[1] != "level" {
			return &picketv1.PermissionChange{Change: &picketv1.PermissionChange_Add{Add: relationshipOf(args)}}, nil
		}
		level, err := strconv.ParseUint(args[2], 10, 8)
		if err != nil {
			return nil, fmt.Errorf("the level %q is not a number from 0 to 255", args[2])
		}
		set := &picketv1.Level{Object: args[0], Level: new(uint32(level))}
		return &picketv1.PermissionChange{Change: &picketv1.PermissionChange_SetLevel{SetLevel: set}}, nil
	})
}

func revokeCommand() *cobra.Command {
	return permissionCommand(&cobra.Command{
		Use:     "revoke --dir DIR OBJECT RELATION SUBJECT",
		Short:   "Remove a relationship",
		Long:    "Remove a relationship. No search that starts after this returns can rely on it.\n" + relationsHelp,
		Example: "  picket revoke --dir DIR group:adjusters member user:ana",
		Args:    cobra.ExactArgs(3),
	}, func(args []string) (*picketv1.PermissionChange, error) {
		if args[1] == "level" {
			return nil, errors.New("a level is set, not revoked: picket grant OBJECT level N")
		}
		return &picketv1.PermissionChange{Change: &picketv1.PermissionChange_Remove{Remove: relationshipOf(args)}}, nil
	})
}

func suspendCommand() *cobra.Command {
	return permissionCommand(&cobra.Command{
		Use:   "suspend --dir DIR user:ID",
		Short: "Make a user see nothing, whatever their grants",
		Args:  cobra.ExactArgs(1),
	}, func(args []string) (*picketv1.PermissionChange, error) {
		return &picketv1.PermissionChange{Change: &picketv1.PermissionChange_Suspend{Suspend: args[0]}}, nil
	})
}

func resumeCommand() *cobra.Command {
	return permissionCommand(&cobra.Command{
		Use:   "resume --dir DIR user:ID",
		Short: "End a user's suspension",
		Args:  cobra.ExactArgs(1),
	}, func(args []string) (*picketv1.PermissionChange, error) {
		return &picketv1.PermissionChange{Change: &picketv1.PermissionChange_Resume{Resume: args[0]}}, nil
	})
}

func relationshipOf(args []string) *picketv1.Relationship {
	return &picketv1.Relationship{Object: args[0], Relation: args[1], Subject: args[2]}
}

// permissionCommand makes cmd write the one change that its arguments spell.
func permissionCommand(cmd *cobra.Command, parse func(args []string) (*picketv1.PermissionChange, error)) *cobra.Command {
	req := &picketv1.WritePermissionsRequest{}
	target := addClientFlags(cmd)
	cmd.Flags().BoolVar(&req.AllowUnknown, "allow-unknown", false, "accept a removal, wall or suspension that names something never seen before")
	asJSON := cmd.Flags().Bool("json", false, "print the API's response as JSON")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		change, err := parse(args)
		if err != nil {
			return err
		}
		c, err := target.dial()
		if err != nil {
			return err
		}
		req.Changes = []*picketv1.PermissionChange{change}
		saved, err := c.WritePermissions(cmd.Context(), req)
		switch {
		case err != nil:
			return err
		case *asJSON:
			return display.JSON(cmd.OutOrStdout(), saved)
		case saved.GetChanged()[0]:
			fmt.Fprintln(cmd.OutOrStdout(), "Saved. Token:", saved.GetToken())
		default:
			fmt.Fprintln(cmd.OutOrStdout(), "Nothing changed: it was already so. Token:", saved.GetToken())
		}
		return nil
	}
	return cmd
}
