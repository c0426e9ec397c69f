"""Checks that each link to a file or a heading of this repository has a target."""

import functools
import re
from pathlib import Path

ROOT_DIRECTORY = Path(__file__).parents[2]
PAGE_PATHS = sorted(ROOT_DIRECTORY.glob("docs/*.md"))


def read_prose(path):
    return re.sub(r"^```.*?^```", "", path.read_text(), flags=re.M | re.S)


@functools.cache
def list_anchors(path):
    headings = re.findall(r"^#+ (.*)", read_prose(path), re.M)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def has_target(path, link):
    name, _, anchor = link.partition("#")
    target_path = (path.parent / name).resolve() if name else path
    return target_path.exists() and (not anchor or anchor in list_anchors(target_path))


def test_links_in_documents_have_targets():
    paths = [*ROOT_DIRECTORY.glob("*.md"), *PAGE_PATHS, *ROOT_DIRECTORY.glob("journal/**/*.md")]
    links = [
        (path, link)
        for path in paths
        for link in re.findall(r"\]\(([\w./#-]+)\)", re.sub(r"`[^`\n]*`", "", read_prose(path)))
    ]
    assert links
    assert [f"{path.name}: {link}" for path, link in links if not has_target(path, link)] == []


def test_pages_that_the_source_names_exist():
    links = {
        link
        for path in ROOT_DIRECTORY.glob("src/**/*.py")
        for link in re.findall(r"\bdocs/[\w-]+\.md(?:#[\w-]+)?", path.read_text())
    }
    assert links
    assert [link for link in links if not has_target(ROOT_DIRECTORY / "README.md", link)] == []


def test_readme_lists_every_page():
    table_text = (ROOT_DIRECTORY / "README.md").read_text().split("## Documentation")[1]
    assert [path.name for path in PAGE_PATHS if f"(docs/{path.name})" not in table_text] == []
