import re

from tests.regressions.scripts import SCRIPT_DIRECTORY, list_scripts


def test_readme_lists_each_expected_failure_and_marks_the_other_issues():
    tested_ids = {issue_id for script in list_scripts() for issue_id in script.issue_ids}
    for path in SCRIPT_DIRECTORY.parent.rglob("test_*.py"):
        tested_ids.update(re.findall(r'reason="([NK]\d+):', path.read_text()))
    readme = (SCRIPT_DIRECTORY.parents[1] / "README.md").read_text()
    section = readme.partition("\n## Known issues\n")[2]
    prefixes = " ".join(re.findall(r"^- ([^:]+):", section, re.MULTILINE))
    assert set(re.findall(r"\b([NK]\d+)\b(?!\\\*)", prefixes)) == tested_ids
