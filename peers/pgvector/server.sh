#!/bin/bash
# usage: server.sh DATA_DIR PORT   Runs PostgreSQL in the foreground, on loopback, without a password.
# Needs initdb and postgres, with pgvector, on the PATH.
set -eu
data=$1 port=$2
mkdir -p "$data"
as=()
if [ "$(id -u)" = 0 ]; then
  chown nobody "$data"
  as=(setpriv --reuid=nobody --regid=nogroup --clear-groups)
fi
cd "$data"
[ -f PG_VERSION ] || "${as[@]}" initdb -D . -U postgres -A trust --no-data-checksums >/dev/null
exec "${as[@]}" postgres -D . -p "$port" -c listen_addresses=127.0.0.1 -c unix_socket_directories= \
  -c shared_buffers=4GB -c maintenance_work_mem=2GB -c work_mem=64MB -c random_page_cost=1.1 -c jit=off \
  -c max_parallel_workers_per_gather=0 -c max_parallel_maintenance_workers=3 \
  -c synchronous_commit=off -c max_wal_size=2GB -c autovacuum=off
