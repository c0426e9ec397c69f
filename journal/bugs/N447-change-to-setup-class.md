# N447: The client's change to a setup function's class is dropped

- **Found by:** A model tester.
- **Symptom:** A task that reads the class through its global sees the setup function's attribute. 0.4.0 has this bug too.
- **Cause:** The monitor of a setup value does not enter classes, so the global counts as unchanged.
- **Fix:** None; this is open. The change does arrive if an argument or a subclass names the class
  (N446).
- **Tests:** `change_to_class_of_setup_function_is_dropped.py`, an expected failure.

## Given up

An attempt made each function that reads a setup value assign the client's changed attributes to the executor's class. It omitted
an unpicklable object that the setup function had created, and all changes if they only replaced `None` with such objects.
It passed the script, but broke this program, which is right on 0.4.0:

```python
@caravel.setup
def define_pool():
    global Pool

    class Pool:
        connection, open_count = None, 0

        @classmethod
        def connect(cls):
            if cls.connection is None:
                cls.connection = socket.socket()
                cls.open_count += 1
```

After the client had called `Pool.connect()`, a task that called it failed: "Pool.connection is a socket that cannot be sent to workers".
Sending only `open_count` would give the task half of the client's state. An assigned setting cannot be told from the state of a connection, so the attempt was dropped.
