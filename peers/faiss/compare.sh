#!/usr/bin/env bash
# Times Picket's vector search and the best FAISS index for each of eight cells, one after the other,
# on the same vectors. See docs/vector-search.md.
#
# usage: peers/faiss/compare.sh HARNESS_DIR
#
# HARNESS_DIR holds the built FAISS harness, `faissbench`, and data/{uniform,clustered}.{base,query}.f32.
# Full logs are left in HARNESS_DIR/log.
set -euo pipefail

harness=$(realpath "${1:?usage: compare.sh HARNESS_DIR}")
repo=$(realpath "$(dirname "$0")/../..")
shares=(0.05% 1% 10% 100%)

# For each share in turn: the index that won the harness's tuning, its effort, and its refinement factor.
declare -A best=(
  [uniform]="runs-pq32,1,6 runs-pq32,1,16 runs-pq32,1,32 ivf1024-pq32,400,128"
  [clustered]="runs-pq32,1,4 ivf4096q-pq64r,47,2 ivf4096q-pq64r,32,4 ivf4096q-pq64r,25,4"
)
declare -A lists=([uniform]=1024 [clustered]=4096)

faiss() {
  (cd "$harness" && env -u OPENBLAS_CORETYPE -u OPENBLAS_L2_SIZE OPENBLAS_NUM_THREADS=1 \
    GLIBC_TUNABLES=glibc.malloc.hugetlb=1 ./faissbench data out "$@")
}

time_faiss() {
  local set=$1 share=0 setting
  [[ -f $harness/out/$set.truth ]] || faiss "$set" truth
  [[ -f $harness/out/$set.assign${lists[$set]} ]] || faiss "$set" ivf "${lists[$set]}"
  for setting in ${best[$set]}; do
    IFS=, read -r index effort refine <<<"$setting"
    echo "$index $((share++)) $effort $refine"
  done | faiss "$set" final
}

time_picket() {
  local pattern
  pattern=$(IFS='|' && echo "${shares[*]}")
  GOEXPERIMENT=simd go test -C "$repo" ./internal/index/vector/nearest -run '^$' -timeout 0 -benchtime 1000x -count 3 \
    -bench "Search/^$1\$/^($pattern)\$/^avx512\$" -vectors "$harness/data"
}

mkdir -p "$harness"/{out,log}
printf '%-10s %7s %10s %7s %10s %7s %6s\n' data visible faiss/s recall picket/s recall ratio
for set in uniform clustered; do
  time_faiss "$set" >"$harness/log/faiss.$set"
  time_picket "$set" >"$harness/log/picket.$set"
  for i in "${!shares[@]}"; do
    # The harness reports the median of three passes, so take the same of ours.
    theirs=$(sed -En "s/^final [^ ]+ $i .*recall=([^ ]+) qps=([^ ]+).*/\2 \1/p" "$harness/log/faiss.$set")
    ours=$(sed -En "s#.*/${shares[i]}/avx512.*\s([0-9.]+) recall\s+([0-9.]+) searches/s.*#\2 \1#p" \
      "$harness/log/picket.$set" | sort -n | sed -n 2p)
    echo "$set ${shares[i]} $theirs $ours" | awk '{ printf "%-10s %7s %10.0f %7.3f %10.0f %7.3f %6.2f\n", $1, $2, $3, $4, $5, $6, $5 / $3 }'
  done
done
