"""The modes of PyTorch that belong to the calling thread or its process."""

import contextlib
import sys
from typing import Any

from caravel.serialization.context.task_modes import task_modes

_AUTOCAST_DEVICE_TYPES = "cpu", "cuda", "mps", "xpu"

_Modes = dict[str, Any]


class BlockModes:
    """The modes of `with` blocks: `autocast`, `inference_mode` and `device`. See `task_modes`."""

    def __init__(self) -> None:
        self._torch: Any = None
        self._modes: _Modes = {}
        self._stack = contextlib.ExitStack()

    def exit_modes(self) -> None:
        self._stack.close()

    def enter_modes(self) -> None:
        torch, modes, stack = self._torch, self._modes, self._stack
        if (old_modes := _read_active_modes(torch)) == modes:
            return
        if ("inference" in modes) != ("inference" in old_modes):
            is_grad_enabled = torch.is_grad_enabled()
            stack.enter_context(torch.inference_mode("inference" in modes))
            torch.set_grad_enabled(is_grad_enabled)
        if modes.get("device") != old_modes.get("device"):
            stack.enter_context(torch.device(modes.get("device", "cpu")))
        if _has_autocast(modes) and not _has_autocast(old_modes):
            # The cache of casts lasts until the outermost `autocast` block ends.
            torch.autocast_increment_nesting()
            stack.callback(torch.clear_autocast_cache)
            stack.callback(torch.autocast_decrement_nesting)
        _write_autocast(torch, modes)
        stack.callback(_write_autocast, torch, old_modes)

    def read_modes(self, torch: Any) -> _Modes:
        modes = _read_active_modes(torch)
        return self._modes | modes if task_modes.is_deferred else modes

    def write_modes(self, torch: Any, modes: _Modes, is_grad_enabled: bool) -> None:
        self._stack.close()
        if self._torch is None:
            task_modes.libraries.append(self)
        self._torch, self._modes = torch, modes
        torch.set_grad_enabled(is_grad_enabled)
        if task_modes.is_deferred:  # An earlier task may have left a block open.
            _write_autocast(torch, {})
            torch.clear_autocast_cache()
        else:
            self.enter_modes()


_block_modes = BlockModes()


def suspend_inference_mode() -> contextlib.AbstractContextManager[Any]:
    """Enclose a load in a client, so that it creates no inference tensors."""
    torch: Any = sys.modules.get("torch")
    is_enabled = getattr(torch, "is_inference_mode_enabled", bool)()
    return torch.inference_mode(False) if is_enabled else contextlib.nullcontext()


def _read_active_modes(torch: Any) -> _Modes:
    modes: _Modes = {
        name: torch.get_autocast_dtype(name)
        for name in _list_autocast_device_types(torch)
        if torch.is_autocast_enabled(name)
    }
    if not torch.is_autocast_cache_enabled():
        modes["uncached"] = True
    if torch.is_inference_mode_enabled():
        modes["inference"] = True
    # `set_default_device` is a configuration call, which only a setup function can repeat.
    default_context = getattr(vars(torch).get("_GLOBAL_DEVICE_CONTEXT"), "device_context", None)
    for mode in torch.overrides._get_current_function_mode_stack():
        if type(mode).__module__ == "torch.utils._device" and mode is not default_context:
            modes["device"] = str(mode.device)
    return modes


def _has_autocast(modes: _Modes) -> bool:
    return not modes.keys().isdisjoint(_AUTOCAST_DEVICE_TYPES)


def _list_autocast_device_types(torch: Any) -> list[str]:
    is_available = getattr(torch.amp, "is_autocast_available", None)  # From PyTorch 2.4 on.
    return list(filter(is_available, _AUTOCAST_DEVICE_TYPES)) if is_available else []


def _write_autocast(torch: Any, modes: _Modes) -> None:
    for name in _list_autocast_device_types(torch):
        torch.set_autocast_enabled(name, name in modes)
        if name in modes:
            torch.set_autocast_dtype(name, modes[name])
    torch.set_autocast_cache_enabled("uncached" not in modes)


def read_torch_options(torch: Any) -> tuple[Any, ...]:
    """The fourth item has the further modes. It is omitted if they have their defaults."""
    modes = _block_modes.read_modes(torch)
    if torch.is_deterministic_algorithms_warn_only_enabled():
        modes["warn_only"] = True
    is_deterministic = torch.are_deterministic_algorithms_enabled()
    options = torch.get_default_dtype(), torch.is_grad_enabled(), is_deterministic
    return (*options, modes) if modes else options


def write_torch_options(torch: Any, options: tuple[Any, ...]) -> None:
    default_dtype, is_grad_enabled, is_deterministic = options[:3]
    modes = dict(options[3]) if len(options) > 3 else {}
    is_warn_only = modes.pop("warn_only", False)
    _block_modes.write_modes(torch, modes, is_grad_enabled)
    torch.set_default_dtype(default_dtype)
    if (is_deterministic, is_warn_only) != (
        torch.are_deterministic_algorithms_enabled(),
        torch.is_deterministic_algorithms_warn_only_enabled(),
    ):  # This call imports the compiler.
        torch.use_deterministic_algorithms(is_deterministic, warn_only=is_warn_only)
