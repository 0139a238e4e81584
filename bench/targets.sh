#!/bin/bash
# Runs the commands behind docs/performance.md: `bench/targets.sh [STEP...]`, by default all steps.
# Run it in the repository's root on an idle machine, with TRINO_HOME set. It needs 50 GB of disk.
set -euo pipefail
PATH=$PWD/.venv/bin:$PATH

measure() {
    echo "# $*"
    python -m bench "$@" ${alliance:+--alliance "$alliance"}
}

# The following measurements share this alliance, so that its tables are loaded once.
start_alliance() {
    alliance=$(mktemp -d)
    trap 'consentry cluster down "$alliance" >&2; rm -r "$alliance"' EXIT
    consentry cluster up "$alliance" --synthetic-rows 0 --seed "$RANDOM" "$@" >&2
}

run_step() (
    case $1 in
    t1)
        start_alliance --banks 40 --nodes-per-bank 5
        measure t1 --scale 0.1 --seconds 25
        measure overload --scale 0.1 --seconds 20 --warm-up 100
        ;;
    t2) measure t2 ;;
    t3) measure t3 ;;
    t3-0.1) measure t3 --scale 0.1 ;;
    t3-0.2) measure t3 --scale 0.2 ;;
    t4)
        start_alliance --banks 25 --nodes-per-bank 1
        TRINO_HOME= measure t4 --gigabytes 5 --repeats 7
        measure t4 --gigabytes 5 --repeats 3
        measure t7 --scale 1
        measure t9 --scale 1
        ;;
    t5) measure t5 ;;
    t6) measure t6 ;;
    t8) measure t8 --seconds 15 --idle-seconds 124 ;;
    *)
        echo "unknown step $1; the steps are ${STEPS[*]}" >&2
        exit 2
        ;;
    esac
)

STEPS=(t1 t2 t3 t3-0.1 t3-0.2 t4 t5 t6 t8)
for step in "${@:-${STEPS[@]}}"; do
    run_step "$step"
done
