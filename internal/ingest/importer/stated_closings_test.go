package importer_test

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/ingest/age"
	"larkmoor.example/picket/internal/ingest/importer"
)

// syncRulesAt syncs some rows as the source claims. The minute is as in a delivery.
func (s *site) syncRulesAt(minute int, options importer.SyncOptions, rows ...string) (*importer.SyncReport, error) {
	s.writeText("acl.csv", "object,relation,subject\n"+strings.Join(rows, "\n")+"\n")
	require.NoError(s.t, os.Chtimes(s.path("acl.csv"), time.Time{}, feedsBegin.Add(time.Duration(minute)*time.Minute)))
	options.Source = "claims"
	return importer.Sync(s.t.Context(), s, list(s.path("acl.csv")), options)
}

func (s *site) mustSyncRulesAt(minute int, rows ...string) {
	s.t.Helper()
	_, err := s.syncRulesAt(minute, importer.SyncOptions{}, rows...)
	require.NoError(s.t, err)
}

func membersOf(group string, count int) (rows []string) {
	for i := range count {
		rows = append(rows, fmt.Sprintf("group:%s,member,user:%[1]s%d", group, i))
	}
	return rows
}

func TestARefusedSyncAppliesWhatItStates(t *testing.T) {
	s, staff := newSite(t), append(list("doc:a,viewer,group:staff", "doc:a,viewer,group:temps", "doc:a,blocked,group:rivals"), membersOf("staff", 30)...)
	require.NoError(t, s.putByHand("a", false, "claim"))
	_, err := s.syncRulesAt(1, importer.SyncOptions{AllowUnknown: true}, append(membersOf("temps", 12), staff...)...)
	require.NoError(t, err)
	tonight := append(list("user:staff0,suspended,true", "doc:a,blocked,user:staff1", "group:rivals,member,user:staff2", "doc:a,viewer,user:joiner"), staff...)
	_, err = s.syncRulesAt(2, importer.SyncOptions{}, tonight...)
	require.ErrorContains(t, err, "--max-removals 12")
	require.NotContains(t, err.Error(), "written")
	readers := map[string]bool{"staff0": false, "staff1": false, "staff2": false, "staff3": true, "temps0": true, "joiner": false}
	for range 2 {
		for user, reads := range readers {
			require.Equal(t, reads, s.reads(user, "a"), user)
		}
		_, err = s.syncRulesAt(2, importer.SyncOptions{MaxRemovals: new(12)}, tonight...)
		require.NoError(t, err)
		readers["temps0"], readers["joiner"] = false, true
	}
}

func TestASyncSucceedsOnceAJoinerHasLeftAgain(t *testing.T) {
	s, staff := newSite(t), append(list("doc:a,viewer,group:staff"), membersOf("staff", 3)...)
	withTemp := append(list("group:staff,member,user:temp"), staff...)
	require.NoError(t, s.putByHand("a", false, "claim"))
	s.mustSyncRulesAt(1, staff...)
	s.mustSyncRulesAt(2, withTemp...)
	for night := range 3 {
		s.mustSyncRulesAt(3+night, staff...)
		require.False(t, s.reads("temp", "a"))
	}
	_, err := s.syncRulesAt(2, importer.SyncOptions{}, withTemp...)
	require.ErrorAs(t, err, new(*age.Error))
	require.False(t, s.reads("temp", "a"))
}

func TestAnEndedRestrictionIsNotPassedOverInSilence(t *testing.T) {
	for _, row := range list("user:staff0,suspended,true", "doc:a,blocked,user:staff0", "doc:a,level,2") {
		t.Run(row, func(t *testing.T) {
			s, staff := newSite(t), append(list("doc:a,viewer,group:staff"), membersOf("staff", 3)...)
			require.NoError(t, s.putByHand("a", false, "claim"))
			s.mustSyncRulesAt(1, staff...)
			s.mustSyncRulesAt(2, append(list(row), staff...)...)
			_, err := s.syncRulesAt(3, importer.SyncOptions{}, staff...)
			require.ErrorContains(t, err, "--as-of now")
			report, err := s.syncRulesAt(3, importer.SyncOptions{AsOf: time.Now()}, staff...)
			require.NoError(t, err)
			require.Contains(t, report.Held.String(), strings.Split(row, ",")[0])
			require.False(t, s.reads("staff0", "a"))
		})
	}
}

func TestTheRowInWhichAnExportIsCutClosesNothing(t *testing.T) {
	for _, row := range list("doc:a,blocked,user:staff12", "group:rivals,member,user:staff12", "doc:b,viewer_revoked,user:staff12") {
		t.Run(row, func(t *testing.T) {
			s, staff := newSite(t), append(list("doc:a,viewer,group:staff", "doc:a,blocked,group:rivals", "doc:b,viewer,user:staff1"), membersOf("staff", 13)...)
			require.NoError(t, s.putByHand("a", false, "claim"))
			require.NoError(t, s.putByHand("b", false, "memo"))
			s.mustSyncRulesAt(1, slices.Concat(staff, list(row, "group:rivals,member,user:zed"), membersOf("temps", 30))...)
			cut := slices.Concat(list("object,relation,subject", "user:staff2,suspended,true"), staff, list(strings.TrimSuffix(row, "2")))
			s.writeText("acl.csv", strings.Join(cut, "\n"))
			_, err := importer.Sync(t.Context(), s, list(s.path("acl.csv")), importer.SyncOptions{Source: "claims"})
			require.ErrorContains(t, err, "nothing was granted")
			require.True(t, s.reads("staff1", "a"))
			require.True(t, s.reads("staff1", "b"))
			require.False(t, s.reads("staff2", "a"), "the whole rows apply")
		})
	}
}

func TestAnEmptyFileOfPermissionsWithdrawsNoDocument(t *testing.T) {
	s, all := newSite(t), importer.SyncOptions{Source: "claims", MaxRemovals: new(100), Stdin: strings.NewReader("")}
	s.mustSyncRulesAt(1, "doc:a,viewer,user:ana")
	s.mustDeliver(exportAt(1, rowOf("a")))
	_, err := importer.Sync(t.Context(), s, list("-"), all)
	require.ErrorContains(t, err, "both permissions and documents")
	s.writeText("acl.csv", "")
	_, _ = importer.Sync(t.Context(), s, list(s.path("acl.csv")), all)
	s.serves("a a")
	s.writeText("claims.jsonl", "")
	_, err = importer.Sync(t.Context(), s, list(s.path("claims.jsonl")), all)
	require.NoError(t, err)
	s.serves()
}

func TestALineThatAnOldExpiryHidesIsListed(t *testing.T) {
	held := func(s *site, d delivery) []importer.HeldDocument {
		report, err := s.tryDelivery(d)
		require.NoError(t, err)
		return report.HeldDocuments
	}
	s, listed := newSite(t), []importer.HeldDocument{{ID: "a", ExpiryKept: true}}
	require.Empty(t, held(s, exportAt(1, `{"id": "a", "text": "Settled.", "expires_at": "2020-01-01"}`, rowOf("b"))))
	require.NoError(t, s.SetExpiry("b", new(int64(1))))
	for night := range 2 {
		require.Equal(t, listed, held(s, exportAt(2+night, textRow("a", "Reopened."), rowOf("b"))))
	}

	s = newSite(t)
	s.mustDeliver(batchAt(1, rowOf("a"), rowOf("duplicate")))
	require.NoError(t, s.SetExpiry("duplicate", new(int64(1))))
	require.Equal(t, listed, held(s, batchAt(2, `{"id": "a", "text": "Both.", "moved_from": ["a", "duplicate"], "moved_at": "2026-01-08T02:00:00Z"}`)))
}

// An outOfQuota is a site that can embed no text.
type outOfQuota struct{ *site }

func (s outOfQuota) PutDocuments(ctx context.Context, req *picketv1.PutDocumentsRequest) (*picketv1.PutDocumentsResponse, error) {
	if !req.GetLoad().GetOnlyExpiries() {
		return nil, refusal.New(connect.CodeFailedPrecondition, refusal.EmbeddingFailed, "no quota")
	}
	return s.site.PutDocuments(ctx, req)
}

func TestAnExpiryWaitsForNoEmbedding(t *testing.T) {
	s := newSite(t)
	s.mustPipe(rowOf("a"), textRow("b", "Stolen."))
	lines := textRow("a", "Edited.") + "\n" + `{"id": "b", "text": "Stolen.", "expires_at": "2020-01-01"}`
	_, err := importer.Sync(t.Context(), outOfQuota{s}, list("-"), importer.SyncOptions{Source: "claims", Stdin: strings.NewReader(lines)})
	require.ErrorContains(t, err, "no quota")
	require.NotNil(t, s.live()["b"].GetExpiresAt())
}

func TestALoadSaysThatNobodySeesADocumentOnlyIfSo(t *testing.T) {
	s := newSite(t)
	s.mustSyncRulesAt(1, "doc:a,viewer,user:ana", "doc:b,parent,folder:f", "folder:f,viewer,user:ana", "doc:c,parent,folder:empty")
	require.NotContains(t, s.mustPipe(rowOf("a"), rowOf("b")).String(), "Nobody sees")
	require.Contains(t, s.mustPipe(rowOf("a"), rowOf("b"), rowOf("c")).String(), `"c" has none`)
}

func TestALaterDeletionOfAnOldIDReachesItsDocument(t *testing.T) {
	const moved = `{"id": "new", "source_version": 2, "text": "claim", "moved_from": ["old"], "moved_at": "2026-01-08T02:00:00Z"}`
	deletion := func(version int) string {
		return fmt.Sprintf(`{"id": "old", "source_version": %d, "deleted": true}`, version)
	}
	for name, c := range map[string]struct {
		batches  []delivery
		isServed bool
	}{
		"later":              {[]delivery{batchAt(2, moved), batchAt(3, deletion(3))}, false},
		"by another feed":    {[]delivery{batchAt(2, moved), batchAt(3, deletion(3)).from("archive")}, false},
		"beside the move":    {[]delivery{batchAt(2, moved, deletion(3)), batchAt(3, moved, deletion(3))}, true},
		"as old as the move": {[]delivery{batchAt(2, moved), batchAt(3, deletion(2))}, true},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t)
			s.mustDeliver(batchAt(1, numberedRow("old", 1, "claim")))
			s.mustDeliver(c.batches...)
			require.Equal(t, c.isServed, s.live()["new"] != nil)
			s.mustDeliver(batchAt(4, moved))
			require.Equal(t, c.isServed, s.live()["new"] != nil)
		})
	}
}

func TestWhatTheDeletionOfAnOldIDRetractsIsListedAndCanBeReinstated(t *testing.T) {
	s := newSite(t)
	warnings := s.mustDeliver(batchAt(1, numberedRow("old", 1, "claim")),
		batchAt(2, `{"id": "new", "source_version": 2, "text": "claim", "moved_from": ["old"], "moved_at": "2026-01-08T02:00:00Z"}`),
		batchAt(3, `{"id": "old", "source_version": 3, "deleted": true}`))
	require.Contains(t, warnings, `"new"`)
	require.Contains(t, warnings, "--reinstate")
	s.serves()
	_, err := s.try(importer.Options{Source: "claims", Reinstate: true}, "claims-2.jsonl")
	require.NoError(t, err)
	s.serves("new claim")
	s.mustDeliver(batchAt(4, numberedRow("new", 4, "mended")))
	s.serves("new mended")
}
