#!/usr/bin/python3
"""Checks that each relative link in the given Markdown files names an existing file, and an existing heading in it."""

import functools
import pathlib
import re
import sys
import urllib.parse

import markdown_it
import markdown_it.token


@functools.cache
def parse_page(path: pathlib.Path) -> list[markdown_it.token.Token]:
    return markdown_it.MarkdownIt().enable("table").parse(path.read_text())


def list_anchors(path: pathlib.Path) -> list[str]:
    """Returns the anchors that GitHub derives from the headings of `path`."""
    tokens = parse_page(path)
    headings = [text.content for start, text in zip(tokens, tokens[1:]) if start.type == "heading_open"]
    names = [re.sub(r"[^\w\- ]", "", heading.lower()).replace(" ", "-") for heading in headings]
    repeat_counts = [names[:index].count(name) for index, name in enumerate(names)]
    return [f"{name}-{count}" if count else name for name, count in zip(names, repeat_counts)]


def list_links(path: pathlib.Path) -> list[str]:
    children = [child for token in parse_page(path) for child in token.children or []]
    return [str(child.attrs[name]) for child in children for name in ("href", "src") if name in child.attrs]


def is_link_broken(page: pathlib.Path, link: str) -> bool:
    url = urllib.parse.urlsplit(link)
    if url.scheme:
        return False
    target = (page.parent / urllib.parse.unquote(url.path) if url.path else page).resolve()
    if not target.exists():
        return True
    return bool(url.fragment) and target.suffix == ".md" and url.fragment not in list_anchors(target)


def main() -> int:
    pages = [pathlib.Path(argument) for argument in sys.argv[1:]]
    broken_links = [(page, link) for page in pages for link in list_links(page) if is_link_broken(page, link)]
    for page, link in broken_links:
        print(f"{page}: the target of the link '{link}' does not exist", file=sys.stderr)
    return 1 if broken_links else 0


if __name__ == "__main__":
    sys.exit(main())
