//go:build samba

package connect

import (
	"flag"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"larkmoor.example/picket/internal/lab/sambatest"
)

var (
	shareSize = flag.Int("files", 100_000, "how many files the benchmark's share has")
	isFlat    = flag.Bool("flat", false, "put them all in one folder")
)

// BenchmarkALargeShare has claims of 20 files in folders of 100. One claim in ten has readers of its own, and one file in a hundred has a deny.
// Run it with -benchtime 1x.
func BenchmarkALargeShare(b *testing.B) {
	c := company{sambatest.Start(b), map[string]string{}}
	for _, name := range users {
		c.sids[name] = c.AddUser(name)
	}
	s := newSite(b, c.Domain, sambatest.WindowsShare)
	// Descriptors are copied on the server's disk, which is far quicker than setting each.
	stored := func(rules string) []byte {
		s.write("sample.txt", letter, rules)
		value := make([]byte, 4096)
		n, err := unix.Getxattr(c.Path(s.share, "sample.txt"), "security.NTACL", value)
		require.NoError(b, err)
		return value[:n]
	}
	usual, private := stored("D:P(A;;0x1200a9;;;"+sambatest.DomainUsers+")"), make([][]byte, *shareSize/200+1)
	for i := range private {
		private[i] = stored(fmt.Sprintf("%s(A;;0x1200a9;;;%s-%d)", c.only("ben"), sambatest.SID, 5000+i))
	}
	denied := stored("D:P(D;;FA;;;" + c.sids["dee"] + ")(A;;0x1200a9;;;" + sambatest.DomainUsers + ")")
	require.NoError(b, s.admin.Remove("sample.txt"))
	nameOf := func(i int) (folder, name string) {
		folder = fmt.Sprintf("%d/CLM-%d", i/2000, i/20)
		if *isFlat {
			folder = "all/files"
		}
		return folder, fmt.Sprintf("%s/%d.txt", folder, i)
	}
	for i := range *shareSize {
		folder, name := nameOf(i)
		rules := usual
		if i/20%10 == 9 {
			rules = private[i/200]
		}
		if i == 0 || i%20 == 0 && !*isFlat {
			require.NoError(b, os.MkdirAll(c.Path(s.share, folder), 0o777))
			require.NoError(b, unix.Setxattr(c.Path(s.share, folder), "security.NTACL", rules, 0))
			require.NoError(b, unix.Setxattr(c.Path(s.share, folder, ".."), "security.NTACL", usual, 0))
		}
		if i%100 == 7 {
			rules = denied
		}
		text := fmt.Sprintf("Letter %d says that the adjuster found water in cellar %d. The bill for drying came to %d pounds.", i, i*7, i*13)
		require.NoError(b, os.WriteFile(c.Path(s.share, name), []byte(text), 0o666))
		require.NoError(b, unix.Setxattr(c.Path(s.share, name), "security.NTACL", rules, 0))
	}
	timed := func(what string, work func()) {
		began := time.Now()
		work()
		fmt.Printf("%s: %.1f s\n", what, time.Since(began).Seconds())
	}
	timed("first pass", func() { fmt.Println(s.pass().Counts) })
	for range 3 {
		timed("unchanged pass", func() { require.Zero(b, s.pass().Counts["read"]) })
	}
	_, edited := nameOf(1)
	s.write(edited, letter, "")
	timed("a pass after one edit", func() { fmt.Println(s.pass().Counts) })
	if !*isFlat {
		require.NoError(b, s.admin.Rename("1", "one"))
		timed("a pass after a folder of 2,000 files is renamed", func() { fmt.Println(s.pass().Counts) })
	}
	s.follow()
	for i := range 6 {
		_, name := nameOf(i * *shareSize / 1200 * 200)
		require.NotEmpty(b, s.served("ana", name))
		time.Sleep(time.Duration(i) * 3 * time.Second) // so that the denies meet every step of a pass
		s.admin.SetRules(name, "D:P(D;;FA;;;"+c.sids["ana"]+")(A;;0x1200a9;;;"+sambatest.DomainUsers+")")
		timed("a deny bites", func() {
			for s.served("ana", name) != "" {
				time.Sleep(50 * time.Millisecond)
			}
		})
	}
}
