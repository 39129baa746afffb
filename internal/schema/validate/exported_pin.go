package validate

import (
	"cmp"
	"errors"
	"regexp"
	"slices"
	"strings"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

const maxPinBytes = 64 << 10

// pinSource admits the sources that only the store gives, too.
var pinSource = regexp.MustCompile(`^[a-z0-9._:-]{1,64}$`)

var errDamagedPin = errors.New("exported_pin is damaged: take it from the pins of ListPermissions")

func checkExportedPin(req *picketv1.WritePermissionsRequest, change *picketv1.PermissionChange) error {
	if len(change.GetExportedPin()) > 0 && (req.GetLift() || Source(req.GetSource()) != nil) {
		return errors.New("exported_pin is for the rows of an export: name a feed as the request's source, and don't set lift")
	}
	return ExportedPin(change)
}

// ExportedPin checks a change's pin, if it has one.
func ExportedPin(change *picketv1.PermissionChange) error {
	encoded := change.GetExportedPin()
	if len(encoded) == 0 {
		return nil
	}
	relation := cmp.Or(change.GetAdd(), change.GetRemove()).GetRelation()
	isClearance, isParent := strings.HasPrefix(change.GetSetLevel().GetObject(), "user:"), relation == "parent" || relation == keys.ParentWalls
	if isLevel := change.GetSetLevel() != nil && !isClearance; isLevel || relation == keys.ViewerUntil || relation == keys.MemberUntil {
		return claimsBeneath(encoded, isLevel)
	}
	if !isClearance && !isParent && !slices.Contains([]string{"viewer", "member", keys.MemberWalls}, relation) {
		return errors.New("exported_pin is for a viewer, a member, a parent, a level or an end")
	}
	isTarget := func(target []byte) bool {
		return len(target) == 0 || isClearance && len(target) == 1 || isParent && checkName("a folder", "folder:"+string(target), []string{"folder"}) == nil
	}
	var pin wire.PermissionPin
	if len(encoded) > maxPinBytes || pin.UnmarshalVT(encoded) != nil ||
		slices.ContainsFunc(pin.Agreed, func(source string) bool { return !pinSource.MatchString(source) }) {
		return errDamagedPin
	}
	asked := map[string]bool{}
	for _, wish := range pin.Wishes {
		if !pinSource.MatchString(wish.Source) || asked[wish.Source] || wish.LeftBy != "" || !isTarget(wish.Target) || !isTarget(wish.Displaced) {
			return errDamagedPin
		}
		asked[wish.Source] = true
	}
	return nil
}

// claimsBeneath checks the exported pin of a document's or folder's level, or else of an end.
func claimsBeneath(encoded []byte, isLevel bool) error {
	var pin wire.PermissionPin
	if len(encoded) > maxPinBytes || pin.UnmarshalVT(encoded) != nil || pin.Closed || len(pin.Wishes) > 0 || len(pin.Beneath) == 0 {
		return errDamagedPin
	}
	size := len(keys.EndValue(1))
	if isLevel {
		size = 1
	}
	for _, claim := range pin.Beneath {
		if !pinSource.MatchString(claim.Source) || len(claim.Target) != size || keys.Strength(claim.Target) == 0 {
			return errDamagedPin
		}
	}
	return nil
}
