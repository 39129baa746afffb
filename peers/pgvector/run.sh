#!/bin/bash
# usage: run.sh WORK_DIR CORES   Ramps PostgreSQL and Picket in turn, each pinned to CORES (such as 4-7),
# without churn and with it. The reports go to WORK_DIR, which keeps the loaded data for the next call.
# Needs bin/picket built, and initdb and postgres, with pgvector, on the PATH.
set -eu
here=$(dirname "$(realpath "$0")")
mkdir -p "$1"
work=$(realpath "$1") cores=$2
picket=$here/../../bin/picket
corpus=(--chunks "${CHUNKS:-1000000}")
port=${PORT:-21471}

go build -C "$here" -o "$work/pgvector" .
load=--skip-load
[ -d "$work/picket" ] || load=
taskset -c "$cores" "$here/server.sh" "$work/pg" "$port" >"$work/pg.log" 2>&1 &
postgres=$!
taskset -c "$cores" "$picket" up --dir "$work/picket" --base-port $((port + 1)) \
  --shards 1 --replicas 1 --store-replicas 1 --gateways 1 >"$work/picket.log" 2>&1 &
up=$!
trap 'kill -INT $postgres; kill $up; wait' EXIT
sleep 10

for churn in "0 0" "500 200"; do
  read -r permissions documents <<<"$churn"
  flags=("${corpus[@]}" $load --permission-rate "$permissions" --document-rate "$documents" --warmup 2s --duration "${DURATION:-15s}")
  "$work/pgvector" "${flags[@]}" --url "postgres://postgres@127.0.0.1:$port/postgres" \
    --rate "${PG_RATES:-20,40,60,80,100,125,150,175,200,250,300,350,400}" | tee "$work/postgres-$permissions.txt" | grep RESULT
  "$picket" bench "${flags[@]}" --dir "$work/picket" \
    --rate "${PICKET_RATES:-1000,1500,2000,3000,4000,5000,6000,8000,10000,12000}" | tee "$work/picket-$permissions.txt" | grep RESULT
  load=--skip-load
done
