package write

import (
	"fmt"
	"math/rand/v2"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/gateway/view"
	"larkmoor.example/picket/internal/schema/wire"
)

func openTraces(dir string) *traceQueue {
	q := &traceQueue{}
	q.open(dir)
	return q
}

// awaitSaves begins none itself.
func (q *traceQueue) awaitSaves() {
	q.fileMu.Lock()
	q.mu.Lock()
	next := q.nextSave
	q.mu.Unlock()
	if q.fileMu.Unlock(); next != nil {
		<-next.ended
	}
}

func TestTracesAreWrittenAndRetractionsAnsweredWhileTheDiskHangs(t *testing.T) {
	w := &write{Service: &Service{View: &view.View{}}, command: &wire.Command{}}
	q := &w.traces
	q.open(t.TempDir())
	require.NoError(t, os.Remove(q.path))
	require.NoError(t, syscall.Mkfifo(q.path, 0o600))
	answered := make(chan error, 1)
	retract := func() { answered <- w.leaveTrace(&wire.Point{}, make([]byte, 2<<20)) }
	go retract()
	unread, err := os.Open(q.path) // this returns once the save has begun, which the pipe has no room for
	require.NoError(t, err)
	for _, then := range []func(){retract, func() {}} {
		q.done(len(q.next(t.Context())))
		require.NoError(t, <-answered)
		var status wire.NodeStatus
		q.report(&status)
		require.False(t, status.OwesTraces)
		go then()
	}

	q.add([]byte("owed"))
	require.NoError(t, unread.Close())
	require.NoError(t, q.save())
	left, err := os.ReadFile(q.path)
	require.NoError(t, err)
	require.Equal(t, appendTraceRecord([]byte(traceFileFormat), []byte("owed")), left)
}

func TestSavedTracesOutlastTheProcessUntilTheyAreWritten(t *testing.T) {
	dir, random := t.TempDir(), rand.New(rand.NewPCG(1, 2))
	q, owed := openTraces(dir), map[string]bool{}
	for i := range 200 {
		switch trace := fmt.Append(nil, i); random.IntN(4) {
		case 0:
			q.add(trace)
		case 1:
			q.add(trace)
			require.NoError(t, q.save())
			owed[string(trace)] = true
		case 2:
			n := random.IntN(len(q.waiting) + 1)
			for _, written := range q.waiting[:n] {
				delete(owed, string(written.trace))
			}
			q.done(n)
			q.awaitSaves()
		default:
			wasEmpty, has := len(q.waiting) == 0, map[string]bool{}
			q = openTraces(dir)
			for _, waiting := range q.waiting {
				has[string(waiting.trace)] = true
			}
			require.Subset(t, has, owed)
			require.False(t, wasEmpty && len(has) > 0)
		}
	}
}

func TestARestartDuringASaveLosesNoSavedTrace(t *testing.T) {
	random, restartDir := rand.New(rand.NewPCG(3, 4)), t.TempDir()
	q, restartPath := openTraces(t.TempDir()), openTraces(restartDir).path
	var owed []string // the first of the waiting traces, whose saves have returned
	for i := range 60 {
		for j := range 1 + random.IntN(3) {
			q.add(fmt.Appendf(nil, "%d.%d", i, j))
		}
		// A process that is killed leaves the file as it is at that instant.
		left, saved := map[string]bool{}, make(chan error, 1)
		written := random.IntN(len(q.waiting) + 1)
		owed = owed[min(written, len(owed)):]
		go func() {
			q.done(written) // this may begin a save, which the next trace races with
			q.add(fmt.Append(nil, i))
			saved <- q.save()
		}()
		for isSaving := true; isSaving; {
			isSaving = len(saved) == 0
			file, err := os.ReadFile(q.path)
			require.NoError(t, err)
			left[string(file)] = true
		}
		require.NoError(t, <-saved)
		for file := range left {
			require.NoError(t, os.WriteFile(restartPath, []byte(file), 0o600))
			require.Subset(t, openTraces(restartDir).texts(), owed)
		}
		owed = q.texts()
	}
}

func (q *traceQueue) texts() (texts []string) {
	for _, waiting := range q.waiting {
		texts = append(texts, string(waiting.trace))
	}
	return texts
}

func TestTheFileOfTracesIsEmptiedAfterASaveHasFailed(t *testing.T) {
	dir := t.TempDir()
	q := openTraces(dir)
	q.add([]byte("trace"))
	require.NoError(t, os.Remove(q.path))
	require.Error(t, q.save())
	require.NoError(t, os.WriteFile(q.path, []byte(traceFileFormat+"\x05tr"), 0o600)) // as a full disk leaves it
	q.done(1)
	q.awaitSaves()
	left, err := os.ReadFile(q.path)
	require.NoError(t, err)
	require.Equal(t, traceFileFormat, string(left))
}

func TestTheQueueOfTracesIsBoundedAndOwnsUpToLosses(t *testing.T) {
	dir, trace := t.TempDir(), make([]byte, 1<<20)
	q := openTraces(dir)
	q.since = 1
	for range 2 * queuedTraceBytes / len(trace) {
		q.add(trace)
	}
	require.Greater(t, q.since, int64(1))
	require.NoError(t, q.save())
	q = openTraces(dir)
	require.Len(t, q.waiting, queuedTraceBytes/len(trace))
	file, err := os.Stat(q.path)
	require.NoError(t, err)
	require.Less(t, int(file.Size()), queuedTraceBytes+len(trace))

	q.since = 1
	require.NoError(t, q.save())
	require.Greater(t, openTraces(dir).since, int64(1), "a whole file may be an older copy")
	require.NoError(t, os.Truncate(q.path, 3<<19))
	q = openTraces(dir)
	require.Len(t, q.waiting, 1)
}
