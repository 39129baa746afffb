package validate

import (
	"cmp"
	"errors"
	"strings"

	"google.golang.org/protobuf/proto"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/keys"
)

// These parts of a request are for picket connect alone.

func checkNoteSwaps(req *picketv1.WritePermissionsRequest) error {
	if len(req.GetNoteSwaps()) == 0 {
		return nil
	}
	return each("note_swaps", req.GetNoteSwaps(), func(swap *picketv1.NoteSwap) error {
		if !keys.IsConnectorsSource(req.GetSource()) || !strings.HasPrefix(swap.GetSource(), keys.ConnectSource+".") {
			return errors.New(`its source and the request's must be those of picket connect`)
		}
		if size := len(swap.GetNote()); size == 0 || size > maxSourceNote {
			return errors.New("it needs a note, of 1 MiB at most")
		}
		return cmp.Or(checkKnown(swap), Source(swap.GetSource()))
	})
}

// FollowsUser reports whether a change says that a user has another name now, or that a name has been taken.
func FollowsUser(change *picketv1.PermissionChange) bool {
	return strings.HasPrefix(change.GetCopyRestrictions().GetFrom(), "user:")
}

// checkChangeFrom is checkChange, but lets a connector copy a user.
func checkChangeFrom(source string, change *picketv1.PermissionChange) error {
	if !FollowsUser(change) || !keys.IsConnectorsSource(source) {
		return checkChange(change)
	}
	c := change.GetCopyRestrictions()
	plain := &picketv1.CopyRestrictions{From: c.From, To: c.To, Vacated: c.From != c.To, Refilled: c.From == c.To && c.Refilled}
	if !proto.Equal(change, &picketv1.PermissionChange{Source: keys.ByHand, Change: &picketv1.PermissionChange_CopyRestrictions{CopyRestrictions: plain}}) {
		return errors.New(`a user's copy has the source "hand", and is either vacated or from a name to itself`)
	}
	return cmp.Or(checkName("from", c.From, users), checkName("to", c.To, users))
}
