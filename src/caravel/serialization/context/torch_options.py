"""The modes of PyTorch that belong to the calling thread or its process."""

from typing import Any

_AUTOCAST_DEVICE_TYPES = "cpu", "cuda", "mps", "xpu"

_inference_modes: list[Any] = []  # The context that `write_torch_options` has entered, if any.


def read_torch_options(torch: Any) -> tuple[Any, ...]:
    """The fourth item has the further modes. It is omitted if they have their defaults."""
    modes: dict[str, Any] = {
        name: torch.get_autocast_dtype(name)
        for name in _list_autocast_device_types(torch)
        if torch.is_autocast_enabled(name)
    }
    if torch.is_inference_mode_enabled():
        modes["inference"] = True
    if torch.is_deterministic_algorithms_warn_only_enabled():
        modes["warn_only"] = True
    is_deterministic = torch.are_deterministic_algorithms_enabled()
    options = torch.get_default_dtype(), torch.is_grad_enabled(), is_deterministic
    return (*options, modes) if modes else options


def _list_autocast_device_types(torch: Any) -> list[str]:
    is_available = getattr(torch.amp, "is_autocast_available", None)  # From PyTorch 2.4 on.
    return list(filter(is_available, _AUTOCAST_DEVICE_TYPES)) if is_available else []


def write_torch_options(torch: Any, options: tuple[Any, ...]) -> None:
    default_dtype, is_grad_enabled, is_deterministic = options[:3]
    modes = options[3] if len(options) > 3 else {}
    while _inference_modes:
        _inference_modes.pop().__exit__(None, None, None)
    if "inference" in modes:
        _inference_modes.append(torch.inference_mode())
        _inference_modes[0].__enter__()
    torch.set_default_dtype(default_dtype)
    torch.set_grad_enabled(is_grad_enabled)
    for name in _list_autocast_device_types(torch):
        torch.set_autocast_enabled(name, name in modes)
        if name in modes:
            torch.set_autocast_dtype(name, modes[name])
    # Only the end of an `autocast` block clears that cache, so it would outlast the task.
    torch.set_autocast_cache_enabled(modes.keys().isdisjoint(_AUTOCAST_DEVICE_TYPES))
    if (is_deterministic, "warn_only" in modes) != (
        torch.are_deterministic_algorithms_enabled(),
        torch.is_deterministic_algorithms_warn_only_enabled(),
    ):  # This call imports the compiler.
        torch.use_deterministic_algorithms(is_deterministic, warn_only="warn_only" in modes)
