import inspect
import re
from collections import Counter

from caravel.protocol import limits


def test_each_limit_is_defined_once():
    counts = Counter(re.findall(r"^(\w+) =", inspect.getsource(limits), re.MULTILINE))
    assert [name for name, count in counts.items() if count > 1] == []
