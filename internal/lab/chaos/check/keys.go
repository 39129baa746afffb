package check

import (
	"slices"

	"connectrpc.com/connect"

	"larkmoor.example/picket/internal/lab/chaos/history"
)

// rights is the table in docs/reference/credentials.md, without admin, which may do everything.
var rights = map[string][]string{
	"search":      {"Search", "GetDocument"},
	"permissions": {"WritePermissions", "ListPermissions"},
	"documents":   {"PutDocuments", "RetractDocuments", "ListDocuments"},
	"audit":       {"Explain", "ListPermissions", "ListDocuments"},
}

// keys is what the record has said about credentials.
type keys struct {
	revocations map[string]*history.Event // by the key's name
	marks       map[string]*history.Event // the writes that were served or refused, by their mark
}

func newKeys() keys {
	return keys{revocations: map[string]*history.Event{}, marks: map[string]*history.Event{}}
}

func refusesKey(code connect.Code) bool {
	return code == connect.CodeUnauthenticated || code == connect.CodePermissionDenied
}

func (k keys) noteMark(e *history.Event) {
	if e.Key.Mark != "" && (e.Code == 0 || refusesKey(e.Code)) {
		k.marks[e.Key.Mark] = e
	}
}

func (c *Checker) judgeKeyUse(e *history.Event) {
	key := e.Key
	if e.Code != 0 && !refusesKey(e.Code) {
		if e.Code != connect.CodeAborted { // a listing's replica failed
			c.judgeCodes(e)
		}
		return
	}
	// A restored cluster knows the keys as they were when its backup was taken.
	createdBy, revokedBy, liveUntil := e.Start, e.Start, e.End
	if r := e.Restored; r != nil {
		createdBy = r.Began
		if !r.CaughtUp.Permissions {
			revokedBy, liveUntil = r.Began, r.Ended
		}
	}

	may := key.Scope == "admin" || slices.Contains(rights[key.Scope], key.Call)
	switch revocation := c.keys.revocations[key.Name]; {
	case revocation != nil && revocation.End < revokedBy:
		// A gateway may name the missing scope first: either way nothing is served.
		refused := e.Code == connect.CodeUnauthenticated || e.Code == connect.CodePermissionDenied && !may
		c.expect(KeyEnds, e, refused, "%s with the key %s got code %d, though it was revoked at %v",
			key.Call, key.Name, e.Code, revocation.End)
	case key.Created < createdBy && (revocation == nil || revocation.Start > liveUntil):
		c.expect(KeyEnds, e, e.Code != connect.CodeUnauthenticated,
			"%s refused the live key %s: %s", key.Call, key.Name, e.Message)
	}
	if e.Code != connect.CodeUnauthenticated {
		c.expect(KeyScope, e, (e.Code == 0) == may,
			"%s with the scope %s got code %d: %s", key.Call, key.Scope, e.Code, e.Message)
	}
}

// judgeMarks holds the marks in a listing against the outcomes of the calls that wrote them.
func (c *Checker) judgeMarks(listing *history.Event, listed map[string]bool) {
	for mark, write := range c.keys.marks {
		if write.End < listing.Start {
			c.expect(KeyWrites, listing, listed[mark] == (write.Code == 0),
				"the write of %s got code %d, but the store disagrees", mark, write.Code)
		}
	}
}
