#!/usr/bin/env python3
"""Runs the commit protocol through seeded interleavings, whole and with each rule taken out.

    journal/commit-model.py [SEEDS]

It exits with 0 if the whole protocol passes every seed, and each rule's removal fails one. atomic-commits.md explains the design.

Six keys lie in three tablets. A key's band is its remainder by three: band 0 is always sampled, band 1 comes and goes, and band 2 never is.
A log entry is one step. Messages are lost, repeated and delayed, any timer may fire at any moment, coordinators die, tablets split and merge,
and the clock stops. Raft, DDL, forces and changes that are sent ahead are left out.
"""
import copy
import multiprocessing
import os
import random
import sys
from collections import Counter
from dataclasses import dataclass, field

RULES = {
    "lock": "other writers wait for a staged key",
    "miss-locks": "a key whose condition fails is locked too",
    "sum": "the coordinator compares what is held with what it staged",
    "sum-has-results": "that comparison covers each key's revision and result",
    "held-is-closed": "a held part takes no more rows",
    "held-stays": "a held part does not lapse",
    "highest-hold": "the timestamp is at least every hold",
    "stray": "a part that is held above the timestamp is dropped",
    "unheld": "a tell drops a part that is not held",
    "final": "a committed part ignores a late abort",
    "abort-is-logged": "the home records an abort",
    "deadline": "the home commits nothing at or after the deadline",
    "until-told": "the home keeps a commit until every part has it",
    "forgotten": "long after the deadline, no record means unknown",
    "whole-miss": "a whole commit that fails records its abort",
    "settle": "a coordinator that has sent a decision gives up only through the home",
    "drain-at-time": "rows are drained once the tablet's time has reached the timestamp",
    "settled": "forwarding stays below a held part that has sampled rows",
    "band-waits": "a new band begins after the parts that were staged before it",
    "get-waits": "a get waits for a held key",
    "pin-waits": "a pin waits for the held parts that it finds",
    "fix-waits": "a fix waits for the parts that are held at or below it",
    "merge-waits": "a tablet with parts is not absorbed",
    "ask": "a held part asks its home",
    "lapse": "a part that is not held lapses",
    "raise-time": "without a clock, an entry raises the time to the timestamp",
}
KEYS = range(6)
RETENTION = 3
ABORTED, FORGOTTEN = "aborted", "forgotten"


class Broken(Exception):
    pass


def check(holds, promise):
    if not holds:
        raise Broken(promise)


@dataclass
class Part:
    rows: dict = field(default_factory=dict)  # key -> (revision, whether its condition held, value)
    hold: int = 0
    home: int = 0
    deadline: int = 0
    timestamp: int = 0
    is_sampled: bool = False  # As its rows were when they were staged.


@dataclass
class Record:
    home: int
    deadline: int
    outcome: object
    untold: set


@dataclass
class Tablet:
    keys: range
    time: int = 0
    rows: dict = field(default_factory=dict)  # key -> (timestamp, value), where None is no row
    parts: dict = field(default_factory=dict)
    records: dict = field(default_factory=dict)
    changes: list = field(default_factory=list)  # (key, timestamp, version before, version after)
    since: dict = field(default_factory=lambda: {0: 0})  # band -> the time after which its changes are complete
    band_awaits: set = field(default_factory=set)
    pins: dict = field(default_factory=dict)  # query -> key -> versions

    def locker(self, key):
        return next((name for name, part in self.parts.items() if key in part.rows), None)


@dataclass
class Attempt:
    name: str
    writes: dict  # key -> (revision, condition, value). A condition is None, "absent" or a timestamp.
    phase: str
    deadline: int
    results: dict = field(default_factory=dict)
    held: dict = field(default_factory=dict)
    timestamp: int = 0

    @property
    def home(self):
        return min(self.writes)


class Run:
    def __init__(self, seed, without):
        self.dice, self.without = random.Random(seed), without
        self.step, self.clock, self.clock_runs, self.faulty = 0, 2, True, True
        self.tablets = [Tablet(range(first, first + 2), rows={first: (0, None), first + 1: (0, None)}) for first in (0, 2, 4)]
        self.mail, self.attempts, self.query, self.queries = [], [], None, 0
        self.frontiers = {key: (0, (0, None)) for key in KEYS if key % 3 == 0}
        self.history = {key: {0: None} for key in KEYS}
        self.conditions, self.reads, self.answers, self.committed = [], [], {}, {}
        self.seen, self.counts = dict.fromkeys(KEYS, 0), Counter()

    def rule(self, name):
        assert name in RULES
        return name != self.without

    def maybe(self, probability):
        return self.dice.random() < probability

    def any(self, items):
        items = list(items)
        return self.dice.choice(items) if items else None

    def tablet(self, key):
        return next(tablet for tablet in self.tablets if key in tablet.keys)

    def entry(self, key):
        tablet = self.tablet(key)
        tablet.time = max(tablet.time, self.clock - self.dice.randrange(3))
        return tablet

    def post(self, handler, *arguments):
        copies = self.dice.choices([0, 1, 2, 3], [6, 74, 12, 8])[0] if self.faulty else 1
        for number in range(copies):
            is_late = self.faulty and self.maybe(0.7 if number else 0.05)
            self.mail.append((self.step + is_late * self.dice.randrange(self.dice.choice([60, 500])), handler, arguments))

    def deliver(self):
        index = self.any(index for index, letter in enumerate(self.mail) if letter[0] <= self.step)
        if index is not None:
            _, handler, arguments = self.mail.pop(index)
            handler(*arguments)

    # Rows

    def store(self, tablet, key, version):
        if key % 3 in tablet.since:
            tablet.changes.append((key, version[0], tablet.rows[key], version))
        tablet.rows[key] = version
        for versions in tablet.pins.values():
            versions[key].append(version)

    def happen(self, key, timestamp, value, condition):
        check(timestamp not in self.history[key], "two versions at one timestamp")
        self.history[key][timestamp] = value
        self.conditions.append((key, timestamp, condition))

    def observe(self, key, version):
        for each in self.committed.get(version[1], (0, [key]))[1]:
            self.seen[each] = max(self.seen[each], version[0])

    @staticmethod
    def meets(version, condition):
        return condition is None or (version[1] is None if condition == "absent" else version[0] == condition)

    def write(self):
        key = self.any(KEYS)
        tablet = self.entry(key)
        if tablet.locker(key) is None or not self.rule("lock"):
            tablet.time += 1
            value = None if self.maybe(0.5) else f"w{self.step}"
            self.happen(key, tablet.time, value, None)
            self.store(tablet, key, (tablet.time, value))
            self.observe(key, tablet.rows[key])

    def get(self):
        key = self.any(KEYS)
        tablet = self.tablet(key)
        locker = tablet.locker(key)
        if not (locker and tablet.parts[locker].hold and self.rule("get-waits")):
            check(tablet.rows[key][0] >= self.seen[key], "a get misses what was acknowledged or seen")
            self.observe(key, tablet.rows[key])

    # Coordinators

    def begin(self):
        if len(self.attempts) < 2:
            name, keys = f"c{self.step}", self.dice.sample(KEYS, self.dice.randint(1, 3))
            writes = {key: (0, self.any([None, "absent", self.tablet(key).rows[key][0]]), name) for key in keys}
            is_whole = len({id(self.tablet(key)) for key in keys}) == 1 and self.maybe(0.5)
            phase = "whole" if is_whole else self.any(["stage", "stage and hold"])
            self.attempts.append(Attempt(name, writes, phase, self.clock + self.dice.randint(3, 25)))

    def drive(self):
        attempt = self.any(self.attempts)
        if attempt is None:
            return
        name, hold = attempt.name, (attempt.home, attempt.deadline, self.any([0, 3, 8]))
        if attempt.phase == "whole":
            self.post(self.on_whole, name, dict(attempt.writes), attempt.deadline)
        elif attempt.phase in ("decide", "settle"):
            timestamp = attempt.timestamp if attempt.phase == "decide" else 0
            self.post(self.on_decide, name, attempt.home, attempt.deadline, timestamp, attempt, None)
        elif attempt.phase == "hold":
            self.post(self.on_hold, name, self.any(set(attempt.writes) - set(attempt.held)), hold)
        else:
            for tablet in self.tablets:
                batch = {key: write for key, write in attempt.writes.items() if key in tablet.keys and key not in attempt.results}
                if batch:
                    self.post(self.on_stage, name, batch, hold if attempt.phase == "stage and hold" else None)

    def attempt(self, name, *phases):
        return next((attempt for attempt in self.attempts if attempt.name == name and attempt.phase in phases), None)

    def on_staged(self, name, results, state):
        attempt = self.attempt(name, "stage", "stage and hold")
        if attempt is None:
            return
        if results is None:
            return self.end(attempt, ABORTED)
        for key, (revision, has_met) in results.items():
            if key not in attempt.results and revision == attempt.writes[key][0]:
                if has_met or revision > 0 or self.maybe(0.5):
                    attempt.results[key] = has_met
                else:
                    attempt.writes[key] = (1, self.tablet(key).rows[key][0], name + " again")
        if len(attempt.results) == len(attempt.writes):
            attempt.phase = "hold"
            if state:
                self.on_held(name, *state)

    def on_held(self, name, keys, hold, rows):
        attempt = self.attempt(name, "hold")
        if attempt is None:
            return
        for key in set(keys) & set(attempt.writes):
            is_locked = attempt.results[key] or self.rule("miss-locks")
            staged = (attempt.writes[key][0], attempt.results[key]) if is_locked else None
            found = rows[key][:2] if key in rows else None
            is_same = staged == found if self.rule("sum-has-results") else (staged is None) == (found is None)
            if not is_same and self.rule("sum"):
                return self.end(attempt, ABORTED)
            attempt.held[key] = hold
        if len(attempt.held) == len(attempt.writes):
            attempt.phase = "decide"
            attempt.timestamp = max(1, (max if self.rule("highest-hold") else min)(attempt.held.values()))

    def on_decided(self, name, outcome):
        if attempt := self.attempt(name, "whole", "decide", "settle"):
            self.end(attempt, outcome)

    def end(self, attempt, outcome):
        self.attempts.remove(attempt)
        self.answers[attempt.name] = outcome
        if outcome != FORGOTTEN:
            for key in attempt.writes:
                self.post(self.on_tell, attempt.name, key, outcome, attempt.home)
        if isinstance(outcome, int):
            self.observe(attempt.home, (outcome, attempt.name))

    def disturb(self):
        attempt = self.any(self.attempts)
        if attempt and self.maybe(0.4):
            self.attempts.remove(attempt)
        elif attempt and attempt.phase in ("whole", "decide", "settle") and self.rule("settle"):
            attempt.phase = "settle"
        elif attempt:
            self.end(attempt, ABORTED)

    # Parts

    def hold(self, tablet, part, hold):
        if not part.hold:
            part.home, part.deadline, lead = hold
            has_lead = self.clock_runs and part.is_sampled
            part.hold = max(tablet.time + 1, self.clock + lead if has_lead else 0)
            self.counts["holds with a lead" if has_lead else "holds without one"] += 1
        return tablet.keys, part.hold, dict(part.rows)

    def on_stage(self, name, batch, hold):
        tablet = self.entry(min(batch))
        if max(batch) not in tablet.keys:
            return
        part = tablet.parts.get(name, Part())
        new = [key for key in batch if key not in part.rows or part.rows[key][0] < batch[key][0]]
        if any(tablet.locker(key) not in (None, name) for key in batch) or (new and part.hold and self.rule("held-is-closed")):
            return self.post(self.on_staged, name, None, None)
        results = {key: part.rows[key][:2] for key in batch if key not in new}
        for key in new:
            revision, condition, value = batch[key]
            results[key] = (revision, self.meets(tablet.rows[key], condition))
            if results[key][1] or self.rule("miss-locks"):
                part.rows[key] = (*results[key], value)
                part.is_sampled |= key % 3 in tablet.since
                tablet.parts[name] = part
        is_held = hold and all(has_met for _, has_met in results.values())
        self.post(self.on_staged, name, results, self.hold(tablet, part, hold) if is_held else None)

    def on_hold(self, name, key, hold):
        tablet = self.entry(key)
        self.post(self.on_held, name, *(self.hold(tablet, tablet.parts[name], hold) if name in tablet.parts else (tablet.keys, 0, {})))

    def on_tell(self, name, key, outcome, home):
        tablet = self.entry(key)
        if part := tablet.parts.get(name):
            if not isinstance(outcome, int):
                is_dropped = not (part.timestamp and self.rule("final"))
            else:
                is_dropped = (part.hold > outcome and self.rule("stray")) or (not part.hold and self.rule("unheld"))
                part.timestamp = outcome
            if is_dropped:
                self.end_part(tablet, name)
        if home is not None:
            self.post(self.on_told, name, home, tablet.keys)

    def end_part(self, tablet, name):
        del tablet.parts[name]
        if name in tablet.band_awaits:
            tablet.band_awaits.remove(name)
            tablet.since[1] = max(tablet.since[1], tablet.time)

    def tend_part(self):
        tablet = self.any(tablet for tablet in self.tablets if tablet.parts)
        if tablet is None:
            return
        name, part = self.any(tablet.parts.items())
        if not part.timestamp:
            if not (part.hold and self.rule("held-stays")) and self.rule("lapse") and self.maybe(0.2):
                self.end_part(tablet, name)
            elif part.hold and self.rule("ask") and self.maybe(0.2):
                self.post(self.on_decide, name, part.home, part.deadline, 0, None, min(part.rows))
        elif part.timestamp <= tablet.time or not self.rule("drain-at-time"):
            key = self.any(part.rows)
            _, has_met, value = part.rows.pop(key)
            if has_met:
                self.store(tablet, key, (part.timestamp, value))
            if not part.rows:
                self.end_part(tablet, name)
        elif not self.clock_runs and self.rule("raise-time"):
            tablet.time = part.timestamp

    # Homes

    def outcome_without_record(self, tablet, deadline):
        return FORGOTTEN if tablet.time >= deadline + RETENTION and self.rule("forgotten") else ABORTED

    def commit(self, name, timestamp, writes):
        if name not in self.committed:
            self.counts["commits"] += 1
            self.committed[name] = self.committed[name + " again"] = (timestamp, list(writes))
            for key, (_, condition, value) in writes.items():
                self.happen(key, timestamp, value, condition)

    def on_decide(self, name, home, deadline, timestamp, attempt, asking_key):
        tablet = self.entry(home)
        if name not in tablet.records and (tablet.time < deadline or not self.rule("deadline")):
            if timestamp:
                tablet.records[name] = Record(home, deadline, timestamp, set(attempt.writes))
                self.commit(name, timestamp, {key: write for key, write in attempt.writes.items() if attempt.results[key]})
            elif self.rule("abort-is-logged"):
                tablet.records[name] = Record(home, deadline, ABORTED, set())
        outcome = tablet.records[name].outcome if name in tablet.records else self.outcome_without_record(tablet, deadline)
        if asking_key is None:
            self.post(self.on_decided, name, outcome)
        else:
            self.post(self.on_tell, name, asking_key, outcome, None)

    def on_whole(self, name, writes, deadline):
        tablet = self.entry(min(writes))
        if max(writes) not in tablet.keys:
            return
        if name not in tablet.records and tablet.time < deadline:
            if all(tablet.locker(key) is None and self.meets(tablet.rows[key], write[1]) for key, write in writes.items()):
                tablet.time += 1
                tablet.records[name] = Record(min(writes), deadline, tablet.time, set())
                self.commit(name, tablet.time, writes)
                for key in writes:
                    self.store(tablet, key, (tablet.time, name))
            elif self.rule("whole-miss"):
                tablet.records[name] = Record(min(writes), deadline, ABORTED, set())
        self.post(self.on_decided, name, tablet.records[name].outcome if name in tablet.records else self.outcome_without_record(tablet, deadline))

    def on_told(self, name, home, keys):
        if record := self.tablet(home).records.get(name):
            record.untold -= set(keys)

    def tend_record(self):
        tablet = self.any(tablet for tablet in self.tablets if tablet.records)
        if tablet is None:
            return
        name, record = self.any(tablet.records.items())
        is_known = record.outcome == ABORTED or name in self.answers
        if tablet.time >= record.deadline + (0 if is_known else RETENTION) and not (record.untold and self.rule("until-told")):
            del tablet.records[name]
        elif record.untold:
            self.post(self.on_tell, name, self.any(record.untold), record.outcome, record.home)

    # Upkeep

    def split(self):
        left = self.any(tablet for tablet in self.tablets if len(tablet.keys) > 1)
        if left:
            right, middle = copy.deepcopy(left), self.any(left.keys[1:])
            left.keys, right.keys = range(left.keys.start, middle), range(middle, left.keys.stop)
            self.tablets.append(right)
            for half in (left, right):
                half.rows = {key: half.rows[key] for key in half.keys}
                half.changes = [change for change in half.changes if change[0] in half.keys]
                half.records = {name: record for name, record in half.records.items() if record.home in half.keys}
                for name, part in list(half.parts.items()):
                    part.rows = {key: row for key, row in part.rows.items() if key in half.keys}
                    if not part.rows:
                        self.end_part(half, name)

    def merge(self):
        right = self.any(tablet for tablet in self.tablets if tablet.keys.start not in (0, 4) and not (tablet.parts and self.rule("merge-waits")))
        if right:
            left = self.tablet(right.keys.start - 1)
            self.tablets.remove(right)
            left.keys, left.time, left.pins = range(left.keys.start, right.keys.stop), max(left.time, right.time), {}
            left.rows, left.records, left.changes = left.rows | right.rows, left.records | right.records, left.changes + right.changes
            left.since = {band: max(since, right.since[band]) for band, since in left.since.items() if band in right.since}
            left.band_awaits = left.band_awaits if 1 in left.since else set()

    def toggle_band(self):
        tablet = self.any(self.tablets)
        if 1 not in tablet.since:
            tablet.since[1] = tablet.time
            tablet.band_awaits = set(tablet.parts if self.rule("band-waits") else [])
            self.counts["bands added during a hold"] += any(part.hold for part in tablet.parts.values())
        elif self.maybe(0.4):
            del tablet.since[1]
            tablet.band_awaits = set()

    def tick(self):
        self.clock += self.clock_runs
        self.entry(self.any(KEYS))

    def toggle_clock(self):
        self.clock_runs = not self.clock_runs or self.maybe(0.6)

    # Readers

    def forward(self):
        tablet = self.any(self.tablets)
        band = self.any(tablet.since)
        if band == 1 and tablet.band_awaits:
            return
        below = [(part.timestamp or part.hold) - 1 for part in tablet.parts.values() if part.hold and part.is_sampled]
        settled = min([tablet.time, *(below if self.rule("settled") else [])])
        for key in (key for key in tablet.keys if key % 3 == band and settled >= tablet.since[band]):
            frontier, version = self.frontiers.get(key, (-1, None))
            changes = sorted((change for change in tablet.changes if change[0] == key), key=lambda change: change[1])
            if frontier < tablet.since[band]:
                version = next((before for _, timestamp, before, _ in changes if timestamp > settled), tablet.rows[key])
                self.counts["backfilled rows"] += 1
            elif frontier < settled:
                version = next((after for _, timestamp, _, after in reversed(changes) if frontier < timestamp <= settled), version)
            else:
                continue
            self.frontiers[key] = (settled, version)
            self.reads.append(("a sample", key, settled, version))

    def run_query(self):
        if self.query is None or self.maybe(0.02):
            self.queries += 1
            self.query = {"keys": self.dice.sample(KEYS, self.dice.randint(1, 6)), "floor": dict(self.seen), "found": {}, "times": {}, "rows": {}}
        query = self.query
        if (key := self.any(set(query["keys"]) - set(query["times"]))) is not None:
            tablet = self.entry(key)
            found = query["found"].setdefault(key, [name for name, part in tablet.parts.items() if part.hold])
            if not (any(name in tablet.parts for name in found) and self.rule("pin-waits")):
                tablet.pins = {self.queries: tablet.pins.get(self.queries) or {each: [tablet.rows[each]] for each in tablet.keys}}
                query["times"][key] = tablet.time
        elif (key := self.any(set(query["keys"]) - set(query["rows"]))) is not None:
            tablet, at = self.entry(key), max(query["times"].values())
            tablet.time = max(tablet.time, at)
            is_open = any(0 < (part.timestamp or part.hold) <= at for part in tablet.parts.values())
            versions = [version for version in tablet.pins.get(self.queries, {}).get(key, []) if version[0] <= at]
            if versions and not (is_open and self.rule("fix-waits")):
                query["rows"][key] = max(versions, key=lambda version: version[0])
                self.reads.append(("a query", key, at, query["rows"][key]))
        else:
            for key, version in query["rows"].items():
                check(version[0] >= query["floor"][key], "a query misses what was acknowledged or seen")
                self.observe(key, version)
            self.counts["queries"] += 1
            self.query = None

    # The run

    def take(self, weights, steps):
        for action in self.dice.choices(list(weights), list(weights.values()), k=steps):
            self.step += 1
            action()

    def play(self):
        upkeep = {self.deliver: 120, self.tick: 14, self.tend_part: 20, self.tend_record: 5, self.forward: 14}
        load = {self.begin: 10, self.drive: 30, self.write: 8, self.get: 4, self.run_query: 20}
        faults = {self.disturb: 1.5, self.split: 1, self.merge: 1.5, self.toggle_band: 4, self.toggle_clock: 1}
        weights = {action: weight * self.any([0.3, 1, 1, 3]) for action, weight in (upkeep | load | faults).items()}
        self.take(weights | {self.deliver: sum(weights.values()) * 0.8}, 1500)

        self.attempts, self.faulty, self.clock_runs = [], False, self.maybe(0.5)
        for _ in range(80):
            self.take(upkeep, 100)
            if self.step > 2100 and not any(tablet.parts for tablet in self.tablets):
                return self.judge()
        raise Broken("parts outlive their coordinators for good")

    def version_at(self, key, time):
        timestamp = max(each for each in self.history[key] if each <= time)
        return timestamp, self.history[key][timestamp]

    def judge(self):
        for name, answer in self.answers.items():
            check(answer in (FORGOTTEN, self.committed.get(name, [ABORTED])[0]), "a coordinator got the wrong outcome")
        for key in KEYS:
            check(self.tablet(key).rows[key] == self.version_at(key, sys.maxsize), "the source differs from history")
        for key, timestamp, condition in self.conditions:
            check(self.meets(self.version_at(key, timestamp - 1), condition), "a row was written whose condition did not hold")
        for reader, key, time, version in self.reads:
            check(version == self.version_at(key, time), f"{reader} differs from history")
        return self.counts


def play(seed_and_rule):
    try:
        return Run(*seed_and_rule).play()
    except Broken as broken:
        return str(broken)


def first_failure(pool, seeds, without):
    counts = Counter()
    for first in range(0, seeds, 500):
        batch = range(first, min(seeds, first + 500))
        for seed, result in zip(batch, pool.map(play, [(seed, without) for seed in batch])):
            if isinstance(result, str):
                return f"seed {seed}: {result}", counts
            counts += result
    return None, counts


def main(seeds):
    with multiprocessing.Pool(len(os.sched_getaffinity(0)) // 4 + 1) as pool:
        failure, counts = first_failure(pool, seeds, None)
        print(failure or f"{seeds} seeds pass: {dict(counts)}", flush=True)
        if failure:
            return 1
        unneeded = 0
        for rule, meaning in RULES.items():
            failure, _ = first_failure(pool, seeds, rule)
            unneeded += failure is None
            print(f"without '{meaning}': {failure or 'NO SEED FAILS'}", flush=True)
        return int(unneeded > 0)


if __name__ == "__main__":
    sys.exit(main(int(sys.argv[1]) if len(sys.argv) > 1 else 20_000))
