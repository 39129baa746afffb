// Package questionstest serves the real review queue over the two stores in memory.
package questionstest

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"strings"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/gateway/write/questions"
	"larkmoor.example/picket/internal/lab/loadingtest"
	"larkmoor.example/picket/internal/lab/permissionstest"
	"larkmoor.example/picket/internal/schema/feedmoves"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// A Queue is a picketv1connect.ReviewServiceClient.
type Queue struct {
	questions.Service
	// Caller names the credential of the next calls.
	Caller string
	// BeforeAnswer, if set, runs before each store gets an answer, and may fail it.
	BeforeAnswer func(token.Store) error
}

// New returns the queue of a pair of stores. Its caller has the scope lift unless permissions.NoLift is set.
func New(permissions *permissionstest.Store, versions *loadingtest.Store) *Queue {
	q := &Queue{}
	q.Backend = backend{q, permissions, versions}
	return q
}

type backend struct {
	queue       *Queue
	permissions *permissionstest.Store
	versions    *loadingtest.Store
}

func (b backend) Scan(_ context.Context, of token.Store, buckets keys.Set, visit func(*wire.Op) error) (err error) {
	scan := b.versions.Keys
	if of == token.Permissions {
		scan = b.permissions.Keys
	}
	for _, op := range scan(buckets) {
		err = errors.Join(err, visit(op))
	}
	return err
}

func (b backend) Get(ctx context.Context, of token.Store, req *wire.GetRequest) ([]*wire.Op, error) {
	if of == token.Permissions {
		return slices.DeleteFunc(b.permissions.Keys(nil), func(op *wire.Op) bool {
			return !slices.ContainsFunc(req.Keys, func(key []byte) bool { return bytes.Equal(key, op.Key) }) &&
				!slices.ContainsFunc(req.Prefixes, func(prefix []byte) bool { return bytes.HasPrefix(op.Key, prefix) })
		}), nil
	}
	resp, err := b.versions.Backend.Read(ctx, req)
	return resp.GetOps(), err
}

func (b backend) Ask(_ context.Context, _ *picketv1.AskRequest, cmd *wire.VersionCommand) (string, *wire.VersionResult, error) {
	return b.versions.Commit(cmd)
}

func (b backend) Answer(_ context.Context, to token.Store, _ *picketv1.AnswerQuestionRequest, answer *wire.Answer) (string, error) {
	if b.queue.BeforeAnswer != nil {
		if err := b.queue.BeforeAnswer(to); err != nil {
			return "", err
		}
	}
	if to == token.Permissions {
		return "p", b.permissions.Answer(answer)
	}
	saved, _, err := b.versions.Commit(&wire.VersionCommand{Answer: answer})
	return saved, err
}

func (b backend) Restrict(ctx context.Context, copies []*picketv1.CopyRestrictions) error {
	_, err := b.permissions.WritePermissions(ctx, &picketv1.WritePermissionsRequest{
		Changes: slices.Concat(feedmoves.Writes(copies)...), Source: keys.DefaultSource, AllowUnknown: true, KeepPins: true,
	})
	return err
}

func (b backend) Swap(_ context.Context, key, old, value []byte) {
	swap := &wire.RawWrite_Entry{Key: key, Value: value, Expected: append([]byte{}, old...)}
	_, _, _ = b.versions.Commit(&wire.VersionCommand{Raw: &wire.RawWrite{Entries: []*wire.RawWrite_Entry{swap}}})
}

func (b backend) Caller(context.Context) string { return b.queue.Caller }

func (b backend) MayLift(context.Context) bool { return !b.permissions.NoLift }

// FetchDocuments returns every document, whichever are asked for.
func (b backend) FetchDocuments(ctx context.Context, _ *picketv1.FetchDocumentsRequest) (*picketv1.FetchDocumentsResponse, error) {
	all, err := b.versions.ListDocuments(ctx, nil)
	return &picketv1.FetchDocumentsResponse{Documents: all.GetDocuments()}, err
}

// EachIn visits retracted documents too.
func (b backend) EachIn(_ context.Context, folders []string, visit func(doc, folder string)) error {
	parents := map[string]string{}
	for _, op := range b.permissions.Keys(nil) {
		if fact, err := keys.ParseFact(op.Key, op.Value); err == nil && fact.Relation == keys.Parent {
			parents[fact.Name()] = string(fact.Target)
		}
	}
	for object, folder := range parents {
		doc, isDocument := strings.CutPrefix(object, "doc:")
		for ; isDocument && folder != ""; folder = parents["folder:"+folder] {
			if slices.Contains(folders, folder) {
				visit(doc, folder)
			}
		}
	}
	return nil
}
