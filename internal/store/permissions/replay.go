package permissions

import (
	"bytes"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// replay applies a request as release 0.1.0 did, key for key. A replica may find such
// requests in its log after the upgrade, when the others have long applied them.
func replay(k *records, req *picketv1.WritePermissionsRequest) ([]byte, error) {
	var unknown []string
	result := wire.PermissionResult{Changed: make([]bool, len(req.Changes))}
	for i, change := range req.Changes {
		if !req.AllowUnknown {
			unknown = append(unknown, k.unseen(restrictedAtOnce(change))...)
		}
		result.Changed[i] = replayChange(k, change)
		if k.err != nil {
			return nil, k.err
		}
		guard(k.tx, change, result.Changed[i])
	}
	if err := errUnknown(unknown); err != nil {
		return nil, err
	}
	return result.MarshalVT()
}

func replayChange(k *records, change *picketv1.PermissionChange) (changed bool) {
	key, target, present := factOf(change)
	switch c := change.Change.(type) {
	case *picketv1.PermissionChange_Add:
		if c.Add.Relation == "parent" && !isDocument(c.Add.Object) && inside(k, c.Add.Subject, c.Add.Object) {
			k.fail(errCycle(c.Add.Object, c.Add.Subject))
		}
		k.mark(c.Add.Object)
		k.mark(c.Add.Subject)
	case *picketv1.PermissionChange_SetLevel:
		k.mark(c.SetLevel.Object)
	case *picketv1.PermissionChange_Suspend:
		k.mark(c.Suspend)
	}
	old, existed := k.get(key)
	same := existed && bytes.Equal(old, target)
	switch {
	case present:
		k.set(key, target)
		return !same
	case change.GetRemove() != nil && !same:
		return false
	}
	k.markDocument(k.parse(key, nil).Name())
	k.delete(key)
	return existed
}

// inside reports whether folder is the ancestor or lies below it.
func inside(k *records, folder, ancestor string) bool {
	if !k.known(ancestor) { // so nothing is below it, and a deep new tree needs no walks
		return folder == ancestor
	}
	for folder != ancestor {
		parent := k.single(folder, keys.Parent).Target
		if len(parent) == 0 {
			return false
		}
		folder = "folder:" + string(parent)
	}
	return true
}
