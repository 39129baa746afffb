package faults

import (
	"fmt"
	"io"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/lab/chaos/history"
)

func TestACatchUpMayNameOnlyRealCorrections(t *testing.T) {
	old := &Rig{recorder: history.NewRecorder(io.Discard, history.Terms{}, func(*history.Event) {})}
	var now history.Time
	call := func(kind history.Kind, code connect.Code, req proto.Message) {
		encoded, err := proto.Marshal(req)
		require.NoError(t, err)
		now += 2
		old.recorder.Add(&history.Event{Kind: kind, Start: now, End: now + 1, Outcome: history.Outcome{Code: code}, Request: encoded})
	}
	retract := func(id string, chunks ...uint32) {
		call(history.Retract, 0, &picketv1.RetractDocumentsRequest{Retractions: []*picketv1.Retraction{{DocumentId: id, Chunks: chunks}}})
	}
	put := func(id string, reinstate bool, code connect.Code) {
		call(history.Put, code, &picketv1.PutDocumentsRequest{Documents: []*picketv1.Document{{Id: id, Reinstate: reinstate}}})
	}
	retract("in the backup")
	put("in the backup", true, 0)
	old.backup = &backup{}
	old.backup.Began = now + 2
	put("early", true, 0)
	for _, id := range []string{"corrected", "early", "plain", "refused"} {
		retract(id)
	}
	retract("part", 0)
	put("corrected", true, 0)
	put("plain", false, 0)
	put("refused", true, connect.CodeFailedPrecondition)
	put("part", true, 0)
	require.NoError(t, old.recorder.Close(nil))

	const complaint = "all that could be read is applied, but: these were retracted in one cluster and put in the other, " +
		"and are not served until they are put again with reinstate: \"corrected\",\n  %q; retract any that should stay so"
	for _, id := range []string{"corrected", "early", "plain", "refused", "part", "unknown", "in the backup"} {
		require.Equal(t, id == "corrected", old.namesOnlyCorrections(fmt.Errorf(complaint, id)), id)
	}
}
