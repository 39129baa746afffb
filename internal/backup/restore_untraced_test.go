package backup

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/operator"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/permissions"
)

// permit writes rows of the form "object relation subject" as a source. "-" begins a removal, and a fourth word is an end that has passed.
func (s *site) permit(source string, rows ...string) {
	req := &picketv1.WritePermissionsRequest{Source: source, AllowUnknown: true}
	for _, row := range rows {
		row, removes := strings.CutPrefix(row, "-")
		words := strings.Fields(row)
		r := &picketv1.Relationship{Object: words[0], Relation: words[1], Subject: words[2]}
		if len(words) > 3 {
			r.Until = timestamppb.New(movedOn(1))
		}
		change := &picketv1.PermissionChange{Change: &picketv1.PermissionChange_Add{Add: r}}
		if removes {
			change.Change = &picketv1.PermissionChange_Remove{Remove: r}
		}
		req.Changes = append(req.Changes, change)
	}
	s.edit(true, func() {
		_, err := s.permissions.WritePermissions(s.t.Context(), req)
		require.NoError(s.t, err)
	})
}

func (s *site) readers(doc string) (users []string) {
	for _, user := range []string{"ana", "ben", "carl", "dora"} {
		if s.permissions.Rules().Reads("user:"+user, "doc:"+doc, time.Now().UnixMicro()) {
			users = append(users, user)
		}
	}
	return users
}

// On a job's folder, Carl's grant has ended and Dora's is revoked. The backup has things on a shelf, and one in no folder.
// Nothing says which of them have come from the job. They then move on to a folder that all may read.
func TestNothingOfAnOldBackupMovesToSomeoneWhomAFolderKeptOut(t *testing.T) {
	old := newSite(t)
	old.permit("hr", "folder:job viewer user:carl ended", "folder:job viewer user:dora", "folder:shelf viewer user:ben",
		"folder:open viewer user:ana", "folder:open viewer user:ben", "folder:open viewer user:carl", "folder:open viewer user:dora",
		"folder:desk viewer user:carl", "folder:box parent folder:shelf", "doc:boxed parent folder:box", "doc:carls parent folder:desk",
		"doc:shelved parent folder:shelf", "doc:renamed parent folder:shelf", "doc:staying parent folder:shelf")
	old.permit("", "-folder:job viewer user:dora")
	_, _, err := old.versions.Commit(&wire.VersionCommand{Puts: []*wire.VersionCommand_Put{{Id: "unfiled", Version: &wire.Version{Content: 1}}}})
	require.NoError(t, err)
	here := old.restored()
	require.NoError(t, markRestored(t.Context(), here))

	here.permit("hr", "doc:staying parent folder:shelf", "doc:new parent folder:shelf")
	for _, placed := range []bool{false, true} {
		copied := &picketv1.CopyRestrictions{From: "doc:renamed", To: "doc:successor", Declared: true, Placed: placed}
		_, err = here.permissions.WritePermissions(t.Context(), &picketv1.WritePermissionsRequest{
			Source: "hr", AllowUnknown: true, Changes: []*picketv1.PermissionChange{{Change: &picketv1.PermissionChange_CopyRestrictions{CopyRestrictions: copied}}},
		})
		require.NoError(t, err)
		here.permit("hr", "doc:successor parent folder:open")
	}
	for _, thing := range []string{"doc:shelved", "folder:box", "doc:unfiled", "doc:carls", "doc:new"} {
		here.permit("hr", thing+" parent folder:open")
	}
	closed, everyone := []string{"shelved", "boxed", "unfiled", "successor"}, []string{"ana", "ben", "carl", "dora"}
	for _, doc := range closed {
		require.Equal(t, []string{"ana", "ben"}, here.readers(doc), doc)
	}
	require.Equal(t, []string{"ana", "ben", "carl"}, here.readers("carls"), "nobody loses")
	require.Equal(t, everyone, here.readers("new"))
	here.permit("hr", "folder:shelf viewer user:carl")
	require.Equal(t, []string{"ben", "carl"}, here.readers("staying"), "a grant is no move")

	here.permit("", "-folder:job departure user:carl", "-folder:job departure user:dora")
	require.NoError(t, markRestored(t.Context(), here), "a later release")
	here.permit("hr", "doc:staying parent folder:open")
	for _, doc := range append(closed, "staying") {
		require.Equal(t, everyone, here.readers(doc), doc)
	}
}

// Each case has the marks that a finalize had written when the backup was taken. There are more things than fit in one batch.
func TestABackupOfAnUnfinishedFinalizeIsUntraced(t *testing.T) {
	var filed []string
	for i := range batchRecords + 10 {
		filed = append(filed, fmt.Sprintf("doc:%d parent folder:shelf", i))
	}
	marks := []*wire.RawWrite_Entry{{Key: permissions.EarlierExclusionsKey, Value: []byte{1}}, {Key: permissions.UntracedMarkedKey, Value: []byte{1}}}
	for written, isUntraced := range []bool{false, true, false} {
		old := newSite(t)
		old.permit("hr", "folder:job viewer user:carl ended", "folder:open viewer user:carl")
		for rows := range slices.Chunk(filed, 1000) {
			old.permit("hr", rows...)
		}
		_, err := old.Write(t.Context(), token.Permissions, operator.Write{Entries: marks[:written]})
		require.NoError(t, err)
		here := old.restored()
		require.NoError(t, markIfUnfinished(t.Context(), here))
		records := here.records(token.Permissions)
		for i := range filed {
			require.Equal(t, isUntraced, records[string(permissions.UntracedKey(fmt.Sprint("doc:", i)))] != nil, "doc %d, %d marks", i, written)
		}
		here.permit("hr", "doc:0 parent folder:open")
		require.Equal(t, isUntraced, len(here.readers("0")) == 0)
	}
}
