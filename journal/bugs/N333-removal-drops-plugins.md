# N333: A removal from a package's table erased its plugins

- **Found by:** A model tester, as a regression of N209's fix.
- **Symptom:** After `Image.OPEN.pop("EPS", None)`, a cluster's later runs could open no image.
- **Cause:** A removal makes the client's table exact. That erased the items of plugins which the executor had already imported, and which
  never run again.
- **Fix:** A changed table carries the client's list of that package's modules. An additional item stays if a module outside that list defines
  its value or has its key as a string. That also covers the tables of N311 in a template that has imported the plugins.
  A first version kept `"PPM"` after its removal, because another plugin mentions it. So a key that the user's code removes by a literal is
  removed if one of the client's modules has it too.
  The executor first imports the client's modules, since a later import would add a removed item again.
- **Limits:** A computed key with a plain value, or an item of another package's plugin, is still removed. A computed removal is missed if
  such a module mentions the key.
- **Tests:** `removal_from_package_table_drops_its_plugins.py`.
- **Cost:** Such a function has that list, so `reuse=` needs equal imports of the package. An executor reads the source of its other modules
  once, if a table has additional items. Not measured.
