"""Usage: verdict.py TALLY... Adds up the counts that ask.py wrote for each draw, and fails unless they meet the gate's limits.

The limits are never eased. Refusals cannot fail the gate, so it prints them beside the useful answers.
"""
import json
import sys
from collections import Counter
from pathlib import Path

MOST_FAR_OFF = 0.03
MOST_FIGURES_OFF = 0.025
LEAST_HELD = 0.93


def main(files: list[str]) -> int:
    totals: dict[str, Counter[str]] = {rate: Counter() for rate in ("auto", "best", "fixed")}
    for file in files:
        for rate, tally in json.loads(Path(file).read_text()).items():
            totals[rate].update(tally)
    outcomes = ["useful", "far off", "refused", "unsupported", "error"]
    for rate, tally in totals.items():
        print(f"{rate}, mean of {len(files)} draws: " + ", ".join(f"{tally[outcome] / len(files):.1f} {outcome}" for outcome in outcomes))
    checks = []
    for rate in "auto", "best":
        tally = totals[rate]
        far_off = tally["far off"] / sum(tally[outcome] for outcome in outcomes)
        figures_off = tally["figures off"] / tally["figures"]
        checks += [
            (far_off <= MOST_FAR_OFF, f"{rate}'s answers that are far off: {far_off:.1%}, at most {MOST_FAR_OFF:.1%}"),
            (figures_off <= MOST_FIGURES_OFF,
             f"its {tally['figures']} figures, beside {tally['blank']} blanks, that miss their limit: {figures_off:.1%}, at most {MOST_FIGURES_OFF:.1%}"),
        ]
    held = totals["fixed"]["intervals held"] / totals["fixed"]["intervals"]
    errors = sum(tally["error"] for tally in totals.values())
    checks += [
        (held >= LEAST_HELD, f"{totals['fixed']['intervals']} intervals that hold: {held:.1%}, at least {LEAST_HELD:.1%}"),
        (errors == 0, f"errors that are no refusals: {errors}"),
    ]
    for passes, line in checks:
        print("passes" if passes else "FAILS ", line)
    return 0 if all(passes for passes, _ in checks) else 1


if __name__ == "__main__":
    sys.exit(main(sys.argv[1:]) if sys.argv[1:] else __doc__)
