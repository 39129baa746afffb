package audit

import (
	"errors"
	"slices"
	"strings"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// describePins gives a row for each revocation of a person's that has changed no fact, since a feed had dropped the row
// already. It keeps that feed from granting the row again, so it bears on access as any other does.
func describePins(change *wire.Change, ops []*wire.Op) (found []*picketv1.RecordedChange, _ error) {
	if !slices.Contains(strings.Split(change.Source, ","), keys.ByHand) {
		return nil, nil
	}
	isWritten := map[string]bool{}
	for _, op := range ops {
		isWritten[string(op.Key)] = true
	}
	for _, op := range ops {
		if keys.BucketOf(op.Key) != keys.Pinned || isWritten[string(keys.Name(op.Key))] {
			continue
		}
		var was, is wire.PermissionPin
		fact, err := keys.ParseFact(keys.Name(op.Key), nil)
		if err = errors.Join(err, was.UnmarshalVT(op.Old), is.UnmarshalVT(op.Value)); err != nil {
			return nil, err
		}
		if !closesToAll(&is) || closesToAll(&was) && lacking(&was) <= lacking(&is) {
			continue
		}
		c := &picketv1.RecordedChange{Action: actions[fact.Relation][1], Object: fact.Name(), Detail: "it was so already, and now no load may undo it"}
		switch fact.Relation {
		case keys.Viewer, keys.MemberOf:
			c.Object, c.Subject = fact.Relationship().Object, fact.Relationship().Subject
		case keys.Parent:
			c.Action = "place pinned"
		case keys.Level:
		default:
			continue
		}
		found = append(found, c)
	}
	return found, nil
}

func closesToAll(pin *wire.PermissionPin) bool {
	return pin.Closed && !pin.Reopened && len(pin.Agreed) == 0
}

// lacking counts the sources that are on their way to agreeing to a pin. A revocation starts their time again.
func lacking(pin *wire.PermissionPin) (sources int) {
	for _, wish := range pin.Wishes {
		if wish.LackedSince != 0 {
			sources++
		}
	}
	return sources
}
