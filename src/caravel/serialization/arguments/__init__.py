"""The arguments of tasks: captured at `bind`, encoded once per run, and decoded by executors."""
