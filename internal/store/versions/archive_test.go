package versions

import (
	"fmt"
	"log/slog"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/disk"
	"larkmoor.example/picket/internal/store/state"
	"larkmoor.example/picket/internal/text/fingerprint"
)

// An archive is a version store that keeps a copy of every version, and is written as gateways would.
type archive struct {
	t        *testing.T
	state    *state.State
	protocol uint32
	index    uint64
	written  int
}

func newArchive(t *testing.T) *archive {
	s, err := state.Open(disk.Disk{FS: vfs.NewMem(), Dir: "/", Log: slog.New(slog.DiscardHandler)}, 0)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, s.Close()) })
	return &archive{t: t, state: s, protocol: wire.Protocol}
}

// newEarlierArchive has the entries of release 0.3.1.
func newEarlierArchive(t *testing.T) *archive {
	a := newArchive(t)
	a.protocol = wire.LoadsProtocol
	return a
}

func (a *archive) log(c *wire.Command) error {
	command, _ := c.MarshalVT()
	entry, _ := (&wire.LogEntry{Command: command, Protocol: a.protocol}).MarshalVT()
	a.index++
	effect, err := a.state.Apply(Machine{}, &wire.EntryID{Term: 1, Index: a.index}, entry)
	require.NoError(a.t, err)
	return effect.Rejection
}

func (a *archive) try(c *wire.VersionCommand) error {
	body, _ := c.MarshalVT()
	return a.log(&wire.Command{Body: body})
}

func (a *archive) apply(c *wire.VersionCommand) {
	a.t.Helper()
	require.NoError(a.t, a.try(c))
}

func (a *archive) view(read func(*state.View)) {
	view, err := a.state.View()
	require.NoError(a.t, err)
	defer view.Close()
	read(view)
}

// upgrade returns how many steps it took.
func (a *archive) upgrade() (steps int) {
	for needed := false; ; steps++ {
		a.view(func(view *state.View) {
			var err error
			needed, err = Machine{}.NeedsUpgrade(view)
			require.NoError(a.t, err)
		})
		if !needed {
			return steps
		}
		require.NoError(a.t, a.log(&wire.Command{Upgrade: true}))
	}
}

func (a *archive) read(key []byte, into interface{ UnmarshalVT([]byte) error }) {
	a.view(func(view *state.View) {
		found, err := view.Get([][]byte{key}, nil)
		require.NoError(a.t, err)
		for _, op := range found {
			require.NoError(a.t, into.UnmarshalVT(op.Value))
		}
	})
}

func (a *archive) record(id string) *wire.Version {
	v := &wire.Version{}
	a.read(keys.VersionKey(id), v)
	return v
}

// text returns some sentences that have no word in common with any others.
func (a *archive) text(sentences int) (text []string) {
	for range sentences {
		a.written++
		text = append(text, fmt.Sprintf("Alpha%[1]dx beta%[1]dx gamma%[1]dx delta%[1]dx.", a.written))
	}
	return text
}

func chunksOf(text []string) (chunks []*picketv1.Chunk) {
	for _, sentence := range text {
		chunks = append(chunks, &picketv1.Chunk{Text: sentence})
	}
	return chunks
}

func fileVersion(text []string, firstID string) *wire.Version {
	return &wire.Version{Origin: wire.Version_ORIGIN_FILE, Sketch: fingerprint.Record(chunksOf(text)), FirstId: firstID}
}

// file puts a file, which is made from some others.
func (a *archive) file(id string, text []string, madeFrom ...string) {
	a.t.Helper()
	put := &wire.VersionCommand_Put{Id: id, Version: fileVersion(text, "")}
	if a.protocol == wire.Protocol {
		put.MadeFrom = madeFrom
	}
	a.load(put, text)
}

// feed puts a feed's document, which has had some other ids.
func (a *archive) feed(id string, text []string, movedFrom ...string) {
	a.t.Helper()
	a.load(&wire.VersionCommand_Put{Id: id, Version: &wire.Version{Origin: wire.Version_ORIGIN_NAMED}, MovedFrom: movedFrom}, text)
}

func (a *archive) load(put *wire.VersionCommand_Put, text []string) {
	a.t.Helper()
	put.Version.Content, put.Version.Chunks = a.index+1, uint32(len(text))
	put.Version.Digest = fingerprint.Digest(&picketv1.Document{Chunks: chunksOf(text)})
	put.WholeRecord, put.Reinstate = true, true
	kept := plainPut(keys.CopyID(put.Id, a.record(put.Id).Number+1))
	kept.CopyOf = &wire.VersionCommand_CopyOf{Id: put.Id, Put: new(uint32(0))}
	cmd := &wire.VersionCommand{Puts: []*wire.VersionCommand_Put{put, kept}}
	if a.protocol >= wire.RulesProtocol {
		for _, from := range put.MovedFrom {
			cmd.Moves = append(cmd.Moves, &wire.VersionCommand_FeedMove{From: from, To: put.Id})
		}
		put.Inherits, put.MovedFrom = append(put.Inherits, put.MovedFrom...), nil
	}
	if a.try(cmd) != nil {
		put.Kept = true
		a.apply(cmd)
	}
}

func (a *archive) leaving(id string, guessed bool, to ...string) *wire.VersionCommand_Withdraw {
	file := &wire.VersionCommand_Withdraw{Id: id, Number: a.record(id).Number, Guessed: guessed}
	if len(to) > 0 {
		file.MovedTo, file.AlsoMovedTo = to[0], to[1:]
	}
	return file
}

func (a *archive) withdraw(files ...*wire.VersionCommand_Withdraw) {
	a.t.Helper()
	a.apply(&wire.VersionCommand{Withdrawals: files})
}

func (a *archive) rename(from, to string, text []string) {
	a.t.Helper()
	a.withdraw(a.leaving(from, false, to))
	a.file(to, text, from)
}

func (a *archive) transfer(from, to string, text []string) {
	a.t.Helper()
	_, passages := fingerprint.Outline(chunksOf(text))
	a.apply(&wire.VersionCommand{Notes: []*wire.VersionCommand_Note{{Id: from, Transfer: &wire.Transfer{To: to, Passages: passages}}}})
}

func retractionOf(id string, chunks ...uint32) *wire.VersionCommand {
	return &wire.VersionCommand{Retracts: []*wire.VersionCommand_Retract{{Id: id, Chunks: chunks}}}
}

func holdOf(id string) *wire.VersionCommand {
	return &wire.VersionCommand{Retention: &wire.VersionCommand_Retention{Id: id, Hold: &wire.HoldRecord{Reason: "matter"}}}
}

func purgeOf(id string) *wire.VersionCommand {
	cmd := retractionOf(id)
	cmd.Retention = &wire.VersionCommand_Retention{Id: id, Purge: &wire.PurgeRecord{Time: 1}}
	return cmd
}

// answering returns a purge that erases some documents too, and spares others.
func answering(id string, also, spare []string) *wire.VersionCommand {
	cmd := purgeOf(id)
	cmd.Also, cmd.Spare = also, spare
	return cmd
}

// doubtedBy returns the documents that a purge must be told about.
func (a *archive) doubtedBy(id string) (ids []string) {
	a.t.Helper()
	_, _, err := a.effectOf(purgeOf(id))
	if err == nil {
		return nil
	}
	list, _, found := strings.Cut(err.Error(), " may have text of ")
	require.True(a.t, found, err)
	for _, quoted := range regexp.MustCompile(`"(.*?)"`).FindAllStringSubmatch(list, -1) {
		ids = append(ids, quoted[1])
	}
	return ids
}

// effectOf changes nothing. It returns the served documents that a command would write, and the copies that it would drop.
func (a *archive) effectOf(cmd *wire.VersionCommand) (served, dropped []string, refusal error) {
	body, _ := cmd.MarshalVT()
	var ops []*wire.Op
	a.view(func(view *state.View) { ops, _, refusal = view.DryRun(Machine{}, body) })
	for _, op := range ops {
		if id := string(keys.Name(op.Key)); op.Deleted {
			dropped = append(dropped, id)
		} else if !a.record(id).Retracted {
			served = append(served, id)
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(served))), dropped, refusal
}

// reach is effectOf for a command that must succeed.
func (a *archive) reach(cmd *wire.VersionCommand) []string {
	a.t.Helper()
	served, _, err := a.effectOf(cmd)
	require.NoError(a.t, err)
	return served
}

func (a *archive) isKept(id string, number uint64) bool {
	return a.record(keys.CopyID(id, number)).Number > 0
}
