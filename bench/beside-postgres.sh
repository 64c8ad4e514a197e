# shellcheck shell=bash
# For the benchmarks that run PostgreSQL too. Sets minitable, the scratch folder work, and POSTGRES_BIN, PostgreSQL 18's bin
# folder. Unless that is given, micromamba installs one from conda-forge for the run.
# shellcheck disable=SC2034
minitable=$(dirname "$(readlink -f "$0")")/../bin/minitable
work=$(mktemp -d "${TMPDIR:-/tmp}/minitable-bench-XXXXXX")
trap 'rm -rf "$work"' EXIT
# With a trap, a signal waits for the benchmark to stop its servers before their folder goes.
trap 'exit 130' INT TERM
# Under root, PostgreSQL runs as nobody, who has to reach its programs and folders.
chmod 755 "$work"

if [ -z "${POSTGRES_BIN:-}" ]; then
  if ! command -v micromamba >/dev/null; then
    echo "Set POSTGRES_BIN to the bin folder of PostgreSQL 18, or install micromamba." >&2
    exit 1
  fi
  micromamba create --quiet --yes --prefix "$work/postgres" --channel conda-forge postgresql=18 >&2
  POSTGRES_BIN=$work/postgres/bin
fi
