"""The judge's rule for groups that got the same diffs in different orders."""

import pytest

from checks.evidence import Evidence
from checks.judge_freshness import RULES
from checks.test_judge import event


@pytest.mark.parametrize(("second", "violations"), [(3, 0), (4, 1)])
def test_the_same_diffs_must_give_the_same_cost(second: int, violations: int) -> None:
    costs = [{"two_qubit": count, "gates": count} for count in (3, second)]
    record = Evidence([event("run", 0, timed=False), event("orders", 1, costs=costs)])
    assert sum(len(list(rule(record))) for rule in RULES) == violations
