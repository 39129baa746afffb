package confine

import (
	"context"
	"maps"
	"slices"
	"strings"

	"connectrpc.com/connect"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/gateway/credential"
	"larkmoor.example/picket/internal/schema/keys"
)

// Serve runs a confined key's call, unless Check refuses it. Others' ids are taken out of a read before it runs, so that
// neither its errors nor its time tell of them, and out of every answer.
func Serve(ctx context.Context, req connect.AnyRequest, next connect.UnaryFunc, tokens token.Codec) (connect.AnyResponse, error) {
	who := credential.Of(ctx)
	if err := Check(who, req.Any()); err != nil {
		return nil, err
	}
	s := scope{who.Confinement}
	run := func() (connect.AnyResponse, error) { return next(ctx, req) }
	var resp connect.AnyResponse
	var err error
	switch asked := req.Any().(type) {
	case *picketv1.CheckNamesRequest:
		return s.checkNames(asked, run)
	case *picketv1.DescribeAccessRequest:
		return s.describeAccess(asked, run)
	case *picketv1.ListQuestionsRequest:
		return s.listQuestions(asked, run)
	case *picketv1.ListRootsRequest:
		return s.listRoots(asked, run)
	case *picketv1.DescribeDocumentsRequest:
		if s.leavesNone(&asked.DocumentIds) {
			return s.describeNone(asked, run)
		}
		resp, err = run()
	case *picketv1.ListDocumentsRequest:
		if s.leavesNone(&asked.DocumentIds) {
			return connect.NewResponse(&picketv1.ListDocumentsResponse{}), nil
		}
		resp, err = withSealedPages(tokens, &asked.PageToken, run)
	case *picketv1.ListPermissionsRequest:
		if resp, err = withSealedPages(tokens, &asked.PageToken, run); err == nil {
			err = s.withholdDepartures(resp.Any().(*picketv1.ListPermissionsResponse))
		}
	default:
		resp, err = run()
	}
	if err != nil {
		return nil, err
	}
	s.narrow(resp.Any())
	return resp, nil
}

// A call runs the request, with whatever has been changed in it.
type call func() (connect.AnyResponse, error)

// leavesNone takes others' documents out of a request's list, and reports whether those were all that it had.
func (s scope) leavesNone(ids *[]string) bool {
	had := len(*ids)
	*ids = s.ownIDs(*ids)
	return had > 0 && len(*ids) == 0
}

// describeNone asks about one of the key's own ids, since an answer without documents still says what the store supports.
func (s scope) describeNone(req *picketv1.DescribeDocumentsRequest, run call) (connect.AnyResponse, error) {
	req.DocumentIds = []string{s.Prefixes[0]}
	resp, err := run()
	if err != nil {
		return nil, err
	}
	told := resp.Any().(*picketv1.DescribeDocumentsResponse)
	told.Documents, told.Moves = nil, nil
	return resp, nil
}

// narrow leaves in the records of the key's own ids what others have linked to them: a parent, or the other end of a move.
func (s scope) narrow(answer any) {
	switch told := answer.(type) {
	case *picketv1.ListDocumentsResponse:
		told.Documents = s.ownDocuments(told.Documents)
	case *picketv1.DescribeDocumentsResponse:
		told.Documents = s.ownDocuments(told.Documents)
		slices.SortFunc(told.Documents, func(a, b *picketv1.StoredDocument) int { return strings.Compare(a.Id, b.Id) })
		told.OtherDocuments = s.ownIDs(told.OtherDocuments)
		told.Moves = keep(told.Moves, func(move *picketv1.Move) bool { return s.has("doc:"+move.From) || s.has("doc:"+move.To) })
	case *picketv1.RetractDocumentsResponse:
		told.OtherDocuments = s.ownIDs(told.OtherDocuments)
	case *picketv1.WritePermissionsResponse:
		told.Held, told.UnknownNames = keep(told.Held, s.hasHeld), keep(told.UnknownNames, s.has)
	case *picketv1.ListPermissionsResponse:
		s.narrowPermissions(told)
	case *picketv1.ListChangesResponse:
		told.Changes = keep(told.Changes, func(c *picketv1.RecordedChange) bool { return s.has(c.Object) })
	}
}

func (s scope) ownDocuments(all []*picketv1.StoredDocument) []*picketv1.StoredDocument {
	own := keep(all, func(doc *picketv1.StoredDocument) bool { return s.has("doc:" + doc.Id) })
	for _, doc := range own {
		doc.LeadsTo = s.ownIDs(doc.LeadsTo)
	}
	return own
}

// hasRow includes the members of the temporary walls of the key's own loads. sources are joined by commas.
func (s scope) hasRow(row *picketv1.PermissionChange, sources string) bool {
	object := objectOf(row)
	return s.has(object) || strings.HasPrefix(object, keys.HoldPrefix) && slices.Contains(strings.Split(sources, ","), s.Source)
}

func (s scope) hasChange(row *picketv1.PermissionChange) bool { return s.hasRow(row, row.GetSource()) }

func (s scope) hasHeld(held *picketv1.HeldChange) bool { return s.hasChange(held.Change) }

func (s scope) narrowPermissions(page *picketv1.ListPermissionsResponse) {
	rows, sources := page.Permissions, page.Sources
	page.Permissions, page.Sources = nil, nil
	for i, row := range rows {
		switch {
		case len(sources) == 0 && s.hasRow(row, ""):
			page.Permissions = append(page.Permissions, row)
		case len(sources) > 0 && s.hasRow(row, sources[i]):
			page.Permissions, page.Sources = append(page.Permissions, row), append(page.Sources, sources[i])
		}
	}
	page.Held, page.Pinned, page.Revoked = keep(page.Held, s.hasHeld), keep(page.Pinned, s.hasChange), keep(page.Revoked, s.hasChange)
	page.Pins = keep(page.Pins, s.hasChange)
	maps.DeleteFunc(page.SourceNotes, func(source string, _ []byte) bool { return source != s.Source })
}

// withholdDepartures refuses a listing that would need any, since they name others' folders and viewers.
func (s scope) withholdDepartures(page *picketv1.ListPermissionsResponse) error {
	for _, taken := range page.Departures.GetTaken() {
		if s.has(taken.Object) {
			return deny("%q has a departure, which only a key that isn't confined can export", taken.Object)
		}
	}
	page.Departures = nil
	return nil
}

// checkNames calls others' ids unknown. The service itself suggests only names that pass MayKnow.
func (s scope) checkNames(req *picketv1.CheckNamesRequest, run call) (_ connect.AnyResponse, err error) {
	others := slices.DeleteFunc(slices.Clone(req.Names), s.mayKnow)
	req.Names = keep(req.Names, s.mayKnow)
	var resp connect.AnyResponse = connect.NewResponse(&picketv1.CheckNamesResponse{})
	if len(req.Names) > 0 || len(others) == 0 {
		if resp, err = run(); err != nil {
			return nil, err
		}
	}
	told := resp.Any().(*picketv1.CheckNamesResponse)
	for _, name := range others {
		told.Unknown = append(told.Unknown, &picketv1.UnknownName{Name: name})
	}
	return resp, nil
}

// describeAccess tells only the viewers of others' folders above the key's own ids. They read the key's documents, so a load
// in steps must know them to keep them out of what it moves.
func (s scope) describeAccess(req *picketv1.DescribeAccessRequest, run call) (_ connect.AnyResponse, err error) {
	others := slices.DeleteFunc(slices.Clone(req.Objects), s.mayKnow)
	req.Objects = keep(req.Objects, s.mayKnow)
	var resp connect.AnyResponse = connect.NewResponse(&picketv1.DescribeAccessResponse{})
	if len(req.Objects) > 0 || len(others) == 0 {
		if resp, err = run(); err != nil {
			return nil, err
		}
	}
	told, listed := resp.Any().(*picketv1.DescribeAccessResponse), map[string]bool{}
	for i, o := range told.Objects {
		if !s.has(o.Object) {
			told.Objects[i] = &picketv1.ObjectAccess{Object: o.Object, Parent: o.Parent, Viewers: o.Viewers, Outside: true}
			listed[o.Object] = true
		}
	}
	for _, name := range others {
		if !listed[name] {
			told.Objects, listed[name] = append(told.Objects, &picketv1.ObjectAccess{Object: name, Outside: true}), true
		}
	}
	return resp, nil
}

// listQuestions lists only those between the key's own ids. It leaves out the states, which serve to answer them.
func (s scope) listQuestions(req *picketv1.ListQuestionsRequest, run call) (connect.AnyResponse, error) {
	totalsOnly := req.TotalsOnly
	req.TotalsOnly = false
	resp, err := run()
	if err != nil {
		return nil, err
	}
	own := &picketv1.ListQuestionsResponse{}
	for _, q := range resp.Any().(*picketv1.ListQuestionsResponse).Questions {
		q.Held, q.State = keep(q.Held, func(item *picketv1.HeldItem) bool { return s.has(item.Object) }), ""
		if len(q.Held) == 0 || !s.has(q.Giver) {
			continue
		}
		for _, item := range q.Held {
			item.PassedTo, item.State = keep(item.PassedTo, s.has), ""
			item.Contents = nil // those serve to answer too
		}
		own.Total++
		if own.Total == 1 {
			own.Oldest = q.Opened
		}
		if !totalsOnly {
			own.Questions = append(own.Questions, q)
		}
	}
	return connect.NewResponse(own), nil
}

func (s scope) listRoots(req *picketv1.ListRootsRequest, run call) (connect.AnyResponse, error) {
	resp, err := run()
	if err != nil {
		return nil, err
	}
	told := resp.Any().(*picketv1.ListRootsResponse)
	told.Roots = keep(told.Roots, func(root *picketv1.Root) bool { return s.has("folder:" + root.Name) })
	if keys.SourceOfRoster(req.Source) != s.Source { // the record of copies, which all loads share
		told.History = nil
	}
	return resp, nil
}
