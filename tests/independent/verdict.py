"""The result of one check."""

import re
from dataclasses import dataclass


@dataclass
class Verdict:
    case_count: int  # How many cases tested the promise.
    violations: list[str]
    summary: str

    @property
    def status(self):
        if self.violations:
            return "broken"
        return "held" if self.case_count else "not_exercised"

    def group_violations(self):
        """Groups the violations that differ only in words with digits, so that a frequent kind hides no other."""
        groups = {}
        for violation in self.violations:
            groups.setdefault(re.sub(r"[^\s/]*\d\S*", "", violation), []).append(violation)
        return list(groups.values())
