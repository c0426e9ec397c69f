# N578: `bind` raised `SystemError` while another source was parsed

- **Found by:** CI, once. A model traced it.
- **Symptom:** `SystemError: AST constructor recursion depth mismatch` from `parse_source`, on Python 3.11.7.
- **Cause:** That version counts the depth of all parses in one variable (CPython gh-106905). A garbage collection during a parse runs Python code, so
  another parse can start.
- **Fix:** The collector is suspended during the parse. There is no cost.
- **Test:** `tests/unit/test_source_parsing.py`.
