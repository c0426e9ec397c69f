"""The parse of the user's source is not interrupted by another."""

import ast
import gc

from caravel.serialization.context.user_sources import parse_source


def test_parse_in_a_collection_does_not_break_the_parse_of_a_source():
    def parse_expression(_phase, _info):
        ast.parse("1")

    text = "".join(f"value_{index} = [({index}, [1])]\n" for index in range(5000))
    gc.callbacks.append(parse_expression)
    try:
        assert len(parse_source(text).body) == 5000
    finally:
        gc.callbacks.remove(parse_expression)
