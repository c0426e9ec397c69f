import re

from tests.regressions.scripts import SCRIPT_DIRECTORY, list_scripts


def test_page_lists_each_expected_failure_and_marks_the_other_issues():
    tested_ids = {issue_id for script in list_scripts() for issue_id in script.issue_ids}
    for path in SCRIPT_DIRECTORY.parent.rglob("test_*.py"):
        tested_ids.update(re.findall(r'reason="([NK]\d+):', path.read_text()))
    page = (SCRIPT_DIRECTORY.parents[1] / "docs" / "known-issues.md").read_text()
    prefixes = " ".join(re.findall(r"^- ([^:]+):", page, re.MULTILINE))
    assert set(re.findall(r"\b([NK]\d+)\b(?!\\\*)", prefixes)) == tested_ids
