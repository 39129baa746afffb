#!/usr/bin/env python3
"""Runs the scripts that show Picket's open bugs, against bin/picket, each in a network namespace of its own.

Every script is expected to fail. One that can't run fails this run. So does one that passes, unless notes.toml lets it
miss its bug. It needs root and iproute2. Run it from the project's root, after `make python`.
"""

import argparse
import os
import subprocess
import sys
import tempfile
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

HERE = Path(__file__).resolve().parent
PASSED, FAILED = 0, 1
LIMIT_SECONDS = 900
NOTES = tomllib.loads((HERE / "notes.toml").read_text())


def run(script: Path, expected: int) -> int:
    """Prints what the script said last, and returns its exit status."""
    defaults = {"PICKET": os.path.abspath("bin/picket"), "PICKET_ROOMY_DISK": tempfile.gettempdir()}
    env = {**defaults, **os.environ, "PYTHONPATH": str(HERE)}
    isolated = ["unshare", "--net", "sh", "-c", 'ip link set lo up && exec "$@"', "sh", "timeout", str(LIMIT_SECONDS)]
    began = time.monotonic()
    done = subprocess.run(
        [*isolated, sys.executable, "-B", str(script)],
        env=env,
        stdin=subprocess.DEVNULL,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        errors="replace",
    )
    verdict = {PASSED: "passes", FAILED: "shows its bug"}.get(done.returncode, "could not run")
    said = " ".join(done.stdout.strip().splitlines()[-1 if done.returncode == expected else -3 :])
    mark = "" if done.returncode == expected else "UNEXPECTED "
    print(f"{mark}{script.stem} {verdict} ({time.monotonic() - began:.0f} s): {said[:400]}", flush=True)
    return done.returncode


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("-j", type=int, default=max(1, len(os.sched_getaffinity(0)) // 2), help="scripts at once")
    parser.add_argument("names", nargs="*", help="folders or scripts; by default all that CI runs")
    parser.add_argument("--all", action="store_true", help="also those that need a quiet machine, or take minutes")
    args = parser.parse_args()
    known = sorted(HERE.glob("*/*.py"))
    if unknown := set(args.names) - {name for script in known for name in (script.stem, script.parent.name)}:
        parser.error(f"no folder or script is called {', '.join(sorted(unknown))}")
    named = [script for script in known if {script.stem, script.parent.name} & set(args.names)]
    scripts = named or [script for script in known if args.all or script.stem not in NOTES["not_in_ci"]]
    expected = PASSED if os.environ.get("CONTROL") else FAILED
    with ThreadPoolExecutor(args.j) as pool:
        ends = dict(zip(scripts, pool.map(lambda script: run(script, expected), scripts), strict=True))
    surprises = {script.stem: end for script, end in ends.items() if end != expected}
    print(f"{len(scripts) - len(surprises)} of {len(scripts)} scripts ended as expected")
    failures = [name for name, end in surprises.items() if end != PASSED or name not in NOTES["may_miss"]]
    for name in failures:
        print("FAIL:", name)
    return int(bool(failures))


if __name__ == "__main__":
    sys.exit(main())
