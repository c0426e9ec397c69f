"""Rich: consoles."""

from caravel.serialization.adapters.interface import LibraryAdapter

ADAPTER = LibraryAdapter(
    state_reducers={"ConsoleThreadLocals": lambda value: (type(value), (value.theme_stack,))},
)
