package store_test

import (
	"archive/zip"
	"io/fs"
	"log/slog"
	"math"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"larkmoor.example/picket/internal/schema/feedmoves"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/disk"
	"larkmoor.example/picket/internal/store/state"
	"larkmoor.example/picket/internal/store/versions"
)

// A replayed store has the records that an earlier release's log has left.
type replayed struct {
	*state.State
	t     *testing.T
	index uint64
}

func (r *replayed) apply(entry []byte) {
	r.index++
	_, err := r.Apply(versions.Machine{}, &wire.EntryID{Term: 1, Index: r.index}, entry)
	require.NoError(r.t, err)
}

func (r *replayed) view() *state.View {
	view, err := r.View()
	require.NoError(r.t, err)
	r.t.Cleanup(func() { view.Close() })
	return view
}

// upgradeTo reports false if the log has ended in the middle of a restore, which takes no step.
func (r *replayed) upgradeTo(protocol uint32) bool {
	send := func(command *wire.Command) {
		body, _ := command.MarshalVT()
		entry, _ := (&wire.LogEntry{Command: body, Protocol: protocol}).MarshalVT()
		r.apply(entry)
	}
	for send(&wire.Command{RaiseProtocol: protocol}); ; send(&wire.Command{Upgrade: true}) {
		needed, err := versions.Machine{}.NeedsUpgrade(r.view())
		if require.NoError(r.t, err); !needed {
			restoring, _ := r.view().Get([][]byte{keys.RestoringKey}, nil)
			return len(restoring) == 0
		}
	}
}

func (r *replayed) records() map[string]*wire.Version {
	ops, _, err := r.view().Scan(keys.Through(keys.Partitions-1), nil, math.MaxInt)
	require.NoError(r.t, err)
	all := map[string]*wire.Version{}
	for _, op := range ops {
		v := &wire.Version{}
		require.NoError(r.t, v.UnmarshalVT(op.Value))
		all[string(keys.Name(op.Key))] = v
	}
	return all
}

// Each log is brought to protocol 7, as its cluster would be, and then to 8. No document is served that wasn't, and only
// the ids that a feed has moved text from cease to be. One that keeps its text is a question.
func TestEndingTheOldIDsOfEarlierReleasesOpensNothing(t *testing.T) {
	t.Parallel()
	var withdrawn, listed, kept int
	for _, release := range []string{"0.1.2", "0.3.0", "0.3.1"} {
		archive, err := zip.OpenReader("testdata/logs-" + release + ".zip")
		require.NoError(t, err)
		defer archive.Close()
		for _, file := range archive.File {
			if !strings.HasPrefix(file.Name, "versions") {
				continue
			}
			t.Run(release+"/"+file.Name, func(t *testing.T) {
				s, err := state.Open(disk.Disk{FS: vfs.NewMem(), Dir: "/", Log: slog.New(slog.DiscardHandler)}, 0)
				require.NoError(t, err)
				t.Cleanup(func() { require.NoError(t, s.Close()) })
				r := &replayed{State: s, t: t}
				log, err := fs.ReadFile(archive, file.Name)
				for require.NoError(t, err); len(log) > 0; {
					entry, size := protowire.ConsumeBytes(log)
					r.apply(entry)
					log = log[size:]
				}
				if !r.upgradeTo(wire.LoadsProtocol) {
					return
				}
				before, tracer := r.records(), versions.NewTracer(r.view().Get)
				preview := tracer.PreviewEnding(tracer.EarlierOldIDs())
				r.upgradeTo(wire.RulesProtocol)
				var nowWithdrawn, nowListed []string
				for id, v := range r.records() {
					was := before[id]
					switch {
					case was == nil:
						require.True(t, v.Placeholder && v.Withdrawn, id)
					case was.Retracted:
						require.Equal(t, []bool{true, was.Withdrawn}, []bool{v.Retracted, v.Withdrawn}, id)
					case v.Retracted:
						nowWithdrawn = append(nowWithdrawn, id)
						require.True(t, v.Withdrawn && feedmoves.StandingOf(v).HasEnded(), id)
					case len(v.PresentIds) > 0:
						nowListed = append(nowListed, id)
						question, _ := r.view().Get([][]byte{keys.ProvisionalVersionKey(id)}, nil)
						require.Len(t, question, 1, id)
					default:
						require.Empty(t, was.PresentIds, id)
						require.False(t, feedmoves.StandingOf(v).HasEnded(), id)
						kept += int(min(v.LeftAt, 1))
					}
					if was != nil {
						require.Equal(t, []any{was.Content, was.Expires, was.RetractedChunks}, []any{v.Content, v.Expires, v.RetractedChunks}, id)
					}
				}
				for _, id := range append(nowWithdrawn, nowListed...) {
					require.NotEmpty(t, before[id].PresentIds, "%s was no old id", id)
				}
				require.ElementsMatch(t, nowWithdrawn, preview.Withdrawn)
				require.ElementsMatch(t, nowListed, preview.Listed)
				withdrawn, listed = withdrawn+len(nowWithdrawn), listed+len(nowListed)
			})
		}
	}
	t.Log(withdrawn, "withdrawn,", listed, "listed,", kept, "in service")
	require.Positive(t, min(withdrawn, listed, kept))
}
