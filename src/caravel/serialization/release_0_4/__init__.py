"""The output picklers of Caravel 0.2 to 0.4, with which a restore reproduces a committed digest.

The package is frozen, bugs included: no change may alter its bytes. The functions that those bytes
name are imported from the modules in which 0.4.0 had them.
"""
