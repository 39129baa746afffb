#!/usr/bin/env python3
"""Runs the scripts that show Picket's open bugs, against bin/picket, each in a network namespace of its own.

Every script is expected to fail. One that passes, can't run or has no line in the README is reported, and fails this
run unless unsteady.txt lists it. It needs root and iproute2. Run it from the project's root, after `make python`.
"""

import argparse
import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

HERE = Path(__file__).resolve().parent
PASSED, FAILED = 0, 1
LIMIT_SECONDS = 400


def listed(name: str) -> set[str]:
    return {line for line in (HERE / name).read_text().splitlines() if not line.startswith("#")}


def run(script: Path, expected: int) -> bool:
    """Prints what the script said last, and returns whether it exited as expected."""
    env = {"PICKET": os.path.abspath("bin/picket"), **os.environ, "PYTHONPATH": str(HERE)}
    isolated = ["unshare", "--net", "sh", "-c", 'ip link set lo up && exec "$@"', "sh", "timeout", str(LIMIT_SECONDS)]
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
    print(f"{'' if done.returncode == expected else 'UNEXPECTED '}{script.stem} {verdict}: {said[:400]}", flush=True)
    return done.returncode == expected


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("-j", type=int, default=max(1, len(os.sched_getaffinity(0)) // 2), help="scripts at once")
    parser.add_argument("names", nargs="*", help="folders or scripts; by default all")
    args = parser.parse_args()
    known = sorted(HERE.glob("*/*.py"))
    if unknown := set(args.names) - {name for script in known for name in (script.stem, script.parent.name)}:
        parser.error(f"no folder or script is called {', '.join(sorted(unknown))}")
    readme = (HERE.parent / "README.md").read_text()
    if unlisted := [script.stem for script in known if f"{script.parent.name}/{script.name}" not in readme]:
        print("The README's known issues lack", ", ".join(unlisted))
        return 1
    scripts = [script for script in known if {script.stem, script.parent.name} & set(args.names)] or known
    expected = PASSED if os.environ.get("CONTROL") else FAILED
    with ThreadPoolExecutor(args.j) as pool:
        as_expected = list(pool.map(lambda script: run(script, expected), scripts))
    surprises = {script.stem for script, fine in zip(scripts, as_expected, strict=True) if not fine}
    print(f"{len(scripts) - len(surprises)} of {len(scripts)} scripts ended as expected")
    return int(bool(surprises - listed("unsteady.txt")))


if __name__ == "__main__":
    sys.exit(main())
