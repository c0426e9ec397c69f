"""PyYAML: constructors, representers and resolvers."""

from caravel.serialization.adapters.interface import LibraryAdapter

_LOADERS = "Loader FullLoader SafeLoader UnsafeLoader CLoader CSafeLoader"
_DUMPERS = "Dumper SafeDumper CDumper CSafeDumper"


def _combine_names(owners: str, names: str) -> list[str]:
    return [f"yaml:{owner}.{name}" for owner in owners.split() for name in names.split()]


_CONSTRUCTORS = _combine_names(_LOADERS, "yaml_constructors yaml_multi_constructors")
_REPRESENTERS = _combine_names(_DUMPERS, "yaml_representers yaml_multi_representers")

ADAPTER = LibraryAdapter(
    registries={
        **dict.fromkeys(("add_constructor", "add_multi_constructor"), _CONSTRUCTORS),
        **dict.fromkeys(("add_representer", "add_multi_representer"), _REPRESENTERS),
        "YAMLObject": _CONSTRUCTORS + _REPRESENTERS,
        "add_implicit_resolver": _combine_names(
            f"{_LOADERS} {_DUMPERS}", "yaml_implicit_resolvers"
        ),
    },
)
