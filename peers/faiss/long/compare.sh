#!/usr/bin/env bash
# Times the engine for long vectors and FAISS's best indexes, one after the other, on the same vectors.
# See docs/long-vectors.md.
#
# usage: peers/faiss/long/compare.sh BENCH DATA_DIR [SET...]
#
# BENCH is bench.cpp, built against FAISS with AVX-512. DATA_DIR has what data.py wrote for each set.
set -euo pipefail

bench=$(realpath "${1:?usage: compare.sh BENCH DATA_DIR [SET...]}") data=$(realpath "$2")
here=$(dirname "$(realpath "$0")")
shift 2
export GOEXPERIMENT=simd GLIBC_TUNABLES=glibc.malloc.hugetlb=1 OMP_WAIT_POLICY=passive
unset OPENBLAS_CORETYPE OPENBLAS_L2_SIZE

picket() {
  go test -C "$here/../../.." ./internal/index/vector/long -run '^$' -timeout 0 -set "$data/$1" -reuse "${@:2}"
}

# Whatever uses many threads comes before anything is timed.
for set; do
  [[ -f $data/$set.truth ]] || "$bench" "$data/$set" truth &
done
wait
for set; do
  picket "$set" -bench 'Search/^0.05%$/avx512' -benchtime 1x -v >"$data/$set.build.log" &
done
wait

printf '%-10s %7s  %-26s %9s %7s %10s %7s %6s\n' data visible 'best index' 'faiss us' recall 'picket us' recall ratio
for set; do
  sed -n "s/^$set //p" "$here/indexes.txt" | "$bench" "$data/$set" >"$data/$set.faiss.log"
  picket "$set" -bench 'Search/^(0.05|3|100)%$/avx512' -benchtime 1000x -count 3 >"$data/$set.picket.log"
  for share in 0.05% 3% 100%; do
    # Both sides give the median of three passes.
    theirs=$(sed -En "s/^([^ ]+) $share .*recall=([^ ]+) us=([^ ]+)/\3 \2 \1/p" "$data/$set.faiss.log" | sort -n | sed -n 1p)
    ours=$(sed -En "s#.*/$share/avx512[^ ]*\s+[0-9]+\s+([0-9]+) ns/op.*\s([0-9.]+) recall.*#\1 \2#p" "$data/$set.picket.log" |
      sort -n | sed -n 2p)
    echo "$set $share $theirs $ours" |
      awk '{ printf "%-10s %7s  %-26s %9.1f %7.3f %10.1f %7.3f %6.2f\n", $1, $2, $5, $3, $4, $6 / 1000, $7, $3 * 1000 / $6 }'
  done
done
