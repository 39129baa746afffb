package confine

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/gateway/credential"
)

// namesNothing has, for each message that a confined key may send, the fields that reach no document, folder or source.
// Any other field must be refused when it names another's, or be in confinedApart.
var namesNothing = map[string]string{
	"AskRequest":        "request_id",
	"AwaitIndexRequest": "at_least",
	"CheckNamesRequest": "with_longer",
	"Chunk":             "metadata text vector vector_of",
	"CopyRestrictions": "afresh anew declared ends_at from_version guessed keeps_links late moved_at named placed provisional " +
		"provisional_later refilled replaced_version shifted_version stays strict unchanged vacated will_stay",
	"DecodeTokenRequest":       "token",
	"DescribeAccessRequest":    "permissions_only",
	"DescribeDocumentsRequest": "make_sketches moves page whole_sketches with_marks with_traces",
	"Document": "based_on earlier_reading expected_version expires_at file_identity incomplete metadata " +
		"metadata_lists moved_at never_expires reinstate source_version stock_marks title",
	"FeedDate":                        "at export_at repeats_at replaced rows vouched",
	"Row":                             "kind source_version",
	"File":                            "guessed may_return source_version version",
	"HoldRequest":                     "reason request_id",
	"Level":                           "at_most level",
	"ListChangesAcrossUpgradeRequest": "page_token",
	"ListDocumentsRequest":            "filter page_token where",
	"ListPermissionsRequest":          "only_departures only_held only_notes page_token with_sources",
	"ListQuestionsRequest":            "totals_only unread",
	"Load": "copied_since_recorded history_digest moves_settled only_expiries only_moves patched_keys reinstate_through reinstate_unknown " +
		"reinstate_unknown_through reports_ended rerunnable restrictions_copied stale",
	"NoteSwap":                "expected note",
	"Patch":                   "expected_version metadata metadata_lists remove",
	"PatchDocumentsRequest":   "request_id touches",
	"PermissionChange":        "missing relayed exported_from exported_pin",
	"PutDocumentsRequest":     "based_on request_id",
	"Quotation":               "marks",
	"Relationship":            "never_ends relation until",
	"RetractDocumentsRequest": "request_id",
	"Retraction":              "chunks expected_version inherited",
	"SaveRootsRequest":        "request_id",
	"SetExpiryRequest":        "based_on expires_at never_expires request_id",
	"SourceHistory":           "expected",
	"Suspicion":               "chunks folder name reason traces waits",
	"Transfer":                "high_bits last_version left lost_at outright passages",
	"WithdrawFilesRequest":    "preview request_id stale",
	"WritePermissionsRequest": "allow_unknown authoritative based_on check_effect complete expected_source_note export_id exported keep_pins " +
		"keep_walls lift request_id source_note",
}

// confinedApart has the fields that are confined in another way. TestAConfinedKeyLearnsNothingOfOtherIDs sends them.
var confinedApart = map[string]string{
	// Serve takes others' ids out of these.
	"CheckNamesRequest":        "names",
	"DescribeAccessRequest":    "objects",
	"ListDocumentsRequest":     "document_ids",
	"DescribeDocumentsRequest": "document_ids changed_since",
	// These, and changed_since, are for imports of files.
	"Load":             "files",
	"SaveRootsRequest": "changes",
	// A departure only closes the object that takes it. A leaver's group is never a key's own.
	"Departures": "rules",
	"Taken":      "name",
	"Leaver":     "member",
	// The record of copies has a request, which is checked as one.
	"SourceHistory": "history",
}

// mayTell has the texts of answers that are passed on as they are. Any other must be left out when it names another's id.
var mayTell = map[string]string{
	// What somebody else has linked to the key's own ids: a folder above them, the other end of a move, or what has their text.
	"Move":                     "from to",
	"ObjectAccess":             "object parent viewers blocked limits revoked_viewers",
	"RecordedChange":           "subject action author detail source sources",
	"Relationship":             "subject relation",
	"StoredDocument":           "moved_to also_moved_to first_id skipped_by transfers content feeds",
	"Suspicion":                "giver taker folder name",
	"WritePermissionsResponse": "still_allowed",
	// These go by MayKnow, or answer only changed_since.
	"UnknownName":               "name similar",
	"DescribeDocumentsResponse": "removed_ids cursor",
	// These have no id.
	"CreateConsoleLinkResponse": "url",
	"GetEmbeddingResponse":      "model query_prefix passage_prefix",
	"HeldItem":                  "kept_out limits",
	"ListChangesResponse":       "snapshot lost",
	"PermissionChange":          "source exported_from exported_pin",
	"Question":                  "name",
	"Root":                      "host",
	"WhoAmIResponse":            "caller confinement scopes user",
}

// Each of these can stand for an id, an object or a source.
const own, anothers = "doc:own/x", "folder:anothers"

var confined = &credential.Caller{Confinement: &picketv1.Confinement{Prefixes: []string{"own/", "doc:own/"}, Source: own}}

// A path leads from a request to one of its fields, however deep.
type path []protoreflect.FieldDescriptor

func pathsIn(message protoreflect.MessageDescriptor, above path) (all []path) {
	for i := range message.Fields().Len() {
		field := message.Fields().Get(i)
		here := append(slices.Clone(above), field)
		switch inner := field.Message(); {
		case inner == nil || field.IsMap() || inner.ParentFile().Package() != "picket.v1":
			all = append(all, here)
		case !slices.ContainsFunc(above, func(f protoreflect.FieldDescriptor) bool { return f.Message() == inner }):
			all = append(all, pathsIn(inner, here)...)
		}
	}
	return all
}

func isListed(table map[string]string, field protoreflect.FieldDescriptor) bool {
	return slices.Contains(strings.Fields(table[string(field.Parent().Name())]), string(field.Name()))
}

// fill puts a text at the end of a path. The other texts on the way are the key's own.
func fill(message protoreflect.Message, to path, text string) {
	fields := message.Descriptor().Fields()
	for i := range fields.Len() {
		if f := fields.Get(i); f.Kind() == protoreflect.StringKind && !f.IsList() && !f.HasPresence() {
			message.Set(f, protoreflect.ValueOfString(own))
		}
	}
	if question, ok := message.Interface().(*picketv1.Question); ok && to[0].Name() != "held" { // one that holds nothing is left out
		question.Held = []*picketv1.HeldItem{{Object: own}}
	}
	if change, ok := message.Interface().(*picketv1.PermissionChange); ok { // one that changes nothing is refused
		change.Change = &picketv1.PermissionChange_Add{Add: &picketv1.Relationship{Object: own}}
	}
	switch field := to[0]; {
	case len(to) > 1 && field.IsList():
		fill(message.Mutable(field).List().AppendMutable().Message(), to[1:], text)
	case len(to) > 1:
		fill(message.Mutable(field).Message(), to[1:], text)
	case field.IsList():
		message.Mutable(field).List().Append(protoreflect.ValueOfString(text))
	default:
		message.Set(field, protoreflect.ValueOfString(text))
	}
}

// allowedCalls returns the methods that Check knows.
func allowedCalls(t *testing.T) (all []protoreflect.MethodDescriptor) {
	protoregistry.GlobalFiles.RangeFilesByPackage("picket.v1", func(file protoreflect.FileDescriptor) bool {
		for s := range file.Services().Len() {
			methods := file.Services().Get(s).Methods()
			for m := range methods.Len() {
				var n names
				if known := n.addRequest(empty(t, methods.Get(m).Input()).Interface()); known && !n.files {
					all = append(all, methods.Get(m))
				}
			}
		}
		return true
	})
	require.NotEmpty(t, all)
	return all
}

func empty(t *testing.T, of protoreflect.MessageDescriptor) protoreflect.Message {
	found, err := protoregistry.GlobalTypes.FindMessageByName(of.FullName())
	require.NoError(t, err)
	return found.New()
}

func TestEveryFieldOfARequestIsClassified(t *testing.T) {
	isClassified := func(f protoreflect.FieldDescriptor) bool {
		return isListed(namesNothing, f) || isListed(confinedApart, f)
	}
	for _, method := range allowedCalls(t) {
		for _, p := range pathsIn(method.Input(), nil) {
			if slices.ContainsFunc(p, isClassified) {
				continue
			}
			checkWith := func(text string) error {
				request := empty(t, method.Input())
				fill(request, p, text)
				return Check(confined, request.Interface())
			}
			if field := p[len(p)-1]; field.Kind() != protoreflect.StringKind || checkWith(own) != nil || checkWith(anothers) == nil {
				t.Errorf("%s in %s: confine it in names.go, or add it to namesNothing", field.FullName(), method.Name())
			}
		}
	}
}

type anyRequest struct {
	connect.AnyRequest
	message any
}

func (r anyRequest) Any() any { return r.message }

type anyResponse struct {
	connect.AnyResponse
	message any
}

func (r anyResponse) Any() any { return r.message }

func TestEveryTextOfAnAnswerIsClassified(t *testing.T) {
	isClassified := func(f protoreflect.FieldDescriptor) bool {
		return isListed(mayTell, f) || f.Name() == "token" || f.Name() == "next_page_token"
	}
	for _, method := range allowedCalls(t) {
		for _, p := range pathsIn(method.Output(), nil) {
			field := p[len(p)-1]
			if field.Kind() != protoreflect.StringKind || slices.ContainsFunc(p, isClassified) {
				continue
			}
			request, answer := empty(t, method.Input()), empty(t, method.Output())
			if hold, ok := request.Interface().(*picketv1.HoldRequest); ok {
				hold.DocumentId = own
			}
			fill(answer, p, anothers)
			next := func(context.Context, connect.AnyRequest) (connect.AnyResponse, error) {
				return anyResponse{message: answer.Interface()}, nil
			}
			told, err := Serve(credential.With(t.Context(), confined), anyRequest{message: request.Interface()}, next, token.NewCodec([]byte("secret")))
			if err != nil {
				require.NotContains(t, err.Error(), anothers)
			} else if strings.Contains(fmt.Sprint(told.Any()), anothers) {
				t.Errorf("%s in %s: leave it out in reads.go, or add it to mayTell", field.FullName(), method.Name())
			}
		}
	}
}
