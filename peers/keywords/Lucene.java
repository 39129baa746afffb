import java.io.*;
import java.nio.file.*;
import java.util.*;
import org.apache.lucene.analysis.*;
import org.apache.lucene.analysis.en.EnglishMinimalStemFilter;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.apache.lucene.analysis.util.CharTokenizer;
import org.apache.lucene.document.*;
import org.apache.lucene.index.*;
import org.apache.lucene.search.*;
import org.apache.lucene.search.similarities.BM25Similarity;
import org.apache.lucene.store.*;

/**
 * Lucene's side of BenchmarkLucene in internal/index/shard, which runs it.
 *
 * <p>"index DIR" makes one segment of the lines that it reads, in their order. "search DIR" reads a line for each search:
 * its limit, words and runs of rows, parted by tabs. It answers each with its nanoseconds and hits.
 */
public class Lucene {
  static final String FIELD = "text";

  static final Analyzer ANALYZER = new Analyzer() {
    protected TokenStreamComponents createComponents(String field) {
      Tokenizer words = CharTokenizer.fromTokenCharPredicate(c -> Character.isLetterOrDigit(c) || c == '-');
      return new TokenStreamComponents(words, new EnglishMinimalStemFilter(new LowerCaseFilter(words)));
    }
  };

  public static void main(String[] args) throws IOException {
    BufferedReader in = new BufferedReader(new InputStreamReader(System.in), 1 << 20);
    try (Directory dir = new MMapDirectory(Paths.get(args[1]))) {
      if (args[0].equals("index")) index(in, dir); else search(in, dir);
    }
  }

  static void index(BufferedReader in, Directory dir) throws IOException {
    LogMergePolicy inOrder = new LogByteSizeMergePolicy();
    inOrder.setNoCFSRatio(0);
    inOrder.setMergeFactor(100);
    IndexWriterConfig config = new IndexWriterConfig(ANALYZER).setRAMBufferSizeMB(400).setMergePolicy(inOrder).setUseCompoundFile(false);
    try (IndexWriter writer = new IndexWriter(dir, config)) {
      for (String line; (line = in.readLine()) != null; ) writer.addDocument(List.of(new TextField(FIELD, line, Field.Store.NO)));
      writer.forceMerge(1);
    }
  }

  static void search(BufferedReader in, Directory dir) throws IOException {
    IndexSearcher searcher = new IndexSearcher(DirectoryReader.open(dir));
    searcher.setQueryCache(null); // the filter is ready-made
    searcher.setSimilarity(new BM25Similarity(0.9f, 0.75f));
    for (String line; (line = in.readLine()) != null; ) {
      String[] fields = line.split("\t", -1);
      Query query = parse(fields[1]);
      int[] runs = fields[2].isBlank() ? new int[0] : Arrays.stream(fields[2].trim().split(" ")).mapToInt(Integer::parseInt).toArray();
      if (runs.length != 2 || runs[1] - runs[0] != searcher.getIndexReader().maxDoc()) {
        query = new BooleanQuery.Builder().add(query, BooleanClause.Occur.MUST).add(new Runs(runs), BooleanClause.Occur.FILTER).build();
      }
      long began = System.nanoTime();
      TopDocs top = searcher.search(query, new TopScoreDocCollectorManager(Integer.parseInt(fields[0]), 1)); // it needn't count the hits
      System.out.println((System.nanoTime() - began) + " " + top.scoreDocs.length);
    }
  }

  static Query parse(String text) throws IOException {
    List<String> words = new ArrayList<>();
    try (TokenStream tokens = ANALYZER.tokenStream(FIELD, text)) {
      CharTermAttribute term = tokens.addAttribute(CharTermAttribute.class);
      for (tokens.reset(); tokens.incrementToken(); ) words.add(term.toString());
      tokens.end();
    }
    if (text.startsWith("\"")) return new PhraseQuery(FIELD, words.toArray(new String[0]));
    BooleanQuery.Builder any = new BooleanQuery.Builder();
    for (String word : words) any.add(new TermQuery(new Term(FIELD, word)), BooleanClause.Occur.SHOULD);
    return any.build();
  }

  /** Runs matches the rows from each even number of its array up to the next. */
  static class Runs extends Query {
    final int[] runs;
    long rows;

    Runs(int[] runs) {
      this.runs = runs;
      for (int i = 0; i < runs.length; i += 2) rows += runs[i + 1] - runs[i];
    }

    public Weight createWeight(IndexSearcher searcher, ScoreMode mode, float boost) {
      return new ConstantScoreWeight(this, 0) {
        public boolean isCacheable(LeafReaderContext leaf) { return false; }

        public ScorerSupplier scorerSupplier(LeafReaderContext leaf) {
          return new DefaultScorerSupplier(new ConstantScoreScorer(0, mode, new Rows()));
        }
      };
    }

    class Rows extends DocIdSetIterator {
      int at, row = -1;

      public int docID() { return row; }
      public long cost() { return rows; }
      public int nextDoc() { return advance(row + 1); }
      public int docIDRunEnd() { return runs[at + 1]; }

      public int advance(int to) {
        while (at < runs.length && runs[at + 1] <= to) at += 2;
        return row = at == runs.length ? NO_MORE_DOCS : Math.max(to, runs[at]);
      }
    }

    public void visit(QueryVisitor visitor) { visitor.visitLeaf(this); }
    public String toString(String field) { return "runs"; }
    public boolean equals(Object other) { return other == this; }
    public int hashCode() { return System.identityHashCode(this); }
  }
}
