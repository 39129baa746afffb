// FAISS on long vectors: one thread, one query a call, the top ten by inner product among some runs of rows.
//
//   bench DIR/SET DIMENSIONS RECALL      reads lines "INDEX USER [EFFORT REFINE]"
//
// A line without settings is tuned: the quickest that reach the recall on every kind of question. It is timed on the same
// questions, which favours FAISS. INDEX is [pcaN-]LAYOUT-CODE:
//
//   pcaN     the N principal components, rotated at random, with the mean taken out. Without it, only the mean is.
//   LAYOUT   runs (an inverted list for each run; only the visible ones are searched), ivfN (with a bitmap, which
//            is not timed, and a fast-scan coarse quantizer), or hnswM (with a bitmap)
//   CODE     flat, sq8, pqM (M 4-bit fast-scan codes) or pqMr (of residuals). The best 10 * REFINE are scored again
//            in float32.
#include <faiss/Clustering.h>
#include <faiss/IndexHNSW.h>
#include <faiss/IndexIVFFlat.h>
#include <faiss/IndexIVFPQFastScan.h>
#include <faiss/IndexPQFastScan.h>
#include <faiss/IndexRefine.h>
#include <faiss/IndexScalarQuantizer.h>
#include <faiss/VectorTransform.h>
#include <faiss/impl/IDSelector.h>
#include <faiss/utils/distances.h>
#include <immintrin.h>
#include <omp.h>

#include <bits/stdc++.h>

using namespace faiss;
using namespace std;

const idx_t K = 10, RUN = 256, SAMPLE = 1 << 17;

struct Question {
  vector<float> query;
  float tenth;
  vector<idx_t> runs;
};

vector<float> base;
idx_t D, N, RUNS;
double TARGET;
map<string, map<string, vector<Question>>> questions;  // by user and kind

double now() {
  timespec t;
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &t);
  return t.tv_sec + t.tv_nsec / 1e9;
}

vector<float> readHalves(const string& path) {
  vector<float> out(filesystem::file_size(path) / 2);
  ifstream in(path);
  uint16_t row[D];
  for (size_t at = 0; in.read((char*)row, sizeof row); at += D)
    for (idx_t d = 0; d < D; d++) out[at + d] = _cvtsh_ss(row[d]);
  fvec_renorm_L2(D, out.size() / D, out.data());
  return out;
}

// Keeps the K best of some rows.
vector<idx_t> bestOf(const float* query, const vector<idx_t>& rows) {
  vector<float> scores(rows.size());
  fvec_inner_products_by_idx(scores.data(), query, base.data(), rows.data(), D, 1, rows.size());
  vector<idx_t> order(rows.size());
  iota(order.begin(), order.end(), 0);
  size_t k = min<size_t>(K, rows.size());
  partial_sort(order.begin(), order.begin() + k, order.end(), [&](idx_t a, idx_t b) { return scores[a] > scores[b]; });
  order.resize(k);
  for (idx_t& i : order) i = rows[i];
  return order;
}

void readQuestions(const string& path) {
  ifstream in(path);
  for (char name[32]; in.read(name, sizeof name);) {
    string user, kind;
    istringstream(name) >> user >> kind;
    Question q{vector<float>(D)};
    uint32_t count, run[2];
    in.read((char*)q.query.data(), 4 * D).read((char*)&q.tenth, 4).read((char*)&count, 4);
    while (count-- > 0 && in.read((char*)run, sizeof run)) q.runs.push_back(run[0] / RUN);
    questions[user][kind].push_back(q);
  }
}

// The rows after a transform. Distances between them are Euclidean, which orders unit vectors as inner products do.
struct Space {
  unique_ptr<VectorTransform> transform;
  idx_t d = D;
  vector<float> rows, sampled;
  map<idx_t, pair<vector<float>, vector<idx_t>>> clusterings;

  explicit Space(idx_t components) {
    vector<float> some(SAMPLE * D);
    for (idx_t i = 0; i < SAMPLE; i++) copy_n(&base[i * 7919 % N * D], D, &some[i * D]);
    if (components) transform.reset(new PCAMatrix(D, d = components, 0, true));
    else transform.reset(new CenteringTransform(D));
    transform->train(SAMPLE, some.data());
    rows.resize(N * d), sampled.resize(SAMPLE * d);
    transform->apply_noalloc(N, base.data(), rows.data());
    transform->apply_noalloc(SAMPLE, some.data(), sampled.data());
  }

  auto& clustering(idx_t lists) {
    auto& [centres, assigned] = clusterings[lists];
    if (centres.empty()) {
      ClusteringParameters parameters;
      parameters.niter = 10, parameters.min_points_per_centroid = 1;
      Clustering kmeans(d, lists, parameters);
      IndexFlatL2 flat(d);
      kmeans.train(SAMPLE, sampled.data(), flat);
      centres = kmeans.centroids, assigned.resize(N);
      flat.assign(N, rows.data(), assigned.data());
    }
    return clusterings[lists];
  }
};

struct Result {
  double recall = 1, seconds = 0, usualSeconds = 0;  // the worst kind's, the mean of all kinds, and of usual questions
};

struct Peer {
  string name, layout, code;
  Space& space;
  vector<unique_ptr<Index>> owned;
  Index* index;
  idx_t mostEffort = 1;
  vector<uint8_t> bits = vector<uint8_t>(RUNS * RUN / 8);
  vector<float> zeros = vector<float>(RUNS), query;

  template <class T>
  T* own(T* p) {
    owned.emplace_back(p);
    return p;
  }
  bool is(const char* prefix) { return layout.rfind(prefix, 0) == 0; }

  Peer(string name, string layout, string code, Space& s) : name(name), layout(layout), code(code), space(s), query(s.d) {
    if (is("hnsw")) buildGraph(stoi(layout.substr(4)));
    else buildLists();
  }

  void buildGraph(int links) {
    IndexHNSW* graph = code == "sq8" ? (IndexHNSW*)new IndexHNSWSQ(space.d, ScalarQuantizer::QT_8bit, links)
                                     : new IndexHNSWFlat(space.d, links);
    graph->hnsw.efConstruction = 100;
    graph->train(SAMPLE, space.sampled.data());
    graph->add(N, space.rows.data());
    index = own(graph), mostEffort = 8192;
  }

  void buildLists() {
    idx_t d = space.d, lists = is("runs") ? RUNS : stoi(layout.substr(3));
    vector<float> centres(lists * d);
    vector<idx_t> assigned(N);
    for (idx_t i = 0; i < N; i++) assigned[i] = i / RUN;
    if (is("ivf")) tie(centres, assigned) = space.clustering(lists), mostEffort = lists;
    Index* coarse = own(new IndexFlatL2(d));
    coarse->add(lists, centres.data());
    IndexIVF* ivf;
    if (code == "flat") ivf = new IndexIVFFlat(coarse, d, lists);
    else if (code == "sq8") ivf = new IndexIVFScalarQuantizer(coarse, d, lists, ScalarQuantizer::QT_8bit, METRIC_L2, false);
    else ivf = new IndexIVFPQ(coarse, d, lists, stoi(code.substr(2)), 4, code.back() == 'r' ? METRIC_INNER_PRODUCT : METRIC_L2);
    ivf->by_residual = code.back() == 'r';
    if (code != "flat") {
      const idx_t some = 1 << 14;
      vector<float> training(space.sampled.begin(), space.sampled.begin() + some * d);
      vector<idx_t> nearest(some);
      if (ivf->by_residual) {
        coarse->assign(some, space.sampled.data(), nearest.data());
        coarse->compute_residual_n(some, space.sampled.data(), training.data(), nearest.data());
      }
      ivf->train_encoder(some, training.data(), nearest.data());
    }
    ivf->is_trained = true;
    for (idx_t at = 0, n; (n = min<idx_t>(N - at, 1 << 15)) > 0; at += n)
      ivf->add_core(n, &space.rows[at * d], nullptr, &assigned[at]);
    if (code[0] == 'p') {
      auto fast = new IndexIVFPQFastScan(*(IndexIVFPQ*)ivf);
      fast->orig_invlists = nullptr;
      delete ivf;
      ivf = fast;
    }
    if (is("ivf")) {
      auto quick = own(new IndexRefineFlat(own(new IndexPQFastScan(d, d / 2, 4, ivf->metric_type))));
      quick->train(lists, centres.data()), quick->add(lists, centres.data());
      quick->k_factor = 1.25, ivf->quantizer = quick;
    }
    index = own(ivf);
  }

  vector<idx_t> search(const Question& q, IDSelector* selector, idx_t effort, idx_t refine) {
    idx_t k = K * refine;
    vector<float> distances(k);
    vector<idx_t> rows(k, -1);
    // Residual codes are searched by inner product, which has one table for all lists. The query then keeps its mean.
    if (index->metric_type == METRIC_L2) space.transform->apply_noalloc(1, q.query.data(), query.data());
    else copy_n(q.query.data(), D, query.data());
    SearchParametersIVF lists;
    SearchParametersHNSW graph;
    lists.sel = graph.sel = selector, lists.nprobe = graph.efSearch = effort;
    if (auto fast = dynamic_cast<IndexIVFFastScan*>(index)) fast->implem = 10 + (k > 20), fast->nprobe = effort;
    if (is("runs")) {
      lists.nprobe = q.runs.size();
      ((IndexIVF*)index)->search_preassigned(1, query.data(), k, q.runs.data(), zeros.data(), distances.data(),
                                             rows.data(), false, &lists);
    } else {
      index->search(1, query.data(), k, distances.data(), rows.data(), is("ivf") ? (SearchParameters*)&lists : &graph);
    }
    rows.erase(remove(rows.begin(), rows.end(), -1), rows.end());
    return refine == 1 ? rows : bestOf(q.query.data(), rows);
  }

  // Asks so many questions of each kind, at most.
  Result measure(const string& user, idx_t effort, idx_t refine, size_t most) {
    Result result;
    for (auto& [kind, asked] : questions[user]) {
      double found = 0, seconds = 0;
      size_t count = min(most, asked.size());
      for (const Question& q : span(asked).first(count)) {
        IDSelectorBitmap bitmap(bits.size(), bits.data());
        bool filtered = !is("runs") && idx_t(q.runs.size()) < N / RUN;
        if (filtered) fill(bits.begin(), bits.end(), 0);
        for (idx_t r : q.runs) fill_n(&bits[r * RUN / 8], RUN / 8, 255);
        double start = now();
        vector<idx_t> rows = search(q, filtered ? &bitmap : nullptr, effort, refine);
        seconds += (now() - start) / count;
        for (idx_t row : rows) found += fvec_inner_product(q.query.data(), &base[row * D], D) >= q.tenth - 2e-6;
      }
      result.recall = min(result.recall, found / K / count), result.seconds += seconds / questions[user].size();
      if (kind == "usual") result.usualSeconds = seconds;
    }
    return result;
  }

  // Returns the effort and refinement that reach the target in the least processor time, or zeros.
  pair<idx_t, idx_t> tune(const string& user) {
    vector<idx_t> refinements = {1, 2, 3};
    if (code[0] == 'p' || space.d < D) refinements = {2, 4, 8, 16, 32, 64, 128, 256};
    pair<idx_t, idx_t> best;
    double least = 0.1;
    auto trial = [&](idx_t effort, idx_t refine) {
      Result r = measure(user, effort, refine, 10);
      return r.recall > TARGET - 0.04 && r.seconds < 1.5 * least ? measure(user, effort, refine, SIZE_MAX) : r;
    };
    for (idx_t refine : refinements) {
      idx_t low = 0, high = min<idx_t>(mostEffort, 16);
      Result r, before{};
      while ((r = trial(high, refine)).recall < TARGET && high < mostEffort && r.seconds < least &&
             (high < 64 || r.recall > before.recall + 0.003))
        low = high, high = min(mostEffort, 2 * high), before = r;
      while (r.recall >= TARGET && high - low > max<idx_t>(1, high / 5)) {
        idx_t middle = (low + high) / 2;
        if (Result at = trial(middle, refine); at.recall >= TARGET) high = middle, r = at;
        else low = middle;
      }
      if (r.recall < TARGET) continue;
      if (r.seconds > 1.3 * least) break;
      if (r.seconds < least) least = r.seconds, best = {high, refine};
      if (mostEffort == 1) break;
    }
    return best;
  }
};

int main(int, char** argv) {
  string set = argv[1];
  D = stoi(argv[2]), TARGET = stod(argv[3]);
  base = readHalves(set + ".base.f16");
  N = base.size() / D, RUNS = (N + RUN - 1) / RUN;
  readQuestions(set + ".questions");

  unique_ptr<Space> space;
  unique_ptr<Peer> peer;
  int threads = omp_get_max_threads();
  for (string line, name, user; getline(cin, line);) {
    idx_t effort = 0, refine = 0;
    istringstream(line) >> name >> user >> effort >> refine;
    smatch parts;
    if (!regex_match(name, parts, regex("(?:pca([0-9]+)-)?(\\w+)-(\\w+)"))) return cerr << "bad index " << name << endl, 1;
    if (!peer || peer->name != name) {
      omp_set_num_threads(threads);
      peer.reset();
      idx_t components = parts[1].matched ? stoi(parts[1]) : 0;
      if (!space || space->d != (components ? components : D)) space.reset(), space.reset(new Space(components));
      peer.reset(new Peer(name, parts[2], parts[3], *space));
    }
    omp_set_num_threads(1);
    if (!effort) tie(effort, refine) = peer->tune(user);
    if (!effort) {
      cout << name << ' ' << user << " missed" << endl;
      continue;
    }
    Result r = peer->measure(user, effort, refine, SIZE_MAX);
    printf("%s %s %ld %ld worst_recall=%.3f usual_us=%.0f mean_us=%.0f\n", name.c_str(), user.c_str(), effort, refine, r.recall,
           r.usualSeconds * 1e6, r.seconds * 1e6);
    fflush(stdout);
  }
}
