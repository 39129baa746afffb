// FAISS at 64 dimensions, tuned until the worst kind of question reaches a recall: one thread, one query a call, the
// top ten by inner product among some runs of rows.
//
//   worst STEM RECALL INDEX...
//
// It reads STEM.rows and STEM.questions, which BenchmarkQuestions exports. For each user it prints the quickest setting
// of any index on usual questions, tuned once for those alone, and once for every kind. INDEX is LAYOUT-[l2-]CODE:
//
//   LAYOUT   runs (a list for every 4,096 rows; only the visible ones are searched) or ivfN (N lists by k-means)
//   l2       orders by distance, which gives unit vectors the same order, and suits those with a common mean
//   CODE     pqM (M 4-bit fast-scan codes) or pqMr (of residuals). The best few are scored again in float32.
//
// In FAISS's favour, it is tuned on the questions that it is timed on, and its bitmap of visible rows is free.
#include <faiss/Clustering.h>
#include <faiss/IndexFlat.h>
#include <faiss/IndexIVFPQFastScan.h>
#include <faiss/impl/IDSelector.h>
#include <faiss/utils/distances.h>
#include <fcntl.h>
#include <omp.h>
#include <sys/mman.h>

#include <bits/stdc++.h>

using namespace faiss;
using namespace std;

const idx_t D = 64, K = 10, RUN = 4096;
const size_t FEW = 16;  // questions

struct Question {
  array<float, D> query;
  float kthScore;
  vector<array<uint32_t, 2>> runs;
};
using Kinds = map<string, vector<Question>>;

struct Setting {
  string index;
  idx_t probes = 0, rescored = 0;
  double seconds = INFINITY;
  IndexIVFPQFastScan* built = nullptr;
  bool byRuns() const { return index.starts_with("runs"); }
};

const float* rows;
idx_t N;

double now() {
  timespec t;
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &t);
  return t.tv_sec + t.tv_nsec / 1e9;
}

map<string, Kinds> readQuestions(const string& path) {
  map<string, Kinds> users;
  ifstream in(path);
  for (char name[32]; in.read(name, sizeof name);) {
    string user, kind;
    stringstream(name) >> user >> kind;
    Question& q = users[user][kind].emplace_back();
    int32_t runs;
    in.read((char*)&q.query, sizeof q.query).read((char*)&q.kthScore, 4).read((char*)&runs, 4);
    q.runs.resize(runs);
    in.read((char*)q.runs.data(), 8 * runs);
  }
  return users;
}

// Assigns rows on every core, with a BLAS of one thread.
struct ParallelFlat : IndexFlat {
  using IndexFlat::IndexFlat;
  void search(idx_t n, const float* x, idx_t k, float* scores, idx_t* labels, const SearchParameters* = nullptr) const override {
#pragma omp parallel for schedule(dynamic) if (n > 1)
    for (idx_t i = 0; i < n; i += 256) IndexFlat::search(min<idx_t>(256, n - i), x + i * D, k, scores + i * k, labels + i * k);
  }
};

struct Layout {
  ParallelFlat centres{D, METRIC_INNER_PRODUCT};
  vector<idx_t> listOf;
};

Layout& layoutFor(const string& name) {
  static map<string, Layout> layouts;
  Layout& l = layouts[name];
  if (!l.listOf.empty()) return l;
  l.listOf.resize(N);
  if (name.ends_with("l2")) l.centres.metric_type = METRIC_L2;
  if (name.starts_with("runs")) {
    l.centres.add((N + RUN - 1) / RUN, rows);  // they are never searched
    for (idx_t row = 0; row < N; row++) l.listOf[row] = row / RUN;
    return l;
  }
  ClusteringParameters parameters;
  parameters.spherical = !name.ends_with("l2"), parameters.niter = 10, parameters.max_points_per_centroid = 100;
  Clustering(D, stoi(name.substr(3)), parameters).train(N, rows, l.centres);
  l.centres.assign(N, rows, l.listOf.data());
  return l;
}

IndexIVFPQFastScan* build(const string& name) {
  const idx_t SAMPLE = 16384;
  Layout& l = layoutFor(name.substr(0, name.rfind('-')));
  IndexIVFPQ index(&l.centres, D, l.centres.ntotal, stoi(name.substr(name.find("pq") + 2)), 4, l.centres.metric_type);
  index.by_residual = name.back() == 'r';
  vector<float> sample;
  for (idx_t row = 0; row < N; row += N / SAMPLE)
    for (idx_t d = 0; d < D; d++)
      sample.push_back(rows[row * D + d] - (index.by_residual ? l.centres.get_xb()[l.listOf[row] * D + d] : 0));
  index.train_encoder(sample.size() / D, sample.data(), nullptr);
  index.is_trained = true;
  index.add_core(N, rows, nullptr, l.listOf.data());
  auto fast = new IndexIVFPQFastScan(index);
  fast->orig_invlists = nullptr;
  return fast;
}

// Returns a search's recall, and adds its time to seconds.
double ask(const Setting& s, const Question& q, double& seconds) {
  bool all = q.runs[0][1] - q.runs[0][0] == N;
  vector<uint8_t> bits(all ? 0 : N / 8 + 1);
  vector<idx_t> lists, found(s.rescored, -1);
  for (auto [start, end] : q.runs) {
    for (idx_t list = start / RUN; list * RUN < end; list++)
      if (lists.empty() || lists.back() < list) lists.push_back(list);
    for (; !all && start < end && start % 8; start++) bits[start / 8] |= 1 << start % 8;
    for (; !all && start < end && end % 8; end--) bits[(end - 1) / 8] |= 1 << (end - 1) % 8;
    if (!all) memset(&bits[start / 8], 255, (end - start) / 8);
  }
  IDSelectorBitmap visible(bits.size(), bits.data());
  SearchParametersIVF parameters;
  parameters.sel = all ? nullptr : &visible;
  parameters.nprobe = s.byRuns() ? lists.size() : s.probes;
  vector<float> scores(s.rescored), zeros(lists.size());

  double began = now();
  if (s.byRuns())
    s.built->search_preassigned(1, q.query.data(), s.rescored, lists.data(), zeros.data(), scores.data(), found.data(), false, &parameters);
  else
    s.built->search(1, q.query.data(), s.rescored, scores.data(), found.data(), &parameters);
  fvec_inner_products_by_idx(scores.data(), q.query.data(), rows, found.data(), D, 1, s.rescored);
  seconds += now() - began;

  idx_t good = 0;
  for (idx_t i = 0; i < s.rescored; i++) good += found[i] >= 0 && scores[i] >= q.kthScore - 1e-6;
  return min(good, K) / double(K);
}

// Returns the mean recall of some questions, and their mean time.
pair<double, double> measure(const Setting& s, span<const Question> questions, int threads) {
  s.built->implem = s.rescored > 20 ? 11 : 10;  // a reservoir or a heap, for one query
  s.built->nprobe = s.probes;                   // its tables go by this, and not by the parameters
  double recall = 0, seconds = 0;
#pragma omp parallel for num_threads(threads) schedule(dynamic) reduction(+ : recall, seconds)
  for (size_t i = 0; i < questions.size(); i++) recall += ask(s, questions[i], seconds);
  return {recall / questions.size(), seconds / questions.size()};
}

// Reports whether some questions reach a recall. It gives up as soon as they have missed too much.
bool reaches(const Setting& s, span<const Question> questions, double recall, int threads) {
  double spare = (1 - recall) * questions.size();
  for (size_t at = 0; at < questions.size() && spare >= 0; at += FEW) {
    auto some = questions.subspan(at, min(FEW, questions.size() - at));
    spare -= (1 - measure(s, some, threads).first) * some.size();
  }
  return spare >= 0;
}

// Returns the quickest setting on usual questions with which all of some kinds reach the recall.
Setting tune(const vector<Setting>& indexes, Kinds& all, vector<string> kinds, double recall, int threads) {
  // The quickest untried setting goes next, so none that is slower than the winner is ever graded.
  multimap<double, Setting> untried;
  auto add = [&](Setting s) { untried.emplace(measure(s, span(all["usual"]).first(FEW), threads).second, s); };
  for (Setting s : indexes)
    for (idx_t rescored : {20, 40, 100, 300, 1000}) s.probes = 1, s.rescored = rescored, add(s);
  while (!untried.empty()) {
    Setting s = untried.extract(untried.begin()).mapped();
    auto failed = ranges::find_if(kinds, [&](auto& kind) { return !reaches(s, all[kind], recall, threads); });
    if (failed == kinds.end()) return s.seconds = min(measure(s, all["usual"], 1).second, measure(s, all["usual"], 1).second), s;
    rotate(kinds.begin(), failed, failed + 1);  // it will probably fail first again
    idx_t lists = s.built->nlist;
    if (!s.byRuns() && s.probes < lists) s.probes = min(lists, s.probes * 3 / 2 + 1), add(s);
  }
  return {};
}

int main(int argc, char** argv) {
  if (argc < 4) return fputs("usage: worst STEM RECALL INDEX...\n", stderr), 2;
  string stem = argv[1];
  N = filesystem::file_size(stem + ".rows") / (D * sizeof(float));
  rows = (float*)mmap(nullptr, N * D * sizeof(float), PROT_READ, MAP_SHARED | MAP_POPULATE, open((stem + ".rows").c_str(), O_RDONLY), 0);
  auto users = readQuestions(stem + ".questions");
  vector<Setting> indexes;
  for (int i = 3; i < argc; i++) indexes.push_back({.index = argv[i], .built = build(argv[i])});
  int threads = omp_get_max_threads();
  omp_set_num_threads(1);

  for (string user : {"staff", "manager", "auditor"}) {
    Kinds& all = users[user];
    vector<string> every;
    for (auto& [kind, _] : all) every.push_back(kind);
    for (auto& [name, kinds] : {pair<string, vector<string>>{"usual", {"usual"}}, {"every", every}}) {
      Setting s = tune(indexes, all, kinds, atof(argv[2]), threads);
      pair<double, string> worst{1, "none"};
      for (auto& kind : s.built ? every : vector<string>{}) worst = min(worst, {measure(s, all[kind], threads).first, kind});
      printf("%-8s tuned for %s: %7.0f us, worst recall %.3f (%s), by %s with %ld probes and %ld rescored\n", user.c_str(),
             name.c_str(), s.seconds * 1e6, worst.first, worst.second.c_str(), s.index.c_str(), s.probes, s.rescored);
      fflush(stdout);
    }
  }
}
