package shard

import (
	"bufio"
	"bytes"
	"flag"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/text/keyword"
)

var luceneDir = flag.String("lucene", "", "a directory with Lucene's core and analysis-common jars, where BenchmarkLucene keeps its index")

// BenchmarkLucene times the typed workload in Lucene and in the shard, in turn. Lucene has the rows of the largest segment
// in the same order, and is handed the shard's plan as its filter, and the words that a long query keeps, both for free.
// The first two passes warm its compiler.
func BenchmarkLucene(b *testing.B) {
	if *luceneDir == "" {
		b.Skip("it needs -lucene")
	}
	c, s := openTyped(b)
	defer s.Close()
	v := s.acquire()
	defer v.release()
	if _, err := os.Stat(filepath.Join(*luceneDir, "index")); err != nil {
		c.indexInLucene(b, &v.parts[0])
	}
	searches, lines := make([]typedSearch, *typedQueries), make([][]byte, *typedQueries)
	for i := range searches {
		searches[i] = c.typedSearch(s, c.TypedQuery(*typedRun, uint64(i)), uint64(i))
		searches[i].req.Vector = nil
		lines[i] = lineForLucene(s, v, searches[i])
	}
	in, out, stop := startLucene(b, "search")
	defer stop()
	for pass := range 5 {
		times, hits := make([]time.Duration, len(lines)), 0
		for i, line := range lines {
			_, err := in.Write(line)
			require.NoError(b, err)
			var found int
			_, err = fmt.Fscanln(out, &times[i], &found)
			require.NoError(b, err)
			hits += found
		}
		fmt.Fprintf(b.Output(), "pass %d: Lucene, with %d hits\n", pass, hits)
		c.reportTyped(b, searches, times)
		fmt.Fprintf(b.Output(), "pass %d: Picket\n", pass)
		c.timeTyped(b, s, searches)
	}
}

func startLucene(b *testing.B, job string) (in io.Writer, out io.Reader, stop func()) {
	java := exec.CommandContext(b.Context(), "java", "-Xmx1500m", "--add-modules=jdk.incubator.vector", "--enable-native-access=ALL-UNNAMED",
		"-cp", filepath.Join(*luceneDir, "*"), "../../../peers/keywords/Lucene.java", job, filepath.Join(*luceneDir, "index"))
	java.Stderr = os.Stderr
	stdin, err := java.StdinPipe()
	require.NoError(b, err)
	stdout, err := java.StdoutPipe()
	require.NoError(b, err)
	require.NoError(b, java.Start())
	return stdin, bufio.NewReader(stdout), func() {
		require.NoError(b, stdin.Close())
		require.NoError(b, java.Wait())
	}
}

func (c *madeCorpus) indexInLucene(b *testing.B, p *part) {
	in, _, stop := startLucene(b, "index")
	defer stop()
	lines := bufio.NewWriterSize(in, 1<<16)
	for row := range uint32(p.Rows()) {
		title, text, _ := c.Text(p.ChunkAt(row))
		fmt.Fprintf(lines, "%s. %s\n", title, text)
	}
	require.NoError(b, lines.Flush())
}

func lineForLucene(s *Shard, v *view, t typedSearch) []byte {
	words := strings.Fields(t.Text)
	if scorer := keyword.DecodeScorer(t.req.Keywords.Query); !scorer.HasPhrases() {
		kept := map[keyword.Term]bool{}
		for _, term := range scorer.Terms {
			kept[term.Term] = true
		}
		words = slices.DeleteFunc(words, func(word string) bool {
			before := len(kept)
			for _, term := range keyword.Parse(word).Terms {
				delete(kept, term.Term)
			}
			return len(kept) == before
		})
	}
	var line bytes.Buffer
	fmt.Fprintf(&line, "%d\t%s\t", t.req.Limit, strings.Join(words, " "))
	q := newSearcher(s)
	q.start(v, t.req)
	q.part = &v.parts[0]
	for _, r := range q.plan() {
		fmt.Fprintf(&line, "%d %d ", r.Start, r.End)
	}
	return append(line.Bytes(), '\n')
}
