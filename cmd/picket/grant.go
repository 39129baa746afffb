package main

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/timestamppb"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/cluster/display"
	"larkmoor.example/picket/internal/ingest/dates"
	"larkmoor.example/picket/internal/ingest/rules"
	"larkmoor.example/picket/internal/schema/keys"
)

const relationsHelp = `Objects and subjects are written TYPE:ID.

  OBJECT               RELATION   SUBJECT
  group                member     user or group
  doc or folder        viewer     user or group
  doc or folder        blocked    user or group (a wall: it beats every grant)
  doc or folder        parent     folder
  doc or folder        requires   group (only its members may read, whatever else they are granted)
  doc or folder        inherit    false (the viewers above it don't count)`

func grantCommand() *cobra.Command {
	var end endFlags
	cmd := permissionCommand(&cobra.Command{
		Use:   "grant --dir DIR OBJECT RELATION SUBJECT",
		Short: "Add a relationship, or set a level",
		Long:  "Add a relationship, or set a level. " + relationsHelp + "\n  user, doc or folder  level      0 to 255",
		Example: "  picket grant --dir DIR folder:claims viewer group:adjusters\n  picket grant --dir DIR user:ana level 2\n" +
			"  picket grant --dir DIR group:adjusters member user:carl --until 2030-04-01",
		Args: cobra.ExactArgs(3),
	}, func(args []string) (*picketv1.PermissionChange, error) {
		if args[1] != "level" {
			r := relationshipOf(args)
			return &picketv1.PermissionChange{Change: &picketv1.PermissionChange_Add{Add: r}}, end.addTo(r)
		}
		if end.until != nil || end.never {
			return nil, errors.New("--until and --never-ends are for viewer and member only: a level lasts until it is set again")
		}
		level, err := strconv.ParseUint(args[2], 10, 8)
		if err != nil {
			return nil, fmt.Errorf("the level %q is not a number from 0 to 255", args[2])
		}
		set := &picketv1.Level{Object: args[0], Level: new(uint32(level))}
		return &picketv1.PermissionChange{Change: &picketv1.PermissionChange_SetLevel{SetLevel: set}}, nil
	})
	cmd.Flags().Func("until", "the `time` at which a viewer or member ends, such as 2030-04-01 (that day's start) or 2030-03-31T17:00:00Z",
		func(text string) error {
			end.until = &text
			return nil
		})
	cmd.Flags().BoolVar(&end.never, "never-ends", false, "clear the until of a viewer or member, which otherwise stays; needs the scope lift")
	cmd.MarkFlagsMutuallyExclusive("until", "never-ends")
	zoneFlag(cmd, &end.zone)
	return cmd
}

// endFlags say when a grant ends. An empty --until, as from an unset variable, is an error and not a grant for good.
type endFlags struct {
	until *string
	zone  *time.Location
	never bool
}

func (f *endFlags) addTo(r *picketv1.Relationship) error {
	if r.NeverEnds = f.never; f.until == nil {
		return nil
	}
	at, err := dates.Parse(*f.until, f.zone)
	if err != nil {
		return fmt.Errorf("--until: %w", err)
	}
	r.Until = timestamppb.New(at)
	return nil
}

func revokeCommand() *cobra.Command {
	return permissionCommand(&cobra.Command{
		Use:   "revoke --dir DIR OBJECT RELATION SUBJECT",
		Short: "Remove a relationship",
		Long: `Remove a relationship. No search that starts after this returns can rely on it.

What leaves a group or folder this way keeps the walls and level that it had there, until
picket lift ends them. If the subject still has access in another way, the command says so.

` + relationsHelp,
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
	cmd.Flags().BoolVar(&req.AllowUnknown, "allow-unknown", false,
		"accept a removal, wall, level, suspension or move that names something never seen before")
	asJSON := cmd.Flags().Bool("json", false, "print the API's response as JSON")
	preview := addPreviewFlags(cmd)
	cmd.MarkFlagsMutuallyExclusive("json", "preview")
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
		req.KeepWalls, req.CheckEffect = change.GetRemove() != nil, change.GetRemove() != nil || change.GetAdd() != nil
		if preview.wanted() {
			return preview.print(cmd, c, req)
		}
		if add := change.GetAdd(); add != nil && add.Relation != "blocked" && !keys.IsLimit(add.Relation) && !req.AllowUnknown {
			// The store refuses a misspelt wall, but a grant may be a newcomer's first.
			warnOfUnknown(cmd, c, add.Subject, add.Object)
		}
		saved, err := c.WritePermissions(cmd.Context(), req)
		switch {
		case err != nil:
			return err
		case *asJSON:
			return display.JSON(cmd.OutOrStdout(), saved)
		}
		return sayEffect(cmd, change, saved)
	}
	return cmd
}

func keepsItsEnd(added *picketv1.Relationship) bool {
	return (added.GetRelation() == "viewer" || added.GetRelation() == "member") && added.Until == nil && !added.NeverEnds
}

// sayEffect fails if a removal found nothing to remove, while its subject has access in another way.
func sayEffect(cmd *cobra.Command, change *picketv1.PermissionChange, saved *picketv1.WritePermissionsResponse) error {
	var ways []string
	for _, r := range saved.GetStillAllowed() {
		ways = append(ways, fmt.Sprintf("%q %s %q", r.GetObject(), r.GetRelation(), r.GetSubject()))
	}
	removed, state := change.GetRemove(), "can still read"
	if removed.GetRelation() == "member" {
		state = "is still in"
	}
	still := fmt.Sprintf("%q %s %q, through %s", removed.GetSubject(), state, removed.GetObject(), strings.Join(ways, ", "))
	switch {
	case saved.GetChanged()[0]:
		fmt.Fprintln(cmd.OutOrStdout(), "Saved. Token:", saved.GetToken())
	case len(ways) > 0:
		return fmt.Errorf("there was no such relationship, and %s; revoke that or the membership, or add a wall", still)
	case keepsItsEnd(change.GetAdd()):
		fmt.Fprintln(cmd.OutOrStdout(), "Nothing changed: that row was there already. If it has an until, that stays, even if it has passed: "+
			"give --until or --never-ends to renew it. Token:", saved.GetToken())
	default:
		fmt.Fprintln(cmd.OutOrStdout(), "Nothing changed: it was already so. Token:", saved.GetToken())
	}
	for _, name := range saved.GetUnknownNames() {
		fmt.Fprintf(cmd.OutOrStdout(), "%q had never been seen. The cluster is on hold, so picket release waits for a load to bring it.\n", name)
	}
	if len(ways) > 0 {
		fmt.Fprintln(cmd.OutOrStdout(), "But", still)
	}
	if saved.GetChanged()[0] && keepsItsEnd(change.GetAdd()) && saved.Until != nil {
		fmt.Fprintf(cmd.OutOrStdout(), "It keeps its end, and gives nothing from %s: give --until or --never-ends to renew it.\n",
			saved.Until.AsTime().Format(time.RFC3339))
	}
	if len(saved.GetHeld()) > 0 {
		fmt.Fprintln(cmd.OutOrStdout(),
			"That would also lift a wall or lower a level. Those stay, until picket lift applies these changes:")
	}
	for _, held := range saved.GetHeld() {
		wish, err := rules.WishOf(held)
		if err != nil {
			return err
		}
		fmt.Fprintln(cmd.OutOrStdout(), " ", wish.Step)
	}
	return nil
}
