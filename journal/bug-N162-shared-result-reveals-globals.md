# N162: A shared result reveals the globals of its class's methods

## Found by

A model tester, on 0.4.0. This bug is open, and no fix has been tried.

## How it showed

A reader's `caravel result --output` had a password that a method of a task-defined class mentions.

## Cause

An output holds such a class by value, with the globals that it reaches. Only the definitions in a run's metadata are withheld.

## Options

Store those definitions apart from the data. That changes the bytes of outputs, and belongs with the restricted loading of K65.

## Test

`tests/regressions/guards/shared_result_reveals_method_globals.py`, an expected failure.
