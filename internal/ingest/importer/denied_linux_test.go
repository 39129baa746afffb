package importer_test

import (
	"os"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/ingest/importer"
)

// Two subfolders are closed to the import's account, and one has a document. All else is mirrored, and that document stays.
func TestAFolderThatCannotBeOpenedStopsNoOtherWork(t *testing.T) {
	s := newSite(t)
	for _, name := range []string{"gone", "kept", "closed/inner"} {
		s.write("share/"+name+".md", filepath.Base(name))
	}
	s.load("share")
	s.remove("share/gone.md")
	s.write("share/new.md", "new")
	s.write("share/private/diary.md", "diary")
	require.NoError(t, filepath.Walk(filepath.Dir(s.dir), func(name string, _ os.FileInfo, _ error) error { return os.Chmod(name, 0o755) }))
	for name, mode := range map[string]os.FileMode{"share/closed": 0o444, "share/private": 0} {
		require.NoError(t, os.Chmod(s.path(name), mode))
		t.Cleanup(func() { require.NoError(t, os.Chmod(s.path(name), 0o755)) })
	}

	// Root may open anything, so the thread that walks becomes nobody. It ends with its goroutine.
	var report *importer.Report
	done := make(chan error)
	go func() {
		runtime.LockOSThread()
		err := syscall.Setfsuid(65534)
		if err == nil {
			report, err = s.try(importer.Options{}, "share")
		}
		done <- err
	}()
	require.ErrorContains(t, <-done, "closed: permission to open it is denied")
	require.Contains(t, report.Warnings[0], "private")
	s.serves("share/kept.md kept", "share/new.md new", "share/closed/inner.md inner")
}
