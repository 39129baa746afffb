#!/usr/bin/env bash
# Times the engine for long vectors and FAISS's best indexes, one after the other, on the same vectors and questions.
# FAISS is tuned to a recall of 0.98 on its worst kind of question. See docs/reference/long-vectors.md.
#
# usage: peers/faiss/long/compare.sh BENCH DATA_DIR [SET...]
#
# BENCH is bench.cpp, built as C++20 against FAISS with AVX-512. DATA_DIR has what data.py wrote for each set.
set -euo pipefail

bench=$(realpath "${1:?usage: compare.sh BENCH DATA_DIR [SET...]}") data=$(realpath "$2")
here=$(dirname "$(realpath "$0")") dimensions=${DIMENSIONS:-768}
shift 2
export GOEXPERIMENT=simd GLIBC_TUNABLES=glibc.malloc.hugetlb=1 OMP_WAIT_POLICY=passive
unset OPENBLAS_CORETYPE OPENBLAS_L2_SIZE

for set; do
  echo "$set"
  {
    grep -v '^#' "$here/indexes.txt" | "$bench" "$data/$set" "$dimensions" 0.98
    go test -C "$here/../../.." ./internal/index/vector/long -run '^$' -timeout 0 -bench Search/copied -benchtime 100x \
      -set "$data/$set" -dimensions "$dimensions" -reuse |
      awk '/ns\/op/ {
        split($1, name, "/"); user = name[3]; sum[user] += $3 / 1000
        if (!kinds[user]++ || $7 < worst[user]) worst[user] = $7
        if (name[4] ~ /^usual/) usual[user] = $3 / 1000
      } END {
        for (user in sum) printf "picket %s worst_recall=%.3f usual_us=%.0f mean_us=%.0f\n", user, worst[user], usual[user], sum[user] / kinds[user]
      }'
  } | sort -s -k2,2
done
