package importer

import (
	"context"
	"crypto/rand"
	"maps"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/ingest/source"
	"larkmoor.example/picket/internal/text/metadata"
)

// A file's facts go with each put of it, but make no version: if nothing else differs, a patch brings them. So a file that
// is only touched, or gets another link, or was loaded by an earlier release, is not embedded again and keeps its citations.
// Such a patch is a touch: see keys.Edition.

// fileFacts is the part of a session that concerns those.
type fileFacts struct {
	link source.Link
	// factKeys is empty until the cluster's upgrade is finalized, since an earlier gateway would refuse them.
	factKeys []string
}

// isFinalized reports whether every gateway has protocol 8.
func (s *session) isFinalized(ctx context.Context) (bool, error) {
	resp, err := patiently(ctx, s.cluster.DescribeDocuments,
		&picketv1.DescribeDocumentsRequest{DocumentIds: []string{strings.TrimPrefix(s.anyDocument(), "doc:")}, Moves: true})
	return resp.GetTakesMoves(), err
}

// chooseFacts leaves a key to the front matter if --metadata names it.
func (s *session) chooseFacts(ctx context.Context, in *input, options Options) error {
	isFinalized, err := s.isFinalized(ctx)
	if s.link = options.Link; isFinalized {
		s.factKeys = slices.DeleteFunc(slices.Clone(metadata.FactKeys), func(key string) bool { return slices.Contains(options.Metadata, key) })
	} else if s.link != "" {
		in.warnings = append(in.warnings, "files get their links with the first import after picket upgrade finalize")
	}
	return err
}

// factsOf returns the patch that gives a text file's document the facts that it has, and takes away the others.
func (l *loader) factsOf(e entry) *picketv1.Patch {
	file := l.input.readings.byPath[e.at.File]
	patch := source.Facts(file.ID, file.Modified, l.link)
	maps.DeleteFunc(patch.Metadata, func(key, _ string) bool { return !slices.Contains(l.factKeys, key) })
	for _, key := range l.factKeys {
		if _, has := patch.Metadata[key]; !has && patch.MetadataLists[key] == nil {
			patch.Remove = append(patch.Remove, key)
		}
	}
	if !slices.Contains(l.factKeys, metadata.PathWords) {
		patch.MetadataLists = nil
	}
	return patch
}

func (l *loader) addFacts(e entry) {
	facts := l.factsOf(e)
	proto.Merge(e.doc, &picketv1.Document{Metadata: facts.Metadata, MetadataLists: facts.MetadataLists})
}

// patchFacts follows a put of text files. If it fails, the import goes on, and the next one sends those files again.
func (l *loader) patchFacts(ctx context.Context, entries []entry, outcomes []*picketv1.LoadOutcome) {
	req := &picketv1.PatchDocumentsRequest{RequestId: rand.Text(), Touches: true}
	for i, e := range entries {
		hasText := len(outcomes[i].GetHeldChunks()) < len(e.doc.GetChunks())
		if outcomes[i].GetKind() == picketv1.LoadOutcome_KIND_UNCHANGED && hasText {
			req.Patches = append(req.Patches, l.factsOf(e))
		}
	}
	if len(req.Patches) == 0 {
		return
	}
	// Each failure may have waited long for a shard that is down.
	var resp *picketv1.PatchDocumentsResponse
	var err error
	isTried := l.failedPatches.Load() < parallelPuts
	if isTried {
		resp, err = patiently(ctx, l.cluster.PatchDocuments, req)
		l.noteWrite(err)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if err != nil {
		l.failedPatches.Add(1)
		l.whyUnpatched = refusal.Message(err)
	}
	for i, patch := range req.Patches {
		if err != nil || !isTried {
			l.unpatched = append(l.unpatched, patch.DocumentId)
		} else if resp.GetVersions()[i] > 0 {
			l.report.Patched++
		}
	}
}
