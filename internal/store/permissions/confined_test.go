package permissions_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/lab/permissionstest"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

func TestAConfinedKeySharesNothingThatHasMovedSinceItsCheck(t *testing.T) {
	s := permissionstest.New(t)
	write := func(relation, subject string) error {
		row := &picketv1.PermissionChange_Add{Add: &picketv1.Relationship{Object: "doc:hull", Relation: relation, Subject: subject}}
		_, err := s.WritePermissions(t.Context(), &picketv1.WritePermissionsRequest{Changes: []*picketv1.PermissionChange{{Change: row}}})
		return err
	}
	require.NoError(t, write("parent", "folder:marine"))
	s.Premises = []*wire.RawWrite_Entry{{
		Key: keys.FactKey("doc:hull", keys.Parent, ""), Expected: keys.FactValue([]byte("marine"), []string{keys.ByHand}),
	}}
	require.NoError(t, write("viewer", "user:ana"))
	require.NoError(t, write("parent", "folder:legal"))
	require.ErrorContains(t, write("viewer", "user:bo"), "has just moved")
}

func TestAConfinedKeyShedsOnlyItsOwnFoldersWalls(t *testing.T) {
	for _, byFolder := range []bool{false, true} {
		s := permissionstest.New(t)
		write := rowWriter(t, s)
		for _, row := range []string{
			"doc:marine/hull viewer user:ana", "doc:marine/hull viewer user:ben", "doc:marine/hull parent folder:marine/shut",
			"folder:marine/shut parent folder:marine", "folder:marine parent folder:legal",
			"folder:marine/shut blocked user:ana", "folder:legal blocked user:ben",
		} {
			require.NoError(t, write(row))
		}
		if s.OwnPrefixes = []string{"marine/"}; byFolder {
			s.OwnPrefixes, s.OwnFolders = nil, []string{"marine", "marine/open"}
		}
		require.NoError(t, write("doc:marine/hull parent folder:marine"))
		require.NoError(t, write("doc:marine/hull parent folder:marine/open"))
		require.True(t, s.Rules().Reads("user:ana", "doc:marine/hull", 0))
		require.False(t, s.Rules().Reads("user:ben", "doc:marine/hull", 0))
		require.ErrorContains(t, write("-doc:marine/hull blocked user:ben"), "folder:legal")

		s.OwnPrefixes, s.OwnFolders = nil, nil
		require.NoError(t, write("-doc:marine/hull blocked user:ben"))
		require.True(t, s.Rules().Reads("user:ben", "doc:marine/hull", 0))
	}
}

// rowWriter returns a function that writes a row by hand, or removes one that begins with a minus.
func rowWriter(t *testing.T, s *permissionstest.Store) func(row string) error {
	return func(row string) error {
		cells := strings.Fields(strings.TrimPrefix(row, "-"))
		r := &picketv1.Relationship{Object: cells[0], Relation: cells[1], Subject: cells[2]}
		change := &picketv1.PermissionChange{Change: &picketv1.PermissionChange_Add{Add: r}}
		switch {
		case row[0] == '-':
			change.Change = &picketv1.PermissionChange_Remove{Remove: r}
		case r.Relation == "level":
			change.Change = &picketv1.PermissionChange_SetLevel{SetLevel: &picketv1.Level{Object: r.Object, Level: new(uint32(r.Subject[0] - '0'))}}
		case r.Relation == "becomes" || r.Relation == "placed-as":
			change.Change = &picketv1.PermissionChange_CopyRestrictions{CopyRestrictions: &picketv1.CopyRestrictions{
				From: r.Object, To: r.Subject, Placed: r.Relation == "placed-as",
			}}
		}
		_, err := s.WritePermissions(t.Context(), &picketv1.WritePermissionsRequest{Changes: []*picketv1.PermissionChange{change}, AllowUnknown: true})
		return err
	}
}

func TestNoStepsOfAConfinedKeyShedAnothersRestriction(t *testing.T) {
	const leave = "doc:marine/hull parent folder:marine/open"
	const top, rise = "folder:marine/top", "doc:marine/hull parent folder:marine/top"
	for restriction, lifted := range map[string]string{
		"%s level 3": "%s level 0", "%s blocked user:ben": "-%s blocked user:ben", "%s requires group:sworn": "-%s requires group:sworn",
	} {
		put, lift := func(on string) string { return fmt.Sprintf(restriction, on) }, func(on string) string { return fmt.Sprintf(lifted, on) }
		for _, steps := range [][]string{
			{leave},
			{leave, "doc:marine/hull level 5", "doc:marine/hull level 0"},
			{put("doc:marine/hull"), leave},
			{"folder:marine level 5", leave, "doc:marine/hull level 0"},
			{put("folder:marine/open"), leave, lift("folder:marine/open")},
			{"folder:marine parent folder:marine/out", leave},
			{"folder:marine parent " + top, put(top), rise, lift(top)},
			{"folder:legal parent " + top, put(top), rise, lift(top)},
			{leave, "doc:marine/hull becomes doc:marine/keel"},
			{put("doc:marine/hull"), leave, "doc:marine/hull becomes doc:marine/keel"},
		} {
			s := permissionstest.New(t)
			write, doc := rowWriter(t, s), "doc:marine/hull"
			for _, row := range []string{doc + " parent folder:marine", "folder:marine parent folder:legal", put("folder:legal")} {
				require.NoError(t, write(row))
			}
			s.OwnPrefixes = []string{"marine/"}
			if _, renamed, ok := strings.Cut(steps[len(steps)-1], " becomes "); ok {
				doc = renamed
			}
			for _, row := range append(steps, lift(doc), doc+" viewer user:ben") {
				if err := write(row); err != nil {
					require.ErrorContains(t, err, "may not lift")
				}
			}
			assert.False(t, s.Rules().Reads("user:ben", doc, 0), "%s: %q", restriction, steps)

			s.OwnPrefixes = nil
			require.NoError(t, errors.Join(write(lift(doc)), write(doc+" level 0")))
			require.True(t, s.Rules().Reads("user:ben", doc, 0), "%s: %q", restriction, steps)
		}
	}
}

func TestAConfinedKeyLowersALevelAsFarAsItIsItsOwn(t *testing.T) {
	s := permissionstest.New(t)
	write := rowWriter(t, s)
	for _, row := range []string{"doc:marine/hull parent folder:marine", "folder:marine parent folder:legal", "folder:legal level 3", "folder:marine level 5"} {
		require.NoError(t, write(row))
	}
	s.OwnPrefixes = []string{"marine/"}
	require.NoError(t, write("doc:marine/hull parent folder:marine/open"))
	require.NoError(t, write("doc:marine/hull level 3"))
	require.ErrorContains(t, write("doc:marine/hull level 2"), "folder:legal")

	s.OwnPrefixes = nil
	require.NoError(t, write("doc:marine/hull level 0"))
	s.OwnPrefixes = []string{"marine/"}
	require.NoError(t, errors.Join(write("doc:marine/hull level 4"), write("doc:marine/hull level 0")))
}

func TestAConfinedKeyLowersOnlyItsOwnFoldersLevelAtANewID(t *testing.T) {
	for folder, isOwn := range map[string]bool{"folder:marine/shut": true, "folder:legal": false} {
		s := permissionstest.New(t)
		write := rowWriter(t, s)
		for _, row := range []string{"doc:marine/hull parent folder:marine/shut", "folder:marine/shut parent folder:legal", folder + " level 3"} {
			require.NoError(t, write(row))
		}
		s.OwnPrefixes = []string{"marine/"}
		require.NoError(t, write("doc:marine/keel parent folder:marine/open"))
		if !isOwn {
			require.NoError(t, write("folder:marine/open level 3")) // which the key could lower afterwards
		}
		require.NoError(t, write("doc:marine/hull placed-as doc:marine/keel"))
		if err := write("doc:marine/keel level 0"); isOwn {
			assert.NoError(t, err)
		} else {
			assert.ErrorContains(t, err, folder)
		}
	}
}

func TestAConfinedKeysFolderDoesNotExplainALevelKeptByAnEarlierProtocol(t *testing.T) {
	for doc, step := range map[string]string{"doc:marine/hull": "parent folder:marine/open", "doc:marine/keel": "placed-as doc:marine/keel"} {
		s := permissionstest.New(t)
		write := rowWriter(t, s)
		s.Protocol = 6
		for _, row := range []string{
			"doc:draft parent folder:legal", "folder:legal level 3", "doc:marine/hull parent folder:marine/shut", "doc:draft placed-as doc:marine/hull",
		} {
			require.NoError(t, write(row))
		}
		s.Protocol, s.OwnPrefixes = wire.Protocol, []string{"marine/"}
		require.NoError(t, errors.Join(write("folder:marine/shut level 3"), write("doc:marine/keel parent folder:marine/open"), write("doc:marine/hull "+step)))
		assert.ErrorContains(t, write(doc+" level 0"), "an earlier folder", step)
	}
}
