#!/usr/bin/env bash
# Times Picket's search of 64 dimensions and FAISS, one after the other, on the same rows and the same eight kinds of
# question. See docs/reference/vector-search.md.
#
# usage: peers/faiss/compare.sh WORK_DIR SET [FLAG...]
#
# SET is clustered, uniform or crowded, or learned with the flag -vectors DIR, where DIR is what learn.py wrote. Flags go
# to BenchmarkQuestions. WORK_DIR needs 256 bytes a row. FAISS_FLAGS says how to compile against FAISS 1.16, as in
# "-I DIR DIR/build/faiss/libfaiss_avx512.a -lopenblas". It must be a build with AVX2 or AVX-512, which conda-forge's
# faiss-cpu is not.
set -euo pipefail

here=$(dirname "$(realpath "$0")")
mkdir -p "${1:?usage: compare.sh WORK_DIR SET [FLAG...]}"
work=$(realpath "$1") set=${2:?usage: compare.sh WORK_DIR SET [FLAG...]}
shift 2
read -ra faiss <<<"${FAISS_FLAGS:?set FAISS_FLAGS}"
case $set in
  clustered | uniform) indexes=(runs-pq32 runs-pq64 ivf4096-pq64r) ;;
  *) indexes=(runs-l2-pq32 runs-l2-pq64 ivf1024-l2-pq32 ivf1024-l2-pq32r ivf4096-l2-pq32r) ;;
esac

g++ -O3 -std=c++20 -march=native -fopenmp "$here/worst.cpp" "${faiss[@]}" -o "$work/worst"
GOEXPERIMENT=simd go test -C "$here/../.." ./internal/index/vector/nearest -run '^$' -timeout 0 -benchtime 1x \
  -bench "Questions/^$set\$///[16]" -queries 200 -export "$work" "$@" | tee "$work/picket.$set" | grep /usual/
echo "Picket's worst recall: $(sed -En 's/.*\s([0-9.]+) recall.*/\1/p' "$work/picket.$set" | sort -n | sed -n 1p)"
OPENBLAS_NUM_THREADS=1 GLIBC_TUNABLES=glibc.malloc.hugetlb=1 \
  "$work/worst" "$work/$set" "${RECALL:-0.97}" "${indexes[@]}" | tee "$work/faiss.$set"
