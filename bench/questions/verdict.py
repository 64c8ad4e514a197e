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
    auto: Counter[str] = Counter()
    fixed: Counter[str] = Counter()
    for file in files:
        tallies = json.loads(Path(file).read_text())
        auto.update(tallies["auto"])
        fixed.update(tallies["fixed"])
    outcomes = ["useful", "far off", "refused", "unsupported", "error"]
    for name, tally in ("auto", auto), ("fixed rate", fixed):
        print(f"{name}, mean of {len(files)} draws: " + ", ".join(f"{tally[outcome] / len(files):.1f} {outcome}" for outcome in outcomes))
    far_off = auto["far off"] / sum(auto[outcome] for outcome in outcomes)
    figures_off = auto["figures off"] / auto["figures"]
    held = fixed["intervals held"] / fixed["intervals"]
    errors = auto["error"] + fixed["error"]
    checks = [
        (far_off <= MOST_FAR_OFF, f"auto's answers that are far off: {far_off:.1%}, at most {MOST_FAR_OFF:.1%}"),
        (figures_off <= MOST_FIGURES_OFF, f"its {auto['figures']} figures that miss their limit: {figures_off:.1%}, at most {MOST_FIGURES_OFF:.1%}"),
        (held >= LEAST_HELD, f"{fixed['intervals']} intervals that hold: {held:.1%}, at least {LEAST_HELD:.1%}"),
        (errors == 0, f"errors that are no refusals: {errors}"),
    ]
    for passes, line in checks:
        print("passes" if passes else "FAILS ", line)
    return 0 if all(passes for passes, _ in checks) else 1


if __name__ == "__main__":
    sys.exit(main(sys.argv[1:]) if sys.argv[1:] else __doc__)
